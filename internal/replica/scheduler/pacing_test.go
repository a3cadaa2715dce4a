package scheduler

import (
	"testing"
	"time"
)

// See journal/bugs/pacing-outlasts-an-outage.md.
func TestPacingEndsSoonAfterTheWorkIsPunctualAgain(t *testing.T) {
	f := newFixture()
	const outageLateness = 21
	f.controller.base.lateness, f.controller.recent.completed.first = outageLateness, outageLateness
	for range 400 { // Each is the only permit of its flow, which starts in spite of the pacing.
		permits := f.enqueueWork("tenant", sessionCost, PriorityLive, 1)
		requireRunningCount(t, permits, 1)
		permits[0].Cancel()
	}
	permits := f.enqueueWork("tenant", sessionCost, PriorityLive, InitialLimit)
	requireRunningCount(t, permits, 1)
	f.controller.recent.completed.first = 0.7
	f.advanceTicks(400 * time.Millisecond) // One interval is 250 ms.
	requireRunningCount(t, permits, InitialLimit)
}
