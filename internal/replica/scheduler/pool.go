package scheduler

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

const (
	// delayPerTask is how much one unfinished task is assumed to delay another on the same worker.
	delayPerTask = 5 * time.Millisecond
	// In a busy cluster, even the shortest round trips include up to busyRoundTripResolution of queueing.
	busyRoundTripResolution = 25 * time.Millisecond
	// With idle cores, a hedge is speculation and starts after minIdleTimeout. Otherwise it needs minBusyTimeout.
	minIdleTimeout = 150 * time.Millisecond
	minBusyTimeout = time.Second
	maxTimeout     = 20 * time.Second
	// A timeout is at least timeoutFactor times the usual delay of an answer, and covers that many round trips.
	timeoutFactor    = 3
	answerWindowSize = 32
	// slowAnswerMargin keeps the noise of short tasks from making a worker suspect.
	slowAnswerMargin = 50 * time.Millisecond
	// maxProgressFactor is the number of timeouts for which reports of progress postpone a hedge.
	maxProgressFactor = 8
	// A suspected worker gets one trial task after minTrialDelay, which doubles with each failed trial.
	minTrialDelay = time.Second
	maxTrialDelay = 16 * time.Second
)

// Link describes the path to a worker.
type Link struct {
	IsConnected bool
	// IsImpaired is set if the worker is known to serve worse than the others.
	IsImpaired bool
	RoundTrip  time.Duration
	// MachineCount is the number of separate machines that share the worker's tasks, or 0 if it does them itself.
	MachineCount int
}

// Pool is a set of interchangeable workers for one kind of task. A worker is identified by its index.
type Pool struct {
	// MinTimeout is the least timeout of a task, for tasks that take much longer than a session.
	MinTimeout time.Duration

	loop    eventloop.Loop
	load    Load
	getLink func(worker int) Link
	workers []workerState
	// choiceCount numbers the results of ChooseWorker.
	choiceCount  int
	answerDelays Window
}

type workerState struct {
	taskCount, lastChoice int
	// trialDelay is zero unless the worker is suspected. Its next trial is at trialTime.
	trialDelay, trialTime time.Duration
}

// NewPool returns a pool without tasks.
func NewPool(loop eventloop.Loop, load Load, workerCount int, getLink func(worker int) Link) *Pool {
	return &Pool{loop: loop, load: load, getLink: getLink, workers: make([]workerState, workerCount),
		answerDelays: NewWindow(answerWindowSize)}
}

// IsReliable reports whether worker is connected, and neither impaired nor suspected.
func (p *Pool) IsReliable(worker int) bool {
	link := p.getLink(worker)
	return link.IsConnected && !link.IsImpaired && p.loop.Now() >= p.workers[worker].trialTime
}

// ChooseWorker returns the connected candidate that should answer first, by its round trip and its unfinished tasks.
// Equal ones take turns. It returns an unreliable one only if there is no other.
func (p *Pool) ChooseWorker(isCandidate func(worker int) bool) (chosen int, found bool) {
	var bestRank [3]int
	for worker := range p.workers {
		link, state := p.getLink(worker), &p.workers[worker]
		if !link.IsConnected || !isCandidate(worker) {
			continue
		}
		if p.load.IsBusy() {
			link.RoundTrip = link.RoundTrip.Truncate(busyRoundTripResolution)
		}
		transitTaskCount := int((link.RoundTrip + delayPerTask - 1) / delayPerTask)
		rank := [3]int{1, p.countTasksPerMachine(worker) + transitTaskCount, state.lastChoice}
		if p.IsReliable(worker) {
			rank[0] = 0
		}
		if !found || slices.Compare(rank[:], bestRank[:]) < 0 {
			chosen, bestRank, found = worker, rank, true
		}
	}
	if found {
		p.choiceCount++
		p.workers[chosen].lastChoice = p.choiceCount
	}
	return chosen, found
}

func (p *Pool) countTasksPerMachine(worker int) int {
	return p.workers[worker].taskCount / max(1, p.getLink(worker).MachineCount)
}

// SuspectWorker makes the pool prefer other workers, until worker answers a trial task.
func (p *Pool) SuspectWorker(worker int) {
	if state := &p.workers[worker]; state.trialDelay == 0 {
		state.trialDelay, state.trialTime = minTrialDelay, p.loop.Now()+minTrialDelay
	}
}

// Task is one worker's part in a job. A hedged task continues beside its replacement.
type Task struct {
	Worker int

	pool               *Pool
	startTime, timeout time.Duration
	// deadline is that of the hedge. The timer can be earlier.
	deadline time.Duration
	timer    eventloop.DeadlineTimer
	// onStall is nil once the task has stalled, was answered or has finished.
	onStall                func()
	isAnswered, isFinished bool
}

