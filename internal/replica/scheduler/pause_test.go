package scheduler

import (
	"testing"
	"time"
)

func (f *fixture) runTicks(duration time.Duration) {
	const interval = 50 * time.Millisecond
	for range duration / interval {
		f.loop.Advance(interval)
		f.HandleTick()
	}
	f.loop.Advance(0)
}

func TestPausedWorkMakesRoomNoFasterThanWorkCompletes(t *testing.T) {
	f, startedCount := newFixture(), 0
	for range 1000 {
		var p *Permit
		p = f.EnqueueWork(Work{Cost: sessionCost}, PriorityLive, func() {
			startedCount++
			p.Pause()
		})
	}
	for periodCount := range 3 {
		f.loop.Advance(0)
		expectedCount := freePausedWeight/unitsPerSession + (1+periodCount)*InitialLimit
		if startedCount != expectedCount {
			t.Fatalf("%d sessions started in %d periods, expected %d", startedCount, periodCount, expectedCount)
		}
		f.runTicks(maxRelaxedDuration)
	}
	requireRunningCount(t, f.enqueueWork("", disputeCost, PriorityDue, 1), 1)
}

func TestResumedWorkIsReplacedAsItEndsAndItsPauseLowersNoLimit(t *testing.T) {
	f := newFixture()
	var waiting []*Permit
	for range 200 {
		waiting = append(waiting, f.AcquirePermit(Work{Cost: sessionCost}))
		waiting[len(waiting)-1].Pause()
	}
	f.runTicks(2 * expiryTimeout)
	for _, p := range waiting {
		p.Resume()
	}
	requests := f.enqueueWork("", sessionCost, PriorityLive, 1000)
	requireRunningCount(t, requests, InitialLimit)
	for _, p := range waiting[:50] {
		p.Cancel()
	}
	f.loop.Advance(0)
	requireRunningCount(t, requests, InitialLimit+50)
	waiting[50].Release()
	if f.limit <= InitialLimit*unitsPerSession {
		t.Fatalf("the limit is %d units after fast work with a long pause, expected an increase", f.limit)
	}
}

func TestPausedWorkOfOneFlowRaisesNoOverdraftOfAnother(t *testing.T) {
	f := newFixture()
	for range 1000 {
		f.AcquirePermit(Work{Flow: "waiting", Cost: sessionCost}).Pause()
	}
	f.runTicks(time.Minute)
	requests := f.enqueueWork("burst", sessionCost, PriorityLive, 1000)
	requireRunningCount(t, requests, maxOverdraftFactor*InitialLimit)
	due := f.enqueueWork("waiting", disputeCost, PriorityDue, 1)
	requests[0].Cancel()
	f.loop.Advance(0)
	requireRunningCount(t, due, 1)
}

func TestPausedReservationDelaysNoRequest(t *testing.T) {
	f := newFixture()
	for range InitialLimit {
		f.ReserveCapacity(Work{Cost: disputeCost}, 1).Pause()
	}
	requireRunningCount(t, f.enqueueWork("", sessionCost, PriorityLive, 1000), InitialLimit)
}
