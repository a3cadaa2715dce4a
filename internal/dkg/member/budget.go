package member

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/fairshare"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const (
	// peerMessageBudget is how many messages of one coordinator, or justifications for one replica, a session may cost.
	peerMessageBudget = 16
	// freeUpdateCount is how many of one runner's updates per session are not charged.
	freeUpdateCount = 32
	// descriptorCost is charged for a descriptor that is invalid or may be a replay, and for the dealings of a refusal.
	descriptorCost = time.Millisecond
	// updateCost is charged for any other update.
	updateCost = 10 * time.Millisecond
)

// suspectLimits apply to work that a peer which follows the protocol rarely causes. The burst covers the sessions that
// were open when the member started.
var suspectLimits = fairshare.Limits{TotalRate: 0.25, PeerRate: 0.05, Burst: maxMemberSessions / 2 * descriptorCost}

// chargePeer reports whether peer has credit for cost.
func (m *Member) chargePeer(peer signature.PublicKey, cost time.Duration) bool {
	return m.meter.AdmitWork(peer, cost, m.config.Loop.Now())
}

// chargeBudget reports whether peer may cause one more answer in s, which may be nil.
func (m *Member) chargeBudget(s *session, peer signature.PublicKey) bool {
	if s == nil {
		return false
	}
	s.messageCounts[peer]++
	return s.messageCounts[peer] <= peerMessageBudget
}
