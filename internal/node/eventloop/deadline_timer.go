package eventloop

import "time"

const (
	// A timer that fires later than maxTimerLateness shows that its own process was not running.
	maxTimerLateness  = 10 * time.Millisecond
	maxTimerExtension = 200 * time.Millisecond
)

// DeadlineTimer is a restartable timer. If it fires late, it waits once more, so that a paused or
// starved process reads the messages that arrived in time before it treats their senders as silent.
type DeadlineTimer struct {
	timer Timer
}

// RestartTimer replaces the pending callback.
func (t *DeadlineTimer) RestartTimer(loop Loop, delay time.Duration, callback func()) {
	t.StopTimer()
	deadline := loop.Now() + delay
	t.timer = loop.Schedule(delay, func() {
		if lateness := loop.Now() - deadline; lateness > maxTimerLateness {
			t.timer = loop.Schedule(min(lateness, maxTimerExtension), callback)
			return
		}
		callback()
	})
}

// StopTimer cancels the pending callback, if any.
func (t *DeadlineTimer) StopTimer() { StopTimer(t.timer) }
