package scheduler

import (
	"testing"
	"time"
)

// A probe replaces the base of the jump, sooner after a stall.
func TestEndOfSlowDisksAfterAProbeLeavesNoLongQueue(t *testing.T) {
	runSeeds(t, "seed", func(t *testing.T, m *model) {
		_, w := m.runVerySlowDisks()
		slow := w
		slow.extraDelay, slow.delayPerRequest = 3100*time.Millisecond, 800*time.Microsecond
		stalled := slow
		stalled.isStalled = true
		m.runWorkload(stalled, 2*time.Second)
		for c := &m.controller; c.base.isJump || c.getProbeFactor() < 1 || m.total.weight < MaxLimit/2; {
			if m.runWorkload(slow, time.Second); m.loop.Now() > 5*time.Minute {
				t.Fatalf("%d sessions run, expected %d after a probe", m.total.weight, MaxLimit/2)
			}
		}
		m.runWorkload(w, 5*time.Second)
		r := m.runWorkload(w, 5*time.Second)
		requireResult(t, r, 0.7, r.durations["large"], time.Second)
	})
}
