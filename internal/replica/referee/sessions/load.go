package sessions

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// The costs of a session's unanimous attempt and of its dispute. See journal/scheduler.md.
var (
	sessionCost = scheduler.Cost{Weight: 1, Target: 140 * time.Millisecond}
	disputeCost = scheduler.Cost{Weight: 3, Target: 280 * time.Millisecond}
)

const (
	// maxOpenSessionCount bounds the memory of sessions that wait for late members.
	maxOpenSessionCount = 2 * scheduler.MaxLimit
	// disputeHistoryLength is the number of recent sessions from which the probability of a dispute follows.
	disputeHistoryLength = 16
)

// getFlow returns the unit among which the limiter is fair.
func (r *request) getFlow() string { return "keys/" + r.owner.Tenant }

func (m *manager) newSessionWork(r *request) scheduler.Work {
	return scheduler.Work{Flow: r.getFlow(), Cost: sessionCost}
}

func (m *manager) newDisputeWork(r *request) scheduler.Work {
	return scheduler.Work{Flow: r.getFlow(), Cost: disputeCost, CanStart: m.canStartDispute}
}

func (m *manager) canStartDispute() bool {
	return m.disputeCount < m.Settings.MaxDisputes*protocol.RefereeCount
}

// canOpenSession holds the bounds that do not depend on the load. The average operator may use half of its session
// quota; the other half covers uneven draws and outcomes that are in transit.
func (m *manager) canOpenSession() bool {
	committeeSize := int(m.Genesis.CommitteeSize)
	admittedCount := len(m.requests) - m.queuedCount // Unlike m.sessions, it includes uncommitted openings.
	return m.pool.IsSettled && m.canStartDispute() && admittedCount < maxOpenSessionCount &&
		admittedCount*committeeSize < dkg.MaxMemberSessions/2*max(m.pool.OnlineCount, committeeSize)
}

// reserveDispute makes new sessions leave room for the dispute that the request's session needs with probability.
func (m *manager) reserveDispute(r *request, probability float64) {
	r.reservation.Cancel()
	r.reservation = m.limiter.ReserveCapacity(m.newDisputeWork(r), probability)
}

// updateDisputeProbability takes 1 for a dispute that was due, and 0 for a unanimous key. A speculative dispute does
// not show whether it was needed.
func (m *manager) updateDisputeProbability(outcome float64) {
	m.disputeProbability += (outcome - m.disputeProbability) / disputeHistoryLength
}

// cancelPermits frees the request's share of the limit.
func (r *request) cancelPermits() {
	r.permit.Cancel()
	r.reservation.Cancel()
	r.speculation.Cancel()
}
