package dispute

import (
	"slices"
	"sort"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
)

// requireDispute ends the unanimous attempt, and makes the session's dispute due unless that has started.
func (a *Arbiter) requireDispute(s *arbitratedSession) {
	if s.phase < PhaseDisputed {
		a.releaseCoordinators(s, true)
		a.queueDispute(s, 0)
	}
}

// queueDispute makes the session's dispute due after wait, unless that has started. All waits of a session together
// are limited to dkg.MaxMemberWait.
func (a *Arbiter) queueDispute(s *arbitratedSession, wait time.Duration) {
	now := a.config.Loop.Now()
	switch s.phase {
	case PhaseCoordinated:
		s.timer.StopTimer()
		s.phase, s.queueTime = PhaseDisputeQueued, now
	case PhaseDisputeQueued:
		a.leaveDispute(s)
	default:
		return
	}
	s.dueTime = min(now+wait, s.queueTime+dkg.MaxMemberWait)
	index := sort.Search(len(a.disputeQueue), func(index int) bool { return a.disputeQueue[index].dueTime > s.dueTime })
	a.disputeQueue = slices.Insert(a.disputeQueue, index, s)
	a.StartQueuedDisputes()
	a.checkRedraw(s)
}

// StartQueuedDisputes starts the disputes that are due, and with idle cores all others, up to the limit.
func (a *Arbiter) StartQueuedDisputes() {
	eventloop.StopTimer(a.queueTimer)
	for len(a.disputeQueue) > 0 {
		s := a.disputeQueue[0]
		if wait := s.dueTime - a.config.Loop.Now(); wait > 0 && (s.hasCertificate || !a.config.Admission.IsIdle()) {
			a.queueTimer = a.config.Loop.Schedule(wait, a.StartQueuedDisputes)
			return
		}
		if !a.startDispute(s) {
			return
		}
	}
}

// startDispute takes a session from the queue, or reports false if disputes are at their limit.
func (a *Arbiter) startDispute(s *arbitratedSession) bool {
	if s.isProposing { // A failure of the proposal queues the session again.
		a.leaveDispute(s)
		return true
	}
	if s.releasePermit = a.config.Admission.AcquireDisputePermit(); s.releasePermit == nil {
		return false
	}
	a.leaveDispute(s)
	a.statistics.ActiveDisputes++
	s.phase, s.progress.MissingDealers, s.progress.MissingMembers = PhaseDisputed, s.GetAllIndices(), s.GetAllIndices()
	a.assignRunner(s, a.chooseRunner(s))
	return true
}

// HasDueDisputes reports whether a dispute that is due waits for a permit. A new session would take processor time from
// it.
func (a *Arbiter) HasDueDisputes() bool {
	return len(a.disputeQueue) > 0 && a.disputeQueue[0].dueTime <= a.config.Loop.Now()
}

// CountWaitingSessions returns the number of sessions that have waited for a member for longer than dkg.MinMemberWait,
// and whose dispute is not due. They neither use a processor nor wait for one.
func (a *Arbiter) CountWaitingSessions() (count int) {
	now := a.config.Loop.Now()
	for _, s := range a.disputeQueue {
		if s.dueTime > now && now-s.queueTime > dkg.MinMemberWait {
			count++
		}
	}
	return count
}

// HandleAvailabilityChange must be called after the ledger has marked operators offline.
func (a *Arbiter) HandleAvailabilityChange() {
	for _, s := range dkg.ListByOpenIndex(a.sessions) {
		a.checkRedraw(s)
	}
}

// checkRedraw ends the wait for offline members. It aborts a session that has lost more than f, or whose dispute
// cannot start: when a failure domain fails, nearly every open session has one, and a new session costs a tenth of a
// dispute.
func (a *Arbiter) checkRedraw(s *arbitratedSession) {
	offline := dkg.SelectIndices(s.Members, a.config.Ledger.IsOffline)
	if offline == 0 || s.hasCertificate || s.hasDisputeResult {
		return
	}
	isBlocked := s.phase == PhaseDisputeQueued && !a.startDispute(s)
	if s.AllowRedraw && (isBlocked || offline.Count() > s.GetFaultLimit()) {
		s.AllowRedraw = false
		a.AbortSession(s.Session, Abort{Reason: AbortMemberOffline})
	}
}

// leaveDispute frees the session's permit or queue entry.
func (a *Arbiter) leaveDispute(s *arbitratedSession) {
	if s.phase == PhaseDisputed {
		a.statistics.ActiveDisputes--
		s.releasePermit(s.hasDisputeResult)
	} else if index := slices.Index(a.disputeQueue, s); index >= 0 {
		a.disputeQueue = slices.Delete(a.disputeQueue, index, index+1)
	}
}
