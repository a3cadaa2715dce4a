package member

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/fairshare"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// peerMessageBudget is how many messages of one coordinator, or justifications for one replica, a session may cost.
	peerMessageBudget = 16
	// freeUpdateCount is how many of one runner's updates per session are not charged.
	freeUpdateCount = 32
	// descriptorCost is charged for a descriptor that is invalid or may be a replay, and for the dealings of a refusal.
	descriptorCost = time.Millisecond
	// dealingCost is added for each of those dealings.
	dealingCost = 70 * time.Microsecond
	// updateCost is charged for any other update.
	updateCost = 10 * time.Millisecond
	// sessionQueriesPerSecond and sessionQueryBurst bound the queries that one runner's updates cause. Otherwise it could
	// fill the member's links to the other replicas, which would then find the member silent.
	sessionQueriesPerSecond = 250
	sessionQueryBurst       = maxMemberSessions / 2
)

// suspectLimits apply to work that a peer which follows the protocol rarely causes. The burst covers the sessions that
// were open when the member started.
var suspectLimits = fairshare.Limits{TotalRate: 0.25, PeerRate: 0.05, Burst: maxMemberSessions / 2 * descriptorCost}

// chargePeer reports whether peer has credit for cost.
func (m *Member) chargePeer(peer signature.PublicKey, cost time.Duration) bool {
	return m.meter.AdmitWork(peer, cost, m.config.Loop.Now())
}

// admitSessionQuery reports whether runner may cause another query to the other replicas. It repeats its updates.
func (m *Member) admitSessionQuery(runner signature.PublicKey) bool {
	quota := &m.quotas[protocol.FindParty(m.config.Genesis.Referees, runner)]
	if quota.queryLimiter == nil {
		quota.queryLimiter = rate.NewLimiter(sessionQueriesPerSecond, sessionQueryBurst)
	}
	return quota.queryLimiter.AllowN(eventloop.ConvertLoopTime(m.config.Loop.Now()), 1)
}

// chargeBudget reports whether peer may cause one more answer in s, which may be nil.
func (m *Member) chargeBudget(s *session, peer signature.PublicKey) bool {
	if s == nil {
		return false
	}
	s.messageCounts[peer]++
	return s.messageCounts[peer] <= peerMessageBudget
}
