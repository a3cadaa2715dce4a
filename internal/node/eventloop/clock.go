package eventloop

import (
	"context"
	"time"
)

// ConvertLoopTime returns a time of the event loop in the form that a rate.Limiter takes.
func ConvertLoopTime(now time.Duration) time.Time { return time.Unix(0, int64(now)) }

// SleepUnlessDone waits for delay and reports true, or reports false as soon as ctx is done.
// It uses the real clock and blocks, so it must be called from outside a loop.
func SleepUnlessDone(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return true
	case <-ctx.Done():
		return false
	}
}
