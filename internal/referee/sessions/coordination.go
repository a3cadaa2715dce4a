package sessions

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const (
	// maxCoordinatorCount is how many coordinators may stall before a session becomes a dispute.
	maxCoordinatorCount = 2
	// maxReportCount allows a coordinator one DelayReport per phase, and one DisputeRequest.
	maxReportCount = 3
)

// assignCoordinator adds a coordinator to the session, or starts a dispute if it has had its last.
func (m *manager) assignCoordinator(s *session) {
	now := m.Now()
	coordinator := m.coordinators.chooseWorker(now, func(w *worker) bool {
		return s.coordinators.findAssignment(w.Key) == nil
	})
	if len(s.coordinators) >= maxCoordinatorCount {
		m.requireDispute(s)
		return
	}
	if coordinator == nil {
		s.timer.RestartTimer(m, minIdleStallTimeout, func() { m.requireDispute(s) })
		return
	}
	current := m.coordinators.newAssignment(coordinator, now)
	s.coordinators = append(s.coordinators, current)
	request := &message.Assignment{Signed: s.Signed}
	if s.IsReshare() {
		request.SkippedDealers = m.selectSkippedDealers(s)
	}
	m.Send(coordinator.Key, request)
	m.Publish(machine.CoordinatorAssigned{Session: s.Session, Coordinator: coordinator.Key})
	m.requestEarlyDealings(s, coordinator.Key)
	m.startStallTimer(s, current, true)
}

// selectSkippedDealers leaves out offline dealers only while t others remain.
func (m *manager) selectSkippedDealers(s *session) protocol.IndexSet {
	ejected := dkg.SelectIndices(s.GetDealers(), m.isEjected)
	if skipped := ejected | dkg.SelectIndices(s.GetDealers(),
		m.isOffline); skipped.Count() <= s.GetFaultLimit() {
		return skipped
	}
	return ejected
}

// startStallTimer grants one extension to a coordinator that delivered other results meanwhile:
// it is overloaded rather than unreachable, and a reassignment would add to the load.
func (m *manager) startStallTimer(s *session, current *assignment, allowExtension bool) {
	hasReplacement := len(s.coordinators) < min(maxCoordinatorCount, len(m.coordinators.workers))
	timeout := m.computeStallTimeout(&m.resultDelay, allowExtension && hasReplacement)
	s.timer.RestartTimer(m, timeout, func() {
		now := m.Now()
		if allowExtension && now-current.lastResultTime < timeout/2 {
			m.startStallTimer(s, current, false)
			return
		}
		current.recordStall(now)
		m.RecordMetric(coordinatorStallsMetric, 1)
		m.assignCoordinator(s)
	})
}

// releaseCoordinators ends the coordinators' part. With isDisputed, they first hand over their dealings.
func (m *manager) releaseCoordinators(s *session, isDisputed bool) {
	for _, current := range s.coordinators {
		if !current.isReleased {
			current.isReleased = true
			m.Send(current.Key, &message.Release{SessionID: s.SessionID, Disputed: isDisputed})
		}
	}
}

// recordCoordinatorMessage returns the open session with id and the sender's assignment, or nil for the latter.
func (m *manager) recordCoordinatorMessage(
	id protocol.SessionID, from signature.PublicKey,
) (*session, *assignment) {
	s := m.findRunningSession(id)
	if s == nil {
		return nil, nil
	}
	source := s.coordinators.findAssignment(from)
	if source == nil {
		return s, nil
	}
	if source.messageCount++; s.phase == phaseCoordinated && !s.hasCertificate {
		source.recordFirstResult(m.Now())
		m.resultDelay.AddSample(source.lastResultTime - source.startTime)
		s.timer.StopTimer()
	}
	return s, source
}

// handleCertificate has a session's first certificate verified.
func (m *manager) handleCertificate(from signature.PublicKey, submission *message.CertificateSubmission) {
	s, source := m.recordCoordinatorMessage(submission.SessionID, from)
	if source == nil || s.hasCertificate || s.hasRunner {
		return
	}
	m.reportCertificate(s)
	if s.hasCertificate = true; s.phase == phaseDisputeQueued {
		m.queueDispute(s, dkg.MaxMemberWait)
	}
	draft := &protocol.KeyDraft{Certificate: &submission.Certificate}
	keyVerifier{m.Context}.VerifyKey(s.Session, draft, nil, func(key *protocol.VerifiedKey, err error) {
		if s.hasRunner {
			return
		}
		if err == nil {
			m.issueKey(s, key)
			return
		}
		m.Logger.Info("session continues as a dispute", "session", s.SessionID, "reason", err)
		m.requireDispute(s)
	})
}

func (m *manager) handleDisputeRequest(from signature.PublicKey, request *message.DisputeRequest) {
	m.handleDelayReport(from,
		&message.DelayReport{SessionID: request.SessionID, Dealings: request.Dealings, IsEndorsing: true})
}

func (m *manager) handleDelayReport(from signature.PublicKey, report *message.DelayReport) {
	s, source := m.recordCoordinatorMessage(report.SessionID, from)
	if source == nil || source.messageCount > maxReportCount {
		return
	}
	if s.phase == phaseCoordinated {
		m.reportDelay(s, report.IsEndorsing)
	}
	// A runner requests directly what exceeds the limit of a message.
	dealings := report.Dealings[:min(len(report.Dealings), protocol.MaxCommitteeSize-len(s.dealings))]
	s.dealings = append(s.dealings, dealings...)
	if len(dealings) > 0 && !s.hasDisputeResult {
		for _, runner := range s.runners {
			m.Send(runner.Key, &message.DisputeAssignment{Signed: s.Signed, Dealings: dealings})
		}
	}
	if !source.isReleased {
		m.queueDispute(s, time.Duration(report.WaitMilliseconds)*time.Millisecond)
	}
}
