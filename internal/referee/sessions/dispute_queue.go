package sessions

import (
	"slices"
	"sort"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// requireDispute ends the unanimous attempt, and makes the session's dispute due unless that has started.
func (m *manager) requireDispute(s *session) {
	if s.phase < phaseDisputed {
		m.releaseCoordinators(s, true)
		m.queueDispute(s, 0)
	}
}

// queueDispute makes the session's dispute due after wait, unless that has started. All waits of a session together
// are limited to dkg.MaxMemberWait.
func (m *manager) queueDispute(s *session, wait time.Duration) {
	now := m.Now()
	switch s.phase {
	case phaseCoordinated:
		s.timer.StopTimer()
		s.phase, s.queueTime = phaseDisputeQueued, now
	case phaseDisputeQueued:
		m.leaveDispute(s)
	default:
		return
	}
	s.dueTime = min(now+wait, s.queueTime+dkg.MaxMemberWait)
	index := sort.Search(len(m.disputeQueue), func(index int) bool { return m.disputeQueue[index].dueTime > s.dueTime })
	m.disputeQueue = slices.Insert(m.disputeQueue, index, s)
	m.startQueuedDisputes()
	m.checkRedraw(s)
}

// startQueuedDisputes starts the disputes that are due, and with idle cores all others, up to the limit.
func (m *manager) startQueuedDisputes() {
	eventloop.StopTimer(m.queueTimer)
	for len(m.disputeQueue) > 0 {
		s := m.disputeQueue[0]
		if wait := s.dueTime - m.Now(); wait > 0 && (s.hasCertificate || !m.isIdle()) {
			m.queueTimer = m.Schedule(wait, m.startQueuedDisputes)
			return
		}
		if !m.startDispute(s) {
			return
		}
	}
}

// startDispute takes a session from the queue, or reports false if disputes are at their limit.
func (m *manager) startDispute(s *session) bool {
	if s.isProposing { // A failure of the proposal queues the session again.
		m.leaveDispute(s)
		return true
	}
	if s.releasePermit = m.acquireDisputePermit(); s.releasePermit == nil {
		return false
	}
	m.leaveDispute(s)
	m.disputeCount++
	s.phase, s.progress.MissingDealers, s.progress.MissingMembers = phaseDisputed, s.GetAllIndices(), s.GetAllIndices()
	m.assignRunner(s, m.chooseRunner(s))
	return true
}

// hasDueDisputes reports whether a dispute that is due waits for a permit. A new session would take processor time from
// it.
func (m *manager) hasDueDisputes() bool {
	return len(m.disputeQueue) > 0 && m.disputeQueue[0].dueTime <= m.Now()
}

// countWaitingSessions returns the number of sessions that have waited for a member for longer than dkg.MinMemberWait,
// and whose dispute is not due. They neither use a processor nor wait for one.
func (m *manager) countWaitingSessions() (count int) {
	now := m.Now()
	for _, s := range m.disputeQueue {
		if s.dueTime > now && now-s.queueTime > dkg.MinMemberWait {
			count++
		}
	}
	return count
}

// handleAvailabilityChange must be called after the ledger has marked operators offline.
func (m *manager) handleAvailabilityChange() {
	for _, s := range m.listRunningSessions() {
		m.checkRedraw(s)
	}
}

// checkRedraw ends the wait for offline members. It aborts a session that has lost more than f, or whose dispute
// cannot start: when a failure domain fails, nearly every open session has one, and a new session costs a tenth of a
// dispute.
func (m *manager) checkRedraw(s *session) {
	offline := dkg.SelectIndices(s.Members, m.isOffline)
	if offline == 0 || s.hasCertificate || s.hasDisputeResult {
		return
	}
	isBlocked := s.phase == phaseDisputeQueued && !m.startDispute(s)
	if s.allowRedraw && (isBlocked || offline.Count() > s.GetFaultLimit()) {
		s.allowRedraw = false
		m.abortDispute(s, dispute.Abort{Reason: dispute.AbortMemberOffline})
	}
}

// leaveDispute frees the session's permit or queue entry.
func (m *manager) leaveDispute(s *session) {
	if s.phase == phaseDisputed {
		m.disputeCount--
		s.releasePermit(s.hasDisputeResult)
	} else if index := slices.Index(m.disputeQueue, s); index >= 0 {
		m.disputeQueue = slices.Delete(m.disputeQueue, index, index+1)
	}
}

// handleEjection must be called after the ledger has applied a verdict against operator.
func (m *manager) handleEjection(operator signature.PublicKey) {
	for _, s := range m.listRunningSessions() {
		if dealer, member := s.FindRoles(operator); dealer != 0 || member != 0 {
			m.requireDispute(s)
		}
	}
}
