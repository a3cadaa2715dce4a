package heap

import (
	"runtime"
	"testing"
	"time"
)

func TestRateIsReportedAfterCollectionsThatEndAnInterval(t *testing.T) {
	rates, earlyRates := make(chan float64, 1), make(chan float64, 1)
	sendTo := func(rates chan float64) func(float64) {
		return func(rate float64) {
			select {
			case rates <- rate:
			default:
			}
		}
	}
	WatchAllocationRate(time.Nanosecond, sendTo(rates))
	WatchAllocationRate(time.Hour, sendTo(earlyRates))
	for range 3 {
		for len(rates) == 0 {
			runtime.GC()
		}
		if rate := <-rates; !(rate >= 0) {
			t.Errorf("the rate is %v", rate)
		}
	}
	if len(earlyRates) > 0 {
		t.Error("a rate was reported before the end of its interval")
	}
}
