package eventloop

import (
	"container/heap"
	"time"
)

// Virtual is a single-threaded Loop whose clock advances only in Step and Advance.
// Callbacks with equal deadlines run in the order in which they were scheduled. The zero value is ready to use.
type Virtual struct {
	now      time.Duration
	sequence uint64
	queue    timerQueue
}

type virtualTimer struct {
	deadline time.Duration
	sequence uint64
	callback func()
}

func (t *virtualTimer) Stop() { t.callback = nil }

// Now implements Loop.
func (v *Virtual) Now() time.Duration { return v.now }

// Schedule implements Loop.
func (v *Virtual) Schedule(delay time.Duration, callback func()) Timer {
	v.sequence++
	timer := &virtualTimer{deadline: v.now + max(delay, 0), sequence: v.sequence, callback: callback}
	heap.Push(&v.queue, timer)
	return timer
}

// Offload implements Loop. The work takes no virtual time.
func (v *Virtual) Offload(work, done func()) {
	v.Schedule(0, func() {
		work()
		done()
	})
}

// Step runs the earliest callback that is due by deadline, and reports whether there was one.
func (v *Virtual) Step(deadline time.Duration) bool {
	for len(v.queue) > 0 && v.queue[0].deadline <= deadline {
		timer := heap.Pop(&v.queue).(*virtualTimer)
		if timer.callback != nil {
			v.now = timer.deadline
			timer.callback()
			return true
		}
	}
	return false
}

// Advance moves the clock forward by duration and runs every callback that becomes due.
func (v *Virtual) Advance(duration time.Duration) {
	deadline := v.now + duration
	for v.Step(deadline) {
	}
	v.now = deadline
}

type timerQueue []*virtualTimer

func (q timerQueue) Len() int      { return len(q) }
func (q timerQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *timerQueue) Push(x any)   { *q = append(*q, x.(*virtualTimer)) }

func (q timerQueue) Less(i, j int) bool {
	if q[i].deadline != q[j].deadline {
		return q[i].deadline < q[j].deadline
	}
	return q[i].sequence < q[j].sequence
}

func (q *timerQueue) Pop() any {
	last := len(*q) - 1
	timer := (*q)[last]
	(*q)[last] = nil
	*q = (*q)[:last]
	return timer
}
