package sessions

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// maxCoordinatorCount is how many coordinators may stall before a session becomes a dispute.
	maxCoordinatorCount = 2
	// maxReportCount allows a coordinator one DelayReport per phase, and one DisputeRequest.
	maxReportCount = 3
	// stallWait is the wait for stalled coordinators that have no replacement, if the cluster cannot speculate.
	stallWait = time.Second
	// minWideAreaDistance is the round trip from which saving half of one is worth 125 more messages.
	minWideAreaDistance = 20 * time.Millisecond
)

// assignment is one coordinator's part in a session. Its task lasts until the session closes, so a coordinator that
// causes disputes gets fewer sessions.
type assignment struct {
	*scheduler.Task
	// messageCount counts the coordinator's reports and results.
	messageCount int
	isReleased   bool
}

func (s *session) findAssignment(coordinator int) *assignment {
	if index := slices.IndexFunc(s.coordinators, func(a *assignment) bool { return a.Worker == coordinator }); index >= 0 {
		return s.coordinators[index]
	}
	return nil
}

func (s *session) cancelCoordinatorHedges() {
	for _, current := range s.coordinators {
		current.CancelHedge()
	}
}

// addCoordinator gives the session to another coordinator. Without one, the session's dispute is due after wait.
func (m *manager) addCoordinator(s *session, wait time.Duration) {
	coordinator, found := m.coordinators.ChooseWorker(func(candidate int) bool {
		return len(s.coordinators) < maxCoordinatorCount && s.findAssignment(candidate) == nil &&
			!m.coordinators.IsDown(candidate)
	})
	if !found {
		m.waitForMembers(s, wait)
		return
	}
	s.cancelCoordinatorHedges()
	task := m.coordinators.StartTask(coordinator, len(s.coordinators), func() {
		m.RecordMetric(coordinatorStallsMetric, 1)
		m.addCoordinator(s, stallWait)
	})
	s.coordinators = append(s.coordinators, &assignment{Task: task})
	key, request := m.Genesis.Coordinators[coordinator].Key, &message.Assignment{Signed: s.Signed}
	if s.IsReshare() {
		request.SkippedDealers = m.selectSkippedDealers(s)
	}
	m.Send(key, request)
	if m.GetDistance() < minWideAreaDistance || m.IsBusy() {
		return
	}
	// The verifier and the dealers start beside the coordinator. See journal/wide-area.md.
	m.Publish(machine.CoordinatorAssigned{Session: s.Session, Coordinator: key})
	if !s.IsReshare() {
		early := &message.EarlyDealRequest{DealRequest: *s.NewDealRequest(), Coordinator: key}
		for _, operator := range s.ListOperators() {
			m.Send(operator, early)
		}
	}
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

// releaseCoordinators ends the coordinators' part. With isDisputed, they first hand over their dealings.
func (m *manager) releaseCoordinators(s *session, isDisputed bool) {
	for _, current := range s.coordinators {
		if !current.isReleased {
			current.isReleased = true
			m.Send(m.Genesis.Coordinators[current.Worker].Key, &message.Release{SessionID: s.SessionID, Disputed: isDisputed})
		}
	}
}

// recordCoordinatorMessage returns the open session with id, or nil unless the sender may send another message for it.
func (m *manager) recordCoordinatorMessage(id protocol.SessionID, from machine.Peer) *session {
	s := m.findRunningSession(id)
	if s == nil {
		return nil
	}
	source := s.findAssignment(from.Index)
	if source == nil || source.messageCount >= maxReportCount {
		return nil
	}
	source.messageCount++
	if source.isReleased { // The message may answer the release.
		source.RecordAnswer()
	} else {
		source.SampleAnswer()
	}
	return s
}

// handleCertificate has a session's first certificate verified.
func (m *manager) handleCertificate(from machine.Peer, submission *message.CertificateSubmission) {
	s := m.recordCoordinatorMessage(submission.SessionID, from)
	if s == nil {
		return
	}
	if s.hasCertificate || s.hasRunner {
		m.addDealings(s, submission.Basis.Dealings)
		return
	}
	// If the basis covers an invalid share, the dispute needs its dealings. Earlier reports must not displace them.
	reported := s.dealings
	s.dealings = nil
	m.addDealings(s, slices.Concat(submission.Basis.Dealings, reported))
	r := s.request
	r.speculation.Cancel()
	r.permit.Resume()
	if r.permit.IsQueued() { // The certificate replaces the dispute.
		r.permit.Cancel()
		r.permit = m.limiter.AcquirePermit(m.newSessionWork(r))
	}
	s.phase, s.hasCertificate = phaseVerifying, true
	s.timer.StopTimer()
	s.cancelCoordinatorHedges()
	draft := submission.NewDraft()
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

func (m *manager) handleDisputeRequest(from machine.Peer, request *message.DisputeRequest) {
	m.handleDelayReport(from, &message.DelayReport{SessionID: request.SessionID, Dealings: request.Dealings})
}

func (m *manager) handleDelayReport(from machine.Peer, report *message.DelayReport) {
	s := m.recordCoordinatorMessage(report.SessionID, from)
	if s == nil {
		return
	}
	m.addDealings(s, report.Dealings)
	m.waitForMembers(s, time.Duration(report.WaitMilliseconds)*time.Millisecond)
}

// addDealings gives dealings to the session's current and future runners.
func (m *manager) addDealings(s *session, dealings []protocol.Dealing) {
	// A runner requests directly what exceeds the limit of a message.
	dealings = dealings[:min(len(dealings), protocol.MaxCommitteeSize-len(s.dealings))]
	s.dealings = append(s.dealings, dealings...)
	if len(dealings) > 0 && !s.hasDisputeResult {
		for _, runner := range s.runners {
			m.assignDispute(s, runner.Worker, dealings)
		}
	}
}

// handleDisconnect gives the sessions of a lost coordinator or replica to another one.
func (m *manager) handleDisconnect(peer machine.Disconnected) {
	if peer.Role != machine.RoleCoordinator && peer.Role != machine.RoleReplica {
		return
	}
	for _, s := range m.listRunningSessions() {
		switch {
		case peer.Role == machine.RoleCoordinator && s.phase == phaseCoordinated && len(s.coordinators) > 0 &&
			s.coordinators[len(s.coordinators)-1].Worker == peer.Index:
			m.addCoordinator(s, 0)
		case peer.Role == machine.RoleReplica && s.phase == phaseDisputed && !s.hasDisputeResult &&
			s.runners[len(s.runners)-1].Worker == peer.Index:
			m.addRunner(s)
		}
	}
}
