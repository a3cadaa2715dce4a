package admission

import (
	"testing"
	"time"
)

func TestIdleDetectorTellsDistanceFromQueueing(t *testing.T) {
	const ms = time.Millisecond
	for name, load := range map[string]struct {
		interval, commitDelay, workTime time.Duration
		requestCount                    int
		isIdle                          bool
	}{
		"peak demand":          {900 * ms, 3 * ms, 40 * ms, 2, true},
		"one slow session":     {900 * ms, 3 * ms, 600 * ms, 1, true},
		"long round trips":     {40 * ms, 80 * ms, 500 * ms, 25, true},
		"few saturated cores":  {40 * ms, 3 * ms, 500 * ms, 25, false},
		"high rate":            {7 * ms, 3 * ms, 40 * ms, 6, false},
		"many active requests": {40 * ms, 3 * ms, 40 * ms, 50, false},
	} {
		detector, now := NewIdleDetector(), time.Duration(0)
		for range 100 {
			now += load.interval
			detector.RecordOpening(load.commitDelay, now)
			detector.RecordWork(&Permit{start: now - load.workTime}, now)
		}
		if isIdle := detector.IsIdle(load.requestCount, now); isIdle != load.isIdle {
			t.Errorf("%s: IsIdle is %t", name, isIdle)
		}
	}
}