// StartTask counts a task that the caller sends to worker. Unless the worker answers in time, the pool suspects it
// and calls onStall, which should hedge the task. hedgeCount is the number of the job's earlier hedges, each of which
// doubles the timeout. With a nil onStall, the task has no timeout.
func (p *Pool) StartTask(worker, hedgeCount int, onStall func()) *Task {
	state, now := &p.workers[worker], p.loop.Now()
	t := &Task{Worker: worker, pool: p, startTime: now, timeout: p.computeTimeout(worker, hedgeCount), onStall: onStall}
	if state.trialDelay > 0 && now >= state.trialTime {
		state.trialDelay = eventloop.ComputeBackoff(state.trialDelay, minTrialDelay, maxTrialDelay)
		state.trialTime = now + state.trialDelay
	}
	state.taskCount++
	if t.deadline = now + t.timeout; onStall != nil {
		t.waitForDeadline()
	}
	return t
}

// computeTimeout grows with the worker's backlog, because hedging a worker that is only busy would add to the load.
func (p *Pool) computeTimeout(worker, hedgeCount int) time.Duration {
	timeout := minIdleTimeout
	if p.load.IsBusy() {
		timeout = minBusyTimeout
	}
	timeout += 2*delayPerTask*time.Duration(p.countTasksPerMachine(worker)) + timeoutFactor*p.load.GetDistance()
	timeout = max(timeout, p.MinTimeout, timeoutFactor*p.answerDelays.FindLowerQuartile())
	return min(timeout<<min(hedgeCount, 8), maxTimeout)
}

func (t *Task) waitForDeadline() {
	t.timer.RestartTimer(t.pool.loop, t.deadline-t.pool.loop.Now(), func() {
		if t.pool.loop.Now() < t.deadline {
			t.waitForDeadline()
			return
		}
		t.StartHedge()
	})
}

// StartHedge ends the task's timeout now. It does nothing once the task has stalled, was answered or has finished.
func (t *Task) StartHedge() {
	if onStall := t.onStall; onStall != nil {
		t.CancelHedge()
		t.pool.SuspectWorker(t.Worker)
		onStall()
	}
}

// IsAwaited reports whether the task can still stall.
func (t *Task) IsAwaited() bool { return t.onStall != nil }

// GetAge returns the time since the task's start.
func (t *Task) GetAge() time.Duration { return t.pool.loop.Now() - t.startTime }

// RestartTimeout is RecordProgress for a caller that limits the task's age itself.
func (t *Task) RestartTimeout() { t.deadline = t.pool.loop.Now() + t.timeout }

// RecordProgress postpones the hedge of a long task whose worker is still running.
func (t *Task) RecordProgress() {
	t.deadline = min(t.pool.loop.Now()+t.timeout, t.startTime+maxProgressFactor*t.timeout)
}

// RecordAnswer cancels the hedge, and ends any suspicion of the worker. Only the first call has an effect.
func (t *Task) RecordAnswer() {
	if t.isAnswered {
		return
	}
	t.isAnswered = true
	t.CancelHedge()
	state := &t.pool.workers[t.Worker]
	state.trialDelay, state.trialTime = 0, 0
}

// SampleAnswer is RecordAnswer for a task whose duration is typical of the pool. The caller must not pass an answer
// that its own timeout has caused.
func (t *Task) SampleAnswer() {
	if !t.isAnswered {
		t.pool.answerDelays.AddSample(t.pool.loop.Now() - t.startTime)
	}
	t.RecordAnswer()
}

// JudgeAnswer is SampleAnswer for a task whose duration depends only on its worker. An answer that is in time, but much
// slower than usual, makes the pool suspect the worker, or continue to.
func (t *Task) JudgeAnswer() {
	delays := &t.pool.answerDelays
	if t.isAnswered || t.GetAge() <= timeoutFactor*delays.FindLowerQuartile()+slowAnswerMargin {
		t.SampleAnswer()
		return
	}
	delays.AddSample(t.GetAge())
	t.isAnswered = true
	t.CancelHedge()
	t.pool.SuspectWorker(t.Worker)
}

// CancelHedge stops the timeout without a judgment of the worker.
func (t *Task) CancelHedge() {
	t.onStall = nil
	t.timer.StopTimer()
}

// Finish removes the task from its worker's count. It may be called more than once.
func (t *Task) Finish() {
	t.CancelHedge()
	if !t.isFinished {
		t.isFinished = true
		t.pool.workers[t.Worker].taskCount--
	}
}
