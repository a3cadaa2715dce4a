package archiver

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
)

// A device may lock after three wrong PINs, so only the first repetition of a failed command is prompt.
const (
	firstCommandDelay = time.Minute
	minCommandDelay   = time.Hour
	maxCommandDelay   = 24 * time.Hour
)

// isCommandFailure reports whether the command of the certificate's key has failed, other than by a timeout.
func isCommandFailure(err error) bool {
	return errors.Is(err, identity.ErrCertificateCommand) && !errors.Is(err, context.DeadlineExceeded)
}

// commandBackoff delays the requests that would repeat a failed command. It is safe for concurrent use.
type commandBackoff struct {
	logger    *slog.Logger
	mutex     sync.Mutex
	delay     time.Duration
	retryTime time.Time
}

// addFailure starts the next delay, or the first one if nothing has failed for minCommandDelay after the last.
func (b *commandBackoff) addFailure(err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch elapsed := time.Since(b.retryTime); {
	case elapsed < 0:
		return
	case elapsed > minCommandDelay:
		b.delay = firstCommandDelay
	default:
		b.delay = eventloop.ComputeBackoff(b.delay, minCommandDelay, maxCommandDelay)
	}
	b.retryTime = time.Now().Add(b.delay)
	b.logger.Error("the key's command has failed; retrying after the delay, or at once after a restart", "delay", b.delay,
		"error", err)
}

// resetDelay follows a successful command, which has shown that the PIN is correct.
func (b *commandBackoff) resetDelay() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.retryTime = time.Time{}
}

func (b *commandBackoff) getRemainingDelay() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return max(time.Until(b.retryTime), 0)
}

// waitForRetry reports false if ctx has ended. b may be nil.
func (b *commandBackoff) waitForRetry(ctx context.Context) bool {
	if b != nil && b.getRemainingDelay() > 0 {
		eventloop.SleepUnlessDone(ctx, b.getRemainingDelay())
	}
	return ctx.Err() == nil
}
