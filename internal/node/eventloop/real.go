package eventloop

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

// Real is a Loop on the system's monotonic clock. It is a mutex rather than a goroutine, so a
// message is handled by the goroutine that read it, and a busy loop applies backpressure to each link.
type Real struct {
	mutex    sync.Mutex
	origin   time.Time
	closed   bool
	workers  sync.WaitGroup
	busyTime time.Duration
	// spanCount is the ID of the current or latest callback. hasSpanHandler mirrors handleSpan for use outside the loop.
	spanCount      uint64
	handleSpan     func(Span)
	hasSpanHandler atomic.Bool
	// idleWorkers holds the queues of the goroutines that wait for offloaded work, the most recently used one last.
	idleWorkers []chan job
	// jobCount counts the calls of Offload whose done has not started.
	jobCount int
}

// maxIdleWorkerCount bounds the stacks that remain after a burst of offloaded work.
const maxIdleWorkerCount = 32

// job holds the arguments of Offload.
type job struct {
	span       Span
	work, done func()
}

// NewReal returns a running loop.
func NewReal() *Real { return &Real{origin: time.Now()} }

// Do runs callback inside the loop and reports true, or reports false if the loop is closed.
// It must be called from outside the loop.
func (r *Real) Do(callback func()) bool { return r.runCallback(Span{Cause: CauseCall}, callback) }

func (r *Real) runCallback(span Span, callback func()) bool {
	span.ReadyTime = r.readSpanTime()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer exitOnPanic()
	if r.closed {
		return false
	}
	r.spanCount++
	span.ID, span.StartTime = r.spanCount, r.Now()
	callback()
	span.EndTime = r.Now()
	r.busyTime += span.EndTime - span.StartTime
	if r.handleSpan != nil && span.ReadyTime != 0 {
		r.handleSpan(span)
	}
	return true
}

// exitOnPanic repeats a panic on a goroutine where nothing recovers it, since the caller may be an HTTP handler. It
// never unlocks the loop, whose state may be half changed.
func exitOnPanic() {
	if cause := recover(); cause != nil {
		description := fmt.Sprintf("%v\n\nin the event loop, on %s", cause, debug.Stack())
		go panic(description)
		select {}
	}
}

// GetBusyTime returns the total duration of the finished callbacks. It must be called inside the loop.
func (r *Real) GetBusyTime() time.Duration { return r.busyTime }

// IsOffloading reports whether offloaded work is outstanding. It must be called inside the loop.
func (r *Real) IsOffloading() bool { return r.jobCount > 0 }

// Close discards all later callbacks and waits for offloaded work. It must be called from outside the loop.
func (r *Real) Close() {
	r.Do(func() {
		for _, jobs := range r.idleWorkers {
			close(jobs)
		}
		r.closed, r.idleWorkers = true, nil
	})
	r.workers.Wait()
}

// Now implements Loop. It is also safe outside the loop.
func (r *Real) Now() time.Duration { return time.Since(r.origin) }

// Offload implements Loop. Callers bound the amount of outstanding work.
func (r *Real) Offload(work, done func()) {
	var jobs chan job
	if last := len(r.idleWorkers) - 1; last >= 0 {
		jobs, r.idleWorkers = r.idleWorkers[last], r.idleWorkers[:last]
	} else {
		jobs = r.startWorker()
	}
	r.jobCount++
	jobs <- job{r.newChildSpan(CauseWork, work), work, done}
}

// startWorker starts a goroutine that is reused, because allocating and enlarging a stack costs as much as short work.
func (r *Real) startWorker() chan job {
	jobs := make(chan job, 1)
	r.workers.Go(func() {
		GrowStack()
		for r.runJob(jobs) {
		}
	})
	return jobs
}

// runJob runs the next job, and reports whether the worker has returned to idleWorkers. It does so after the job's
// callback, so that work which that offloads starts at once.
func (r *Real) runJob(jobs chan job) (isReused bool) {
	next, isOpen := <-jobs
	if !isOpen {
		return false
	}
	next.span.TriggerTime = r.readSpanTime()
	next.work()
	r.runCallback(next.span, func() {
		r.jobCount--
		next.done()
		if isReused = len(r.idleWorkers) < maxIdleWorkerCount; isReused {
			r.idleWorkers = append(r.idleWorkers, jobs)
		}
	})
	return isReused
}

// GrowStack enlarges a new goroutine's stack while it is empty. Otherwise the runtime copies it at each doubling, which
// costs 2% of a replica's processor time.
//
//go:noinline
func GrowStack() {
	var frame [20 << 10]byte
	runtime.KeepAlive(&frame)
}

type realTimer struct {
	timer   *time.Timer
	stopped bool // Guarded by the loop's mutex.
}

// Schedule implements Loop.
func (r *Real) Schedule(delay time.Duration, callback func()) Timer {
	t, span := &realTimer{}, r.newChildSpan(CauseTimer, nil)
	span.TriggerTime = span.RequestTime + delay
	t.timer = time.AfterFunc(delay, func() {
		r.runCallback(span, func() {
			if !t.stopped {
				callback()
			}
		})
	})
	return t
}

func (t *realTimer) Stop() {
	t.stopped = true
	t.timer.Stop()
}
