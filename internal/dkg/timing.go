package dkg

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/eventloop"
)

// delayEstimator tracks a delay's mean and deviation, like TCP's retransmission timer (RFC 6298).
type delayEstimator struct {
	mean, deviation time.Duration
}

func (e *delayEstimator) addSample(sample time.Duration) {
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 16
	e.mean += (sample - e.mean) / 16
}

// getUpperBound returns a delay that few samples exceed.
func (e *delayEstimator) getUpperBound() time.Duration { return e.mean + 4*e.deviation }

// convertLoopTime returns a time of the event loop in the form that a rate.Limiter takes.
func convertLoopTime(now time.Duration) time.Time { return time.Unix(0, int64(now)) }

func clampDuration(value, floor, ceiling time.Duration) time.Duration {
	return min(max(value, floor), ceiling)
}

const (
	// A timer that fires later than maxTimerLateness shows that its own process was not running.
	maxTimerLateness   = 10 * time.Millisecond
	maxTimerPostponing = 200 * time.Millisecond
)

// deadlineTimer is a restartable timer. If it fires late, it waits once more, so that a paused or
// starved process reads the messages that arrived in time before it treats their senders as silent.
type deadlineTimer struct {
	timer eventloop.Timer
}

func (t *deadlineTimer) restartTimer(loop eventloop.Loop, delay time.Duration, callback func()) {
	t.stopTimer()
	deadline := loop.Now() + delay
	t.timer = loop.Schedule(delay, func() {
		if lateness := loop.Now() - deadline; lateness > maxTimerLateness {
			t.timer = loop.Schedule(min(lateness, maxTimerPostponing), callback)
			return
		}
		callback()
	})
}

func (t *deadlineTimer) stopTimer() { eventloop.StopTimer(t.timer) }
