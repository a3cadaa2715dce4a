package eventloop_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

func TestVirtualRunsCallbacksInDeadlineThenSchedulingOrder(t *testing.T) {
	var loop eventloop.Virtual
	var order []int
	record := func(value int) func() { return func() { order = append(order, value) } }
	loop.Schedule(time.Second, record(3))
	loop.Schedule(time.Second, record(4))
	loop.Schedule(time.Millisecond, record(-1)).Stop()
	loop.Schedule(time.Hour, record(-2))
	loop.Offload(record(1), record(2))
	loop.Advance(time.Minute)
	if !slices.Equal(order, []int{1, 2, 3, 4}) || loop.Now() != time.Minute {
		t.Fatalf("order is %v at %v, expected [1 2 3 4] at 1m", order, loop.Now())
	}
}

func TestRealStopPreventsAnExpiredTimer(t *testing.T) {
	loop := eventloop.NewReal()
	defer loop.Close()
	finished := make(chan struct{})
	loop.Do(func() {
		timer := loop.Schedule(0, func() { t.Error("a stopped timer ran") })
		time.Sleep(10 * time.Millisecond) // The timer's goroutine now waits for the loop.
		timer.Stop()
		loop.Schedule(10*time.Millisecond, func() { close(finished) })
	})
	<-finished
}

func TestRealCloseWaitsForWorkAndDiscardsCallbacks(t *testing.T) {
	loop := eventloop.NewReal()
	isWorkDone := false
	loop.Do(func() {
		loop.Offload(func() {
			for loop.Do(func() {}) {
				time.Sleep(time.Millisecond)
			}
			isWorkDone = true
		}, func() { t.Error("a completion ran after Close") })
	})
	loop.Close()
	if !isWorkDone {
		t.Fatal("Close returned before the offloaded work")
	}
}

func TestBackoffDoublesWithinItsBounds(t *testing.T) {
	var delay time.Duration
	for _, expected := range []time.Duration{3, 6, 12, 20, 20} {
		if delay = eventloop.ComputeBackoff(delay, 3, 20); delay != expected {
			t.Fatalf("the delay is %d, expected %d", delay, expected)
		}
	}
}
