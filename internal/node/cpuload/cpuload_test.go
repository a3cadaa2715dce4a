package cpuload

import (
	"runtime"
	"testing"
	"time"
)

type fakeLoop struct{ now, busyTime time.Duration }

func (l *fakeLoop) Now() time.Duration         { return l.now }
func (l *fakeLoop) GetBusyTime() time.Duration { return l.busyTime }

func TestLoadIsThatOfTheScarcestResource(t *testing.T) {
	before := &reading{idleSeconds: 100, totalSeconds: 100}
	for expected, after := range map[int]reading{
		75: {idleSeconds: 102, totalSeconds: 108, processSeconds: 1},
		50: {idleSeconds: 107, totalSeconds: 108, processSeconds: 1},
		25: {idleSeconds: 108, totalSeconds: 108, loopTime: time.Second / 4},
		10: {loopTime: time.Second / 10},
	} {
		after.time = time.Second
		if actual := computePercent(before, &after, 2); actual != expected {
			t.Errorf("the load of %+v is %d%%, expected %d%%", after, actual, expected)
		}
	}
}

func TestLoadIsUnknownWithoutARecentReading(t *testing.T) {
	loop := new(fakeLoop)
	meter := NewMeter(loop)
	for _, step := range []struct {
		interval time.Duration
		expected int
	}{{0, Unknown}, {time.Second, 100}, {0, 100}, {time.Minute, Unknown}} {
		loop.now += step.interval
		loop.busyTime += step.interval
		if actual := meter.MeasureLoad(); actual != step.expected {
			t.Errorf("the load after %v is %d, expected %d", step.interval, actual, step.expected)
		}
	}
	if runtime.GOOS == "linux" && meter.previous.totalSeconds == 0 {
		t.Error("the meter has read no processor time")
	}
}

func BenchmarkReadProcessorTimes(b *testing.B) {
	for b.Loop() {
		new(reading).readProcessorTimes()
	}
}

func TestLoadIsOwnOnlyIfTheProcessGetsTheProcessors(t *testing.T) {
	for name, test := range map[string]struct {
		after    reading
		expected bool
	}{
		"all of two cores": {reading{totalSeconds: 2, processSeconds: 1.1, loopTime: time.Second / 2}, true},
		"event loop":       {reading{totalSeconds: 32, idleSeconds: 29, processSeconds: 2, loopTime: time.Second}, true},
		"other processes":  {reading{totalSeconds: 2, processSeconds: 0.4, loopTime: time.Second / 4}, false},
		"quota":            {reading{totalSeconds: 2, idleSeconds: 1.8, processSeconds: 0.2, loopTime: time.Second}, false},
	} {
		if actual := isOwnLoad(new(reading), &test.after); actual != test.expected {
			t.Errorf("isOwnLoad is %t for %q, expected %t", actual, name, test.expected)
		}
	}
}

func TestStealIsAPartOfAllProcessorTime(t *testing.T) {
	before, after := reading{totalSeconds: 10, stealSeconds: 1}, reading{totalSeconds: 12, stealSeconds: 1.5}
	if actual := computeStealPercent(&before, &after); actual != 25 {
		t.Errorf("the steal time is %d%%, expected 25%%", actual)
	}
}
