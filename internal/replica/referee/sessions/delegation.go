package sessions

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// maxFollowerCount is how many followers may fail before the leader runs a dispute. Only it can abort one.
	maxFollowerCount = 2
	// unresponsivePenalty makes an idle leader keep a few more disputes with an unresponsive member. A follower that
	// runs few disputes has not observed that member, and would wait for a complaint window.
	unresponsivePenalty = 20 * time.Millisecond
)

func (m *manager) getRunnerLink(replica int) scheduler.Link {
	link := m.GetReplicaLink(replica)
	if replica != m.ReplicaIndex && m.hadUnresponsiveMember && !m.IsBusy() {
		link.RoundTrip += unresponsivePenalty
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

// addRunner starts the session's dispute on another replica. Once the leader runs it, it asks that for its result.
func (m *manager) addRunner(s *session) {
	s.hasRunner = true
	m.releaseCoordinators(s, true)
	s.cancelRunnerHedges()
	runner := m.ReplicaIndex
	if s.findRunner(runner) == nil {
		runner, _ = m.runners.ChooseWorker(func(candidate int) bool { // The leader is always available.
			return candidate == m.ReplicaIndex || len(s.runners) < maxFollowerCount && s.findRunner(candidate) == nil
		})
		var onStall func()
		if runner != m.ReplicaIndex {
			onStall = func() {
				m.RecordMetric(runnerStallsMetric, 1)
				m.addRunner(s)
			}
		}
		s.runners = append(s.runners, m.runners.StartTask(runner, len(s.runners), onStall))
	}
	m.assignDispute(s, runner, s.dealings)
}

func (m *manager) assignDispute(s *session, runner int, dealings []protocol.Dealing) {
	assignment := &message.DisputeAssignment{Signed: s.Signed, Dealings: dealings}
	if runner != m.ReplicaIndex {
		assignment.Approval = new(m.approveRunner(s.Context, runner))
	}
	m.Send(m.Genesis.Referees[runner].Key, assignment)
}

func (m *manager) handleProgress(from machine.Peer, progress *message.DisputeProgress) {
	s := m.findRunningSession(progress.SessionID)
	if s == nil || s.hasDisputeResult {
		return
	}
	if source := s.findRunner(from.Index); source != nil {
		s.progress.MissingDealers = progress.MissingDealers & s.GetAllIndices()
		s.progress.MissingMembers = progress.MissingMembers & s.GetAllIndices()
		source.RecordProgress()
	} else if s.isResumed && !s.hasRunner {
		s.hasRunner = true
		m.releaseCoordinators(s, true)
		m.requireDispute(s)
	}
}

// handleResult proposes a runner's key. A follower has one result, and one more for each ejection that outdates it.
func (m *manager) handleResult(from machine.Peer, result *message.DisputeResult) {
	s := m.findRunningSession(result.SessionID)
	if s == nil {
		return
	}
	source := s.findRunner(from.Index)
	s.resultCounts[from.Index]++
	isExpected := (source != nil || s.isResumed) && s.resultCounts[from.Index] <= 1+s.GetFaultLimit()
	if from.Index != m.ReplicaIndex && !isExpected {
		return
	}
	if source != nil {
		s.hasDisputeResult = true
		s.cancelRunnerHedges()
		source.RecordAnswer() // A dispute's duration depends on its members, not on its runner.
	}
	m.issueKey(s, &protocol.VerifiedKey{Record: &result.Record, Recovery: result.Recovery,
		Verifications: result.Verifications})
}
