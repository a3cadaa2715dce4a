package dispute

import (
	"cmp"
	"time"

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

func (a *Arbiter) getLocalRunner() *worker { return a.runners.workers[a.config.ReplicaIndex] }

// RecordLocalDispute takes the result of Runner.HasUnresponsiveMember for each dispute that the leader runs.
func (a *Arbiter) RecordLocalDispute(hasUnresponsiveMember bool) {
	a.hadUnresponsiveMember = hasUnresponsiveMember
}

// chooseRunner returns the least loaded replica. With idle cores, the leader keeps a dispute unless its backlog
// outweighs the round trip. Before protocol version 3 it always does, because nobody would verify a follower's result.
func (a *Arbiter) chooseRunner(s *arbitratedSession) *worker {
	local, isIdle := a.getLocalRunner(), a.config.Admission.IsIdle()
	var allowedBacklog time.Duration
	if isIdle && a.hadUnresponsiveMember {
		allowedBacklog = maxUnresponsiveBacklog
	}
	return a.runners.chooseWorker(a.config.Loop.Now(), func(w *worker) bool {
		backlog := time.Duration(local.sessionCount-w.sessionCount) * delayPerDispute
		return w == local || s.Version >= protocol.Version3 && backlog > allowedBacklog &&
			(!isIdle || backlog > w.roundTrip) && !a.config.IsReplicaImpaired(w.index)
	})
}

// assignRunner starts the session's dispute on runner, or asks it for its result again.
func (a *Arbiter) assignRunner(s *arbitratedSession, runner *worker) {
	request := &message.DisputeAssignment{Signed: s.Signed, Dealings: s.dealings}
	s.hasRunner = true
	a.releaseCoordinators(s, true)
	current := s.runners.findAssignment(runner.Key)
	if current == nil {
		current = a.runners.newAssignment(runner, a.config.Loop.Now())
		s.runners = append(s.runners, current)
	}
	a.config.Sender.Send(runner.Key, request)
	a.watchRunner(s, current)
}

// watchRunner makes the leader run the dispute too, if a follower's heartbeats stop or its result is overdue.
func (a *Arbiter) watchRunner(s *arbitratedSession, current *assignment) {
	if s.timer.StopTimer(); s.runners.getLatestWorker() == a.getLocalRunner() {
		return
	}
	resultTimeout := current.startTime + a.computeStallTimeout(&a.disputeDelay, false) - a.config.Loop.Now()
	s.timer.RestartTimer(a.config.Loop, max(0, min(resultTimeout, a.computeStallTimeout(&a.progressDelay, true))), func() {
		current.recordStall(a.config.Loop.Now())
		a.statistics.RunnerStalls++
		a.assignRunner(s, a.getLocalRunner())
	})
}

func (a *Arbiter) handleProgress(from signature.PublicKey, progress *message.DisputeProgress) {
	s, now := a.sessions[progress.SessionID], a.config.Loop.Now()
	if s == nil || s.hasDisputeResult {
		return
	}
	if source := s.runners.findAssignment(from); source != nil {
		s.progress.MissingDealers = progress.MissingDealers & s.GetAllIndices()
		s.progress.MissingMembers = progress.MissingMembers & s.GetAllIndices()
		a.progressDelay.AddSample(max(now-source.lastTime, progressInterval))
		source.lastTime, source.roundTrip = now, min(now-source.startTime, cmp.Or(source.roundTrip, maxStallTimeout))
		a.watchRunner(s, source)
	} else if s.IsResumed && !s.hasRunner {
		s.hasRunner = true
		a.requireDispute(s)
	}
}

// handleResult proposes a runner's key. A follower has one result, and one more for each ejection that outdates it.
func (a *Arbiter) handleResult(from signature.PublicKey, result *message.DisputeResult) {
	s, runner := a.sessions[result.SessionID], a.runners.findWorker(from)
	if s == nil || runner == nil {
		return
	}
	source := s.runners.findAssignment(from)
	if s.resultCounts[runner.index]++; runner != a.getLocalRunner() && (source == nil && !s.IsResumed ||
		s.Version < protocol.Version3 || s.resultCounts[runner.index] > 1+s.GetFaultLimit()) {
		return
	}
	if source != nil && !s.hasDisputeResult {
		s.hasDisputeResult = true
		s.timer.StopTimer()
		source.recordFirstResult(a.config.Loop.Now())
		a.disputeDelay.AddSample(source.lastResultTime - source.startTime)
	}
	a.issueKey(s, &protocol.VerifiedKey{Record: &result.Record, Recovery: result.Recovery,
		Verifications: result.Verifications})
}
