package sessions

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// maxDelegationCount is how many replicas' workers may fail before the leader runs a session in its own process. Only
	// that can abort one.
	maxDelegationCount = 2
	// A new leader gives up to maxRepeatedSessionCount open sessions a runner without waiting for reports.
	maxRepeatedSessionCount = 4
	// An idle leader runs a session itself if that saves a round trip of minWideAreaDistance, plus localSessionDelay for
	// each one that it already runs.
	minWideAreaDistance = 20 * time.Millisecond
	localSessionDelay   = 5 * time.Millisecond
	// Beyond maxPreferredSessionCount open sessions, the leader no longer prefers its own separate workers on a local
	// network. Each of their sessions costs it an offset and four approvals.
	maxPreferredSessionCount = 8
	// From maxOwnRunnerSessionRate, the leader is the busiest replica, and its workers only verify.
	maxOwnRunnerSessionRate = 400
	// adoptionDelay, plus two round trips, is the time that followers have to report the sessions that they still run.
	adoptionDelay = 50 * time.Millisecond
)

// getRunnerLink is the link by which the leader ranks a replica as a runner.
func (m *manager) getRunnerLink(replica int) scheduler.Link {
	link := m.GetReplicaLink(replica)
	link.IsImpaired = link.IsImpaired || replica == m.ReplicaIndex && m.GetSessionRate() >= maxOwnRunnerSessionRate
	if replica == m.ReplicaIndex && len(m.sessions) > maxPreferredSessionCount && m.GetDistance() < minWideAreaDistance {
		for other := range protocol.RefereeCount {
			if otherLink := m.GetReplicaLink(other); otherLink.IsConnected && !otherLink.IsImpaired {
				link.RoundTrip = max(link.RoundTrip, otherLink.RoundTrip)
			}
		}
	}
	return link
}

func (s *session) findRunner(replica int) *scheduler.Task {
	if index := slices.IndexFunc(s.runners, func(t *scheduler.Task) bool { return t.Worker == replica }); index >= 0 {
		return s.runners[index]
	}
	return nil
}

func (s *session) cancelRunnerHedges() {
	for _, runner := range s.runners {
		runner.CancelHedge()
	}
}

// addRunner starts the session on another replica. Once the leader's process runs it, it asks that for its result.
func (m *manager) addRunner(s *session) {
	s.cancelRunnerHedges()
	s.hasResult = false
	runner, found := m.runners.ChooseWorker(func(candidate int) bool {
		return !s.isLocal && len(s.runners) < maxDelegationCount && s.findRunner(candidate) == nil &&
			(candidate != m.ReplicaIndex || len(m.ListWorkers(candidate)) > 0)
	})
	if found && !m.prefersOwnProcess(s, runner) {
		m.startRunnerTask(s, runner)
	} else if runner = m.ReplicaIndex; !s.isLocal {
		s.isLocal = true
		m.localCount++
	}
	assignment := &message.Assignment{Signed: s.Signed, UsesEmbeddedWorker: s.isLocal}
	if runner != m.ReplicaIndex {
		assignment.Approval = protocol.ApproveRunner(m.SigningKey, m.ReplicaIndex, s.Context, runner)
	}
	if s.IsReshare() {
		assignment.SkippedDealers = m.selectSkippedDealers(s)
	}
	m.Send(m.Genesis.Referees[runner].Key, assignment)
}

func (m *manager) startRunnerTask(s *session, runner int) {
	s.runners = append(s.runners, m.runners.StartTask(runner, len(s.runners), func() {
		m.RecordMetric(runnerStallsMetric, 1)
		m.addRunner(s)
	}))
}

// prefersOwnProcess reports whether the leader's embedded worker would finish s sooner than that of the replica other.
func (m *manager) prefersOwnProcess(s *session, other int) bool {
	link := m.GetReplicaLink(other)
	if m.IsBusy() || link.MachineCount > 0 || m.GetReplicaLink(m.ReplicaIndex).IsImpaired {
		return false
	}
	if m.runners.IsReliable(other) && minWideAreaDistance+time.Duration(m.localCount)*localSessionDelay > link.RoundTrip {
		return false
	}
	// An operator that is online without a link to the leader reaches the followers.
	return !slices.ContainsFunc(s.ListOperators(), func(operator signature.PublicKey) bool {
		return !m.IsConnected(operator) && !m.isOffline(operator)
	})
}

// selectSkippedDealers leaves out offline dealers only while t others remain.
func (m *manager) selectSkippedDealers(s *session) protocol.IndexSet {
	ejected := dkg.SelectIndices(s.GetDealers(), m.isEjected)
	if skipped := ejected | dkg.SelectIndices(s.GetDealers(), m.isOffline); skipped.Count() <= s.GetFaultLimit() {
		return skipped
	}
	return ejected
}

// resumeRunner gives a session of an earlier leader a runner, unless a replica reports that it has one. Repeating a few
// sessions costs less than waiting for those reports.
func (m *manager) resumeRunner(s *session) {
	addMissingRunner := func() {
		if len(s.runners) == 0 && !s.isLocal && !s.hasResult {
			m.addRunner(s)
		}
	}
	if len(m.sessions) <= maxRepeatedSessionCount {
		addMissingRunner()
	} else {
		s.timer.RestartTimer(m, adoptionDelay+2*m.GetDistance(), addMissingRunner)
	}
}

func (m *manager) handleProgress(from machine.Peer, report *message.ProgressReport) {
	for _, progress := range report.Sessions {
		s := m.findRunningSession(progress.SessionID)
		if s == nil || s.hasResult {
			continue
		}
		if s.isResumed && len(s.runners) == 0 && !s.isLocal {
			// The assignment asks for a result that has preceded the session's approvals. It approves no runner.
			m.startRunnerTask(s, from.Index)
			m.Send(from.Key, &message.Assignment{Signed: s.Signed})
		}
		source := s.findRunner(from.Index)
		if source != nil {
			m.superviseRunner(s, source)
		}
		if source != nil || s.isLocal && from.Index == m.ReplicaIndex {
			s.progress = progress
		}
	}
}

// handleResult proposes a runner's key. A replica has one result, and one more for each ejection that outdates it.
func (m *manager) handleResult(from machine.Peer, result *message.SessionResult) {
	s := m.findRunningSession(result.SessionID)
	if s == nil {
		return
	}
	source, isOwn := s.findRunner(from.Index), from.Index == m.ReplicaIndex
	s.resultCounts[from.Index]++
	isExpected := (source != nil || s.isResumed) && s.resultCounts[from.Index] <= 1+s.GetFaultLimit()
	if !isOwn && !isExpected {
		return
	}
	if source != nil || isOwn {
		s.hasResult, s.lateDealers = true, result.LateDealers
		s.cancelRunnerHedges()
	}
	if source != nil {
		m.runDurations.AddSample(source.GetAge())
		source.RecordAnswer() // A session's duration depends on its members, not on its runner.
	}
	m.issueKey(s, &protocol.VerifiedKey{Record: &result.Record, RecoveryData: result.RecoveryData,
		Verifications: result.Verifications})
}

// handleDisconnect gives the sessions of a lost replica to another one.
func (m *manager) handleDisconnect(peer machine.Disconnected) {
	if peer.Role != machine.RoleReplica {
		return
	}
	for _, s := range m.listRunningSessions() {
		if !s.hasResult && !s.isLocal && len(s.runners) > 0 && s.runners[len(s.runners)-1].Worker == peer.Index {
			m.addRunner(s)
		}
	}
}
