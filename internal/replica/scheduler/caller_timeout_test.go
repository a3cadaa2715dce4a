package scheduler

import (
	"testing"
	"time"
)

// Requests arrive at five times the capacity. Every hundredth caller has no timeout.
func TestOverloadServesCallersBeforeTheirTimeoutsAndStarvesNone(t *testing.T) {
	const arrivalInterval, workDuration, warmUp = 2 * time.Millisecond, 400 * time.Millisecond, 40 * time.Second
	for _, timeouts := range [][]time.Duration{{3 * time.Second}, {2 * time.Second, 6 * time.Second}} {
		f := newFixture()
		var completedCount, receivedCount int
		var unlimited []*Permit
		for index := 0; f.loop.Now() < 2*warmUp; index++ {
			var p *Permit
			hasCaller := true
			p = f.EnqueueWork(Work{Flow: "tenant", Cost: sessionCost}, PriorityLive, func() {
				f.loop.Schedule(workDuration, func() {
					if f.loop.Now() > warmUp {
						if completedCount++; hasCaller {
							receivedCount++
						}
					}
					f.controller.recent.addSample(1, minSampleCount)
					p.Cancel() // The limit stays constant.
				})
			})
			if index%100 != 0 {
				f.loop.Schedule(timeouts[index%len(timeouts)], func() {
					hasCaller = false
					if p.RecordCallerTimeout(f.loop.Now()); p.IsQueued() {
						p.Cancel()
					}
				})
			} else if f.loop.Now() < 2*warmUp-10*time.Second {
				unlimited = append(unlimited, p)
			}
			f.loop.Advance(arrivalInterval)
		}
		if completedCount < 3000 || receivedCount < completedCount*95/100 {
			t.Errorf("timeouts %v: %d of %d results reached their callers, expected 95%% of at least 3000", timeouts,
				receivedCount, completedCount)
		}
		for _, p := range unlimited {
			if p.IsQueued() || p.startTime-p.arrivalTime > 8*time.Second {
				t.Fatalf("timeouts %v: the request of %v without a timeout did not start within 8s", timeouts, p.arrivalTime)
			}
		}
	}
}

func TestSuspendedPermitYieldsItsTurnAndKeepsItsPosition(t *testing.T) {
	f := newFixture()
	running := f.enqueueWork("tenant", sessionCost, PriorityLive, InitialLimit)
	var queued []*Permit
	for range 4 {
		f.loop.Advance(time.Millisecond)
		queued = append(queued, f.enqueueWork("tenant", sessionCost, PriorityLive, 1)...)
	}
	queued[0].Suspend()
	queued[2].Suspend()
	queued[2].Resume()
	for step, expectedIndex := range []int{1, 2, 0, 3} {
		if step == 2 {
			queued[0].Resume()
		}
		running[step].Cancel()
		f.loop.Advance(0)
		requireRunningCount(t, queued, step+1)
		requireRunningCount(t, queued[expectedIndex:expectedIndex+1], 1)
	}
}
