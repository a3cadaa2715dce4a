package cli

import (
	"context"
	"io"
	"iter"
	"time"
)

// progressTimer ends a context when a long operation makes no progress for a timeout.
type progressTimer struct {
	timer   *time.Timer
	timeout time.Duration
}

func withProgressTimeout(
	parent context.Context, timeout time.Duration,
) (context.Context, *progressTimer, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	return ctx, &progressTimer{timer, timeout}, func() {
		timer.Stop()
		cancel(nil)
	}
}

func (p *progressTimer) restartTimeout() { p.timer.Reset(p.timeout) }

// writeProgress calls write, which may block on a slow reader of the output, and restarts the timeout.
func (p *progressTimer) writeProgress(write func() error) error {
	p.timer.Stop()
	defer p.restartTimeout()
	return write()
}

// printSequence prints each element of a listing. The timeout applies to each element.
func printSequence[T any](
	ctx context.Context, timeout time.Duration, list func(context.Context) iter.Seq2[T, error], printElement func(T) error,
) error {
	ctx, progress, cancel := withProgressTimeout(ctx, timeout)
	defer cancel()
	for element, err := range list(ctx) {
		if err == nil {
			err = progress.writeProgress(func() error { return printElement(element) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// progressWriter restarts a progress timeout at each write.
type progressWriter struct {
	output   io.Writer
	progress *progressTimer
}

func (w progressWriter) Write(data []byte) (count int, err error) {
	err = w.progress.writeProgress(func() error {
		count, err = w.output.Write(data)
		return err
	})
	return count, err
}

// progressFile is a progressWriter that the client can truncate.
type progressFile struct {
	progressWriter
	truncatable
}

type truncatable interface {
	io.Seeker
	Truncate(size int64) error
}
