package liveness

import "testing"

func TestPermanentSuspicionIsActiveForAFifthOfTheTime(t *testing.T) {
	var suspicion Suspicion
	for _, step := range []struct {
		isSuspected              bool
		tickCount, expectedCount int
	}{{true, 60, 60}, {true, 1000, 200}, {false, 1000, 0}, {true, 60, 60}} {
		activeCount := 0
		for range step.tickCount {
			if suspicion.Tick(step.isSuspected); suspicion.IsActive() {
				activeCount++
			}
		}
		if activeCount != step.expectedCount {
			t.Fatalf("step %+v has %d active ticks", step, activeCount)
		}
	}
}
