package dispute

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const (
	// maxCoordinatorCount is how many coordinators may stall before a session becomes a dispute.
	maxCoordinatorCount = 2
	// maxReportCount allows a coordinator one DelayReport per phase, and one DisputeRequest.
	maxReportCount = 3
)

// assignCoordinator adds a coordinator to the session, or starts a dispute if it has had its last.
func (a *Arbiter) assignCoordinator(s *arbitratedSession) {
	now := a.config.Loop.Now()
	coordinator := a.coordinators.chooseWorker(now, func(w *worker) bool {
		return s.coordinators.findAssignment(w.Key) == nil
	})
	if len(s.coordinators) >= maxCoordinatorCount {
		a.requireDispute(s)
		return
	}
	if coordinator == nil {
		s.timer.RestartTimer(a.config.Loop, minIdleStallTimeout, func() { a.requireDispute(s) })
		return
	}
	current := a.coordinators.newAssignment(coordinator, now)
	s.coordinators = append(s.coordinators, current)
	request := &message.Assignment{Signed: s.Signed}
	if s.IsReshare() {
		request.SkippedDealers = a.selectSkippedDealers(s)
	}
	a.config.Sender.Send(coordinator.Key, request)
	a.config.Verifier.PrepareCertificate(s.Session, coordinator.Key)
	a.requestEarlyDealings(s, coordinator.Key)
	a.startStallTimer(s, current, true)
}

// selectSkippedDealers leaves out offline dealers only while t others remain.
func (a *Arbiter) selectSkippedDealers(s *arbitratedSession) protocol.IndexSet {
	ejected := dkg.SelectIndices(s.GetDealers(), a.config.Ledger.IsEjected)
	if skipped := ejected | dkg.SelectIndices(s.GetDealers(),
		a.config.Ledger.IsOffline); skipped.Count() <= s.GetFaultLimit() {
		return skipped
	}
	return ejected
}

// startStallTimer grants one extension to a coordinator that delivered other results meanwhile:
// it is overloaded rather than unreachable, and a reassignment would add to the load.
func (a *Arbiter) startStallTimer(s *arbitratedSession, current *assignment, allowExtension bool) {
	hasReplacement := len(s.coordinators) < min(maxCoordinatorCount, len(a.coordinators.workers))
	timeout := a.computeStallTimeout(&a.resultDelay, allowExtension && hasReplacement)
	s.timer.RestartTimer(a.config.Loop, timeout, func() {
		now := a.config.Loop.Now()
		if allowExtension && now-current.lastResultTime < timeout/2 {
			a.startStallTimer(s, current, false)
			return
		}
		current.recordStall(now)
		a.statistics.CoordinatorStalls++
		a.assignCoordinator(s)
	})
}

// releaseCoordinators ends the coordinators' part. With isDisputed, they first hand over their dealings.
func (a *Arbiter) releaseCoordinators(s *arbitratedSession, isDisputed bool) {
	for _, current := range s.coordinators {
		if !current.isReleased {
			current.isReleased = true
			a.config.Sender.Send(current.Key, &message.Release{SessionID: s.SessionID, Disputed: isDisputed})
		}
	}
}

// recordCoordinatorMessage returns the open session with id and the sender's assignment, or nil for the latter.
func (a *Arbiter) recordCoordinatorMessage(
	id protocol.SessionID, from signature.PublicKey,
) (*arbitratedSession, *assignment) {
	s := a.sessions[id]
	if s == nil {
		return nil, nil
	}
	source := s.coordinators.findAssignment(from)
	if source == nil {
		return s, nil
	}
	if source.messageCount++; s.phase == PhaseCoordinated && !s.hasCertificate {
		source.recordFirstResult(a.config.Loop.Now())
		a.resultDelay.AddSample(source.lastResultTime - source.startTime)
		s.timer.StopTimer()
	}
	return s, source
}

// handleCertificate has a session's first certificate verified.
func (a *Arbiter) handleCertificate(from signature.PublicKey, submission *message.CertificateSubmission) {
	s, source := a.recordCoordinatorMessage(submission.SessionID, from)
	if source == nil || s.hasCertificate || s.hasRunner {
		return
	}
	a.config.Admission.ReportCertificate(s.SessionID)
	if s.hasCertificate = true; s.phase == PhaseDisputeQueued {
		a.queueDispute(s, dkg.MaxMemberWait)
	}
	draft := &protocol.KeyDraft{Certificate: &submission.Certificate}
	a.config.Verifier.VerifyKey(s.Session, draft, nil, func(key *protocol.VerifiedKey, err error) {
		if s.hasRunner {
			return
		}
		if err == nil {
			a.issueKey(s, key)
			return
		}
		a.config.Logger.Info("session continues as a dispute", "session", s.SessionID, "reason", err)
		a.requireDispute(s)
	})
}

func (a *Arbiter) handleDelayReport(from signature.PublicKey, report *message.DelayReport) {
	s, source := a.recordCoordinatorMessage(report.SessionID, from)
	if source == nil || source.messageCount > maxReportCount {
		return
	}
	if s.phase == PhaseCoordinated {
		a.reportMissingDealings(s, report.Dealings)
		a.config.Admission.ReportDelay(s.SessionID, report.IsEndorsing)
	}
	// A runner requests directly what exceeds the limit of a message.
	dealings := report.Dealings[:min(len(report.Dealings), protocol.MaxCommitteeSize-len(s.dealings))]
	s.dealings = append(s.dealings, dealings...)
	if len(dealings) > 0 && !s.hasDisputeResult {
		for _, runner := range s.runners {
			a.config.Sender.Send(runner.Key, &message.DisputeAssignment{Signed: s.Signed, Dealings: dealings})
		}
	}
	if !source.isReleased {
		a.queueDispute(s, time.Duration(report.WaitMilliseconds)*time.Millisecond)
	}
}

func (a *Arbiter) reportMissingDealings(s *arbitratedSession, dealings []protocol.Dealing) {
	missing := s.GetAllIndices()
	for index := range dealings {
		if dealer := dealings[index].Header.Dealer; missing.Contains(dealer) {
			missing.Remove(dealer)
		}
	}
	if a.config.OnMissingDealings != nil {
		a.config.OnMissingDealings(s.Session, missing)
	}
}
