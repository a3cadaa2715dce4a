package sessions

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/referee/admission"
)

// maxOpenSessionCount bounds the memory of sessions that wait without a permit.
const maxOpenSessionCount = 2 * admission.MaxLimit

// The most round trips in sequence that a permit covers, with its commits and a dispute's complaint window.
const (
	sessionRoundTripCount = 6
	disputeRoundTripCount = 10
)

// recordOpening takes the time that a new session's record took to commit, which is at least one round trip.
func (m *manager) recordOpening(commitDelay time.Duration) {
	m.idleDetector.RecordOpening(commitDelay, m.Now())
	m.limiter.RecordNetworkDelay(sessionRoundTripCount*commitDelay, m.Now())
	m.disputeLimiter.RecordNetworkDelay(disputeRoundTripCount*commitDelay, m.Now())
}

// hasCapacity reports whether the load allows another session. Disputes that are due go first.
func (m *manager) hasCapacity() bool {
	return m.limiter.HasCapacity() && !m.hasDueDisputes() && len(m.sessions) < maxOpenSessionCount &&
		m.hasPoolCapacity()
}

// isIdle reports whether the cluster can afford work that may turn out to be needless.
func (m *manager) isIdle() bool {
	return m.idleDetector.IsIdle(len(m.requests)-m.countWaitingSessions(), m.Now())
}

// reportDelay frees the permit of a session that waits. Its duration so far depends only on its t-th answers.
func (m *manager) reportDelay(s *session, isEndorsing bool) {
	if isEndorsing {
		m.releasePermit(s, admission.KindEndorsing)
	} else {
		m.releasePermit(s, admission.KindDealing)
	}
}

// reportCertificate counts a session that works again. It does not wait for its permit, but new ones wait for it.
func (m *manager) reportCertificate(s *session) {
	if s.request.permit == nil {
		s.request.permit, s.finalKind = m.limiter.Acquire(m.Now()), admission.KindVerifying
	}
}

// releasePermit frees the session's permit, if it still has one, and samples its duration.
func (m *manager) releasePermit(s *session, kind admission.Kind) {
	if r := s.request; r.permit != nil && !s.isResumed {
		m.idleDetector.RecordWork(r.permit, m.Now())
		m.limiter.Release(r.permit, kind, m.Now())
		r.permit = nil
	}
	m.cancelPermit(s.request)
}

// cancelPermit frees the request's permit, if it has one.
func (m *manager) cancelPermit(r *request) {
	if r.permit != nil {
		m.limiter.Cancel(r.permit)
		r.permit = nil
	}
}

// acquireDisputePermit returns nil if disputes are at their limit, and otherwise the function that frees the permit.
func (m *manager) acquireDisputePermit() func(hasResult bool) {
	limit := m.Settings.MaxDisputes
	if m.GetView().HasVersion3Rules() {
		limit *= protocol.RefereeCount
	}
	if !m.disputeLimiter.HasCapacity() || m.disputeCount >= limit {
		return nil
	}
	permit := m.disputeLimiter.Acquire(m.Now())
	return func(hasResult bool) {
		if hasResult {
			m.disputeLimiter.Release(permit, admission.KindComplete, m.Now())
		} else {
			m.disputeLimiter.Cancel(permit)
		}
	}
}
