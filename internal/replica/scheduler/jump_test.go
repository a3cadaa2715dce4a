package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// stallBesideSlowDisks returns the workloads with and without the slow disks.
func (m *model) stallBesideSlowDisks() (slow, fast workload) {
	_, fast = m.runVerySlowDisks()
	slow = fast
	slow.extraDelay, slow.delayPerRequest = 3100*time.Millisecond, 800*time.Microsecond
	stalled := slow
	stalled.isStalled = true
	m.runWorkload(stalled, 2*time.Second)
	return slow, fast
}

// A probe replaces the base of the jump, sooner after a stall.
func TestEndOfSlowDisksAfterAProbeLeavesNoLongQueue(t *testing.T) {
	runSeeds(t, "seed", func(t *testing.T, m *model) {
		slow, w := m.stallBesideSlowDisks()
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

func TestProbeAfterAStallDoesNotTakeSlowDisksForAQueue(t *testing.T) {
	runSeeds(t, "seed", func(t *testing.T, m *model) {
		slow, _ := m.stallBesideSlowDisks()
		r := m.runWorkload(slow, 30*time.Second)
		requireResult(t, r, 0.5, r.durations["large"], 8*time.Second)
	})
}

func TestKnownIssueNewLeaderKeepsTheLimitOfSlowDisks(t *testing.T) {
	predecessor, m := newModel(0), newModel(0)
	slow, fast := predecessor.stallBesideSlowDisks()
	m.controller.setLimit(float64(predecessor.GetLimit()))
	if r := m.runWorkload(slow, 15*time.Second); r.maxRunningCount < MaxLimit/2 {
		t.Fatalf("%d sessions ran beside the slow disks, expected at least %d", r.maxRunningCount, MaxLimit/2)
	}
	m.runWorkload(fast, 5*time.Second)
	knownissue.Bug{Name: "probe-forgets-slow-disks"}.ExpectFailure(t, func() error {
		if p99 := findP99(m.runWorkload(fast, 5*time.Second).durations["large"]); p99 > time.Second {
			return fmt.Errorf("the p99 is %v from 5s after the fault, expected at most 1s", p99)
		}
		return nil
	})
}
