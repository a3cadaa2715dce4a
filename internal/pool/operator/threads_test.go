package operator

import (
	"runtime"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

func TestOverlappingThreadLimitsRestoreTheOriginal(t *testing.T) {
	original := runtime.GOMAXPROCS(0)
	restoreLower, restoreHigher := raiseThreadLimit(original+1), raiseThreadLimit(original+2)
	restoreOriginal := raiseThreadLimit(1)
	for step, test := range []struct {
		restore  func()
		expected int
	}{{restoreLower, original + 2}, {restoreHigher, original}, {restoreOriginal, original}} {
		if test.restore(); runtime.GOMAXPROCS(0) != test.expected {
			t.Errorf("GOMAXPROCS is %d after step %d, expected %d", runtime.GOMAXPROCS(0), step, test.expected)
		}
	}
}

func TestECDSAThreadsRequireRecentRunsAndIdleCores(t *testing.T) {
	var loop eventloop.Virtual
	load, additionCount := 0, 0
	tuner := &ecdsaThreadTuner{loop: &loop, measureLoad: func() int { return load }, addThreads: func() func() {
		additionCount++
		return func() { additionCount-- }
	}}
	for _, step := range []struct {
		name          string
		hasRun        bool
		load          int
		duration      time.Duration
		expectedCount int
	}{
		{"the first run", true, 0, 0, 1},
		{"a second run", true, 0, threadReviewInterval, 1},
		{"a busy machine", false, maxOtherProcessLoad, threadReviewInterval, 0},
		{"a run on a busy machine", true, maxOtherProcessLoad, 0, 0},
		{"an idle machine", false, maxOtherProcessLoad - 1, threadReviewInterval, 1},
		{"no further run", false, 0, ecdsaThreadDuration, 0},
		{"a later run", true, 0, 0, 1},
		{"the last run", false, 0, ecdsaThreadDuration, 0},
	} {
		if load = step.load; step.hasRun {
			tuner.recordRun()
		}
		if loop.Advance(step.duration); additionCount != step.expectedCount {
			t.Fatalf("after %s, threads are added %d times, expected %d", step.name, additionCount, step.expectedCount)
		}
	}
	if loop.Step(loop.Now() + time.Hour) {
		t.Error("a timer is still running")
	}
}
