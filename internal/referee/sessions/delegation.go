package sessions

import (
	"cmp"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const (
	// delayPerDispute estimates how much one dispute delays another on the same replica.
	delayPerDispute = 5 * time.Millisecond
	// maxUnresponsiveBacklog is the backlog up to which an idle leader keeps disputes with an unresponsive member. A
	// follower that runs few disputes has not observed that member, and would wait for a complaint window.
	maxUnresponsiveBacklog = 4 * delayPerDispute
)

func (m *manager) getLocalRunner() *worker { return m.runners.workers[m.ReplicaIndex] }

// chooseRunner returns the least loaded replica. With idle cores, the leader keeps a dispute unless its backlog
// outweighs the round trip. Before protocol version 3 it always does, because nobody would verify a follower's result.
func (m *manager) chooseRunner(s *session) *worker {
	local, isIdle := m.getLocalRunner(), m.isIdle()
	var allowedBacklog time.Duration
	if isIdle && m.hadUnresponsiveMember {
		allowedBacklog = maxUnresponsiveBacklog
	}
	return m.runners.chooseWorker(m.Now(), func(w *worker) bool {
		backlog := time.Duration(local.sessionCount-w.sessionCount) * delayPerDispute
		return w == local || s.Version >= protocol.Version3 && backlog > allowedBacklog &&
			(!isIdle || backlog > w.roundTrip) && !m.IsReplicaImpaired(w.index)
	})
}

// assignRunner starts the session's dispute on runner, or asks it for its result again.
func (m *manager) assignRunner(s *session, runner *worker) {
	request := &message.DisputeAssignment{Signed: s.Signed, Dealings: s.dealings}
	s.hasRunner = true
	m.releaseCoordinators(s, true)
	current := s.runners.findAssignment(runner.Key)
	if current == nil {
		current = m.runners.newAssignment(runner, m.Now())
		s.runners = append(s.runners, current)
	}
	m.Send(runner.Key, request)
	m.watchRunner(s, current)
}

// watchRunner makes the leader run the dispute too, if a follower's heartbeats stop or its result is overdue.
func (m *manager) watchRunner(s *session, current *assignment) {
	if s.timer.StopTimer(); s.runners.getLatestWorker() == m.getLocalRunner() {
		return
	}
	resultTimeout := current.startTime + m.computeStallTimeout(&m.disputeDelay, false) - m.Now()
	s.timer.RestartTimer(m, max(0, min(resultTimeout, m.computeStallTimeout(&m.progressDelay, true))), func() {
		current.recordStall(m.Now())
		m.RecordMetric(runnerStallsMetric, 1)
		m.assignRunner(s, m.getLocalRunner())
	})
}

func (m *manager) handleProgress(from signature.PublicKey, progress *message.DisputeProgress) {
	s, now := m.findRunningSession(progress.SessionID), m.Now()
	if s == nil || s.hasDisputeResult {
		return
	}
	if source := s.runners.findAssignment(from); source != nil {
		s.progress.MissingDealers = progress.MissingDealers & s.GetAllIndices()
		s.progress.MissingMembers = progress.MissingMembers & s.GetAllIndices()
		m.progressDelay.AddSample(max(now-source.lastTime, dispute.ProgressInterval))
		source.lastTime, source.roundTrip = now, min(now-source.startTime, cmp.Or(source.roundTrip, maxStallTimeout))
		m.watchRunner(s, source)
	} else if s.isResumed && !s.hasRunner {
		s.hasRunner = true
		m.requireDispute(s)
	}
}

// handleResult proposes a runner's key. A follower has one result, and one more for each ejection that outdates it.
func (m *manager) handleResult(from signature.PublicKey, result *message.DisputeResult) {
	s, runner := m.findRunningSession(result.SessionID), m.runners.findWorker(from)
	if s == nil || runner == nil {
		return
	}
	source := s.runners.findAssignment(from)
	if s.resultCounts[runner.index]++; runner != m.getLocalRunner() && (source == nil && !s.isResumed ||
		s.Version < protocol.Version3 || s.resultCounts[runner.index] > 1+s.GetFaultLimit()) {
		return
	}
	if source != nil && !s.hasDisputeResult {
		s.hasDisputeResult = true
		s.timer.StopTimer()
		source.recordFirstResult(m.Now())
		m.disputeDelay.AddSample(source.lastResultTime - source.startTime)
	}
	m.issueKey(s, &protocol.VerifiedKey{Record: &result.Record, Recovery: result.Recovery,
		Verifications: result.Verifications})
}
