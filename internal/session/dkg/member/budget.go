package member

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/fairshare"
)

const (
	// peerMessageBudget is how many dealings and justifications for one replica a session may cost.
	peerMessageBudget = 16
	// freeUpdateCount is how many of one runner's updates per session are not charged.
	freeUpdateCount = 32
	// descriptorCost is charged for a descriptor that is invalid, and for that of an audit.
	descriptorCost = time.Millisecond
	// dealingCost is added for each dealing of an audit.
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

// hasCredit reports whether replica, a result of Config.FindReplica, may cause work. Its workers share its credit.
func (m *Member) hasCredit(replica int) bool {
	return replica >= 0 && m.meter.HasCredit(m.config.Genesis.Referees[replica].Key, m.config.Loop.Now())
}

func (m *Member) chargeReplica(replica int, cost time.Duration) {
	m.meter.AdmitWork(m.config.Genesis.Referees[replica].Key, cost, m.config.Loop.Now())
}

// admitSessionQuery reports whether runner may cause another query to the other replicas. It repeats its updates.
func (m *Member) admitSessionQuery(runner signature.PublicKey) bool {
	quota := &m.quotas[m.config.FindReplica(runner)]
	if quota.queryLimiter == nil {
		quota.queryLimiter = rate.NewLimiter(sessionQueriesPerSecond, sessionQueryBurst)
	}
	return quota.queryLimiter.AllowN(eventloop.ConvertLoopTime(m.config.Loop.Now()), 1)
}

// chargeBudget reports whether runner may cause one more answer in s, which may be nil.
func (m *Member) chargeBudget(s *session, runner signature.PublicKey) bool {
	replica := m.config.FindReplica(runner)
	if s == nil || replica < 0 {
		return false
	}
	s.messageCounts[replica]++
	return s.messageCounts[replica] <= peerMessageBudget
}
