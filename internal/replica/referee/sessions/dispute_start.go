package sessions

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute"
)

// waitForMembers makes the session's dispute due after wait. All waits of a session together are limited to
// dkg.MaxMemberWait. The dispute starts earlier, as speculation, once the cluster can afford it.
func (m *manager) waitForMembers(s *session, wait time.Duration) {
	if s.phase > phaseWaiting {
		return
	}
	if s.phase == phaseCoordinated {
		s.phase, s.waitDeadline = phaseWaiting, m.Now()+dkg.MaxMemberWait
		s.cancelCoordinatorHedges()
		s.request.permit.Pause() // Its duration so far depends only on the t-th answers.
		s.request.reservation.Pause()
		m.Schedule(m.limiter.ComputeSpeculationDelay(), func() { m.enqueueSpeculation(s) })
	}
	if wait == 0 || dkg.SelectIndices(s.Members, m.isOffline) != 0 {
		m.requireDispute(s)
		return
	}
	s.timer.RestartTimer(m, min(wait, s.waitDeadline-m.Now()), func() { m.requireDispute(s) })
}

func (m *manager) enqueueSpeculation(s *session) {
	if s.phase != phaseWaiting {
		return
	}
	r := s.request
	r.speculation = m.limiter.EnqueueWork(m.newDisputeWork(r), scheduler.PrioritySpeculation, func() {
		r.permit.Cancel()
		r.permit, r.speculation = r.speculation, nil
		m.startDispute(s)
	})
}

// requireDispute queues the session's dispute, unless that is queued or has started. A certificate can still replace
// a queued dispute.
func (m *manager) requireDispute(s *session) {
	if s.phase >= phaseDisputeQueued {
		return
	}
	r := s.request
	s.phase = phaseDisputeQueued
	s.timer.StopTimer()
	s.cancelCoordinatorHedges()
	r.cancelPermits()
	m.reserveDispute(r, 1)
	r.permit = m.limiter.EnqueueWork(m.newDisputeWork(r), scheduler.PriorityDue, func() {
		m.updateDisputeProbability(1)
		m.startDispute(s)
	})
	m.checkRedraw(s)
}

// startDispute takes a session whose request holds a dispute's permit.
func (m *manager) startDispute(s *session) {
	s.timer.StopTimer()
	s.request.reservation.Cancel()
	if s.closing != nil || s.isProposing { // A failure of the proposal queues the session again.
		s.phase = phaseVerifying
		s.request.permit.Cancel()
		return
	}
	m.disputeCount++
	s.phase, s.progress.MissingDealers, s.progress.MissingMembers = phaseDisputed, s.GetAllIndices(), s.GetAllIndices()
	m.addRunner(s)
}

// handleAvailabilityChange must be called after the ledger has marked operators offline.
func (m *manager) handleAvailabilityChange() {
	for _, s := range m.listRunningSessions() {
		if s.phase == phaseWaiting && dkg.SelectIndices(s.Members, m.isOffline) != 0 {
			m.requireDispute(s)
		} else {
			m.checkRedraw(s)
		}
	}
}

// checkRedraw aborts a session that has lost more than f members, or that has lost one and whose dispute cannot start:
// when a failure domain fails, nearly every open session has one, and a new session costs a sixth of a dispute.
func (m *manager) checkRedraw(s *session) {
	offline := dkg.SelectIndices(s.Members, m.isOffline)
	if offline == 0 || !s.allowRedraw || s.hasCertificate || s.hasDisputeResult {
		return
	}
	r, work := s.request, m.newDisputeWork(s.request)
	if s.phase == phaseDisputeQueued && m.limiter.CanRunDue(work) {
		r.permit.Cancel()
		r.permit = m.limiter.AcquirePermit(work)
		m.startDispute(s)
	}
	if s.phase == phaseDisputeQueued || offline.Count() > s.GetFaultLimit() {
		s.allowRedraw = false
		m.abortDispute(s, dispute.Abort{Reason: dispute.AbortMemberOffline})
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
