package scheduler

import (
	"slices"
	"testing"
	"time"
)

func newTestPool(roundTrips ...time.Duration) (*fixture, *Pool) {
	f := newFixture()
	return f, NewPool(&f.loop, f, len(roundTrips), func(worker int) Link {
		return Link{IsConnected: true, RoundTrip: roundTrips[worker]}
	})
}

func (p *Pool) startAnyTask(onStall func()) *Task {
	worker, _ := p.ChooseWorker(func(int) bool { return true })
	return p.StartTask(worker, 0, onStall)
}

// measureTimeout returns the time after which a new task of worker 0 stalls, and then lets the worker answer.
func (f *fixture) measureTimeout(p *Pool, hedgeCount int) (timeout time.Duration) {
	startTime := f.loop.Now()
	task := p.StartTask(0, hedgeCount, func() { timeout = f.loop.Now() - startTime })
	f.loop.Advance(time.Minute)
	task.RecordAnswer()
	task.Finish()
	return timeout
}

func TestDistantWorkerGetsTasksOnlyWhileTheOthersHaveABacklog(t *testing.T) {
	_, p := newTestPool(70*time.Millisecond, time.Millisecond, 2*time.Millisecond)
	counts := make([]int, 3)
	for range 100 {
		task := p.startAnyTask(nil)
		counts[task.Worker]++
		task.Finish()
	}
	if !slices.Equal(counts, []int{0, 50, 50}) {
		t.Fatalf("the task counts are %v, expected the near workers to take turns", counts)
	}
	clear(counts)
	for range 26 + 30 {
		counts[p.startAnyTask(nil).Worker]++
	}
	if !slices.Equal(counts, []int{10, 23, 23}) {
		t.Fatalf("the task counts are %v, expected the distant worker to relieve the others", counts)
	}
}

func TestStalledWorkerGetsOneTrialAtATimeUntilItAnswers(t *testing.T) {
	f, p := newTestPool(0, 0)
	countTasks := func(duration time.Duration, isAnswering bool) (count int) {
		for end := f.loop.Now() + duration; f.loop.Now() < end; f.loop.Advance(200 * time.Millisecond) {
			task := p.startAnyTask(func() {})
			if task.Worker == 1 || isAnswering {
				task.SampleAnswer()
			}
			count += 1 - task.Worker
			f.loop.Schedule(190*time.Millisecond, task.Finish)
		}
		return count
	}
	if count := countTasks(40*time.Second, false); count != 6 {
		t.Fatalf("the stalled worker got %d tasks, expected one and trials after 1, 2, 4, 8 and 16 s", count)
	}
	countTasks(maxTrialDelay, true)
	if count := countTasks(10*time.Second, true); count != 25 {
		t.Fatalf("the recovered worker got %d of 50 tasks, expected half", count)
	}
}

func TestTimeoutGrowsWithHedgesBacklogLoadAndDistance(t *testing.T) {
	f, p := newTestPool(0)
	timeouts := []time.Duration{f.measureTimeout(p, 0), f.measureTimeout(p, 2), f.measureTimeout(p, 100)}
	for range 10 {
		p.startAnyTask(nil)
	}
	timeouts = append(timeouts, f.measureTimeout(p, 0))
	f.isBusy = true
	timeouts = append(timeouts, f.measureTimeout(p, 0))
	f.distance = 100 * time.Millisecond
	timeouts = append(timeouts, f.measureTimeout(p, 0))
	for index, milliseconds := range []int64{150, 600, 20_000, 250, 1100, 1400} {
		if timeouts[index].Milliseconds() != milliseconds {
			t.Errorf("timeout %d is %v, expected %d ms", index, timeouts[index], milliseconds)
		}
	}
}

func TestWorkerThatAnswersJustInTimeDoesNotRaiseTheTimeout(t *testing.T) {
	const honestDelay = 100 * time.Millisecond
	f, p := newTestPool(0, 0)
	for range 200 {
		task, delay := p.startAnyTask(func() {}), honestDelay
		if task.Worker == 1 {
			delay = task.timeout - time.Millisecond
		}
		f.loop.Advance(delay)
		task.SampleAnswer()
		task.Finish()
	}
	if timeout := f.measureTimeout(p, 0); timeout != timeoutFactor*honestDelay {
		t.Fatalf("the timeout is %v, expected %v", timeout, timeoutFactor*honestDelay)
	}
}

func TestProgressPostponesAHedgeForALimitedTime(t *testing.T) {
	f, p := newTestPool(0)
	isStalled := false
	task := p.startAnyTask(func() { isStalled = true })
	for ; !isStalled && f.loop.Now() < time.Minute; f.loop.Advance(minIdleTimeout / 3) {
		task.RecordProgress()
	}
	if f.loop.Now() != maxProgressFactor*minIdleTimeout {
		t.Fatalf("the task stalled after %v, expected %v", f.loop.Now(), maxProgressFactor*minIdleTimeout)
	}
}
