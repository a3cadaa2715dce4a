package objectstore

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// An attempt ends once it has transferred no byte for its idle timeout. That doubles each time, because an upload
	// shows no progress while it drains from the buffers of a relay.
	minIdleTimeout = 20 * time.Second
	maxIdleTimeout = 20 * time.Minute
)

var errIdleTimeout = errors.New("the request has made no progress")

// repeatRequest calls send until it succeeds or fails permanently.
func (b *Bucket) repeatRequest(ctx context.Context, verb, name string, send func(context.Context) error) error {
	var waitStart time.Time // The last progress of the first attempt.
	timeout, idleTimeout := b.options.RetryTimeout, minIdleTimeout
	remainingTime := timeout
	for delay := minRetryDelay; ; delay = eventloop.ComputeBackoff(delay, minRetryDelay, maxRetryDelay) {
		if timeout > 0 {
			idleTimeout = min(idleTimeout, remainingTime)
		}
		progressTime, err := sendWithIdleTimeout(ctx, idleTimeout, send)
		if err == nil {
			return nil
		} else if errors.Is(err, errIdleTimeout) {
			idleTimeout = min(2*idleTimeout, maxIdleTimeout)
		}
		isTemporary, err := classifyError(err)
		err = fmt.Errorf("%s %s%s/%s%s at %s: %w", verb, scheme, b.bucket, b.prefix, name, b.endpoint.Host, err)
		if !isTemporary || ctx.Err() != nil {
			return err
		}
		if waitStart.IsZero() {
			waitStart = progressTime
			b.options.Logger.Warn("a request to the object storage has failed; retrying", "error", err)
		}
		if remainingTime = timeout - time.Since(waitStart) - delay; timeout > 0 && remainingTime <= 0 {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		if !eventloop.SleepUnlessDone(ctx, delay) {
			return errors.Join(err, ctx.Err())
		}
	}
}

// sendWithIdleTimeout returns the time at which send started or last transferred a byte.
func sendWithIdleTimeout(
	ctx context.Context, idleTimeout time.Duration, send func(context.Context) error,
) (progressTime time.Time, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(idleTimeout, func() { cancel(errIdleTimeout) })
	defer timer.Stop()
	var latestTime atomic.Pointer[time.Time]
	latestTime.Store(new(time.Now()))
	err := send(context.WithValue(ctx, progressKey{}, func() {
		latestTime.Store(new(time.Now()))
		timer.Reset(idleTimeout)
	}))
	if err != nil && errors.Is(context.Cause(ctx), errIdleTimeout) {
		err = fmt.Errorf("%w for %s", errIdleTimeout, idleTimeout.Round(time.Millisecond))
	}
	return *latestTime.Load(), err
}

// classifyError reports whether a repetition may succeed, and maps a failed precondition to fs.ErrExist.
func classifyError(err error) (isTemporary bool, _ error) {
	response, isResponse := errors.AsType[minio.ErrorResponse](err)
	_, isForeignHost := errors.AsType[*foreignHostError](err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	switch {
	case !isResponse:
		return !isForeignHost && !isUntrusted && !errors.Is(err, errObjectTooLarge) && !errors.Is(err, errUnsorted) &&
			err != fs.ErrNotExist && //nolint:errorlint // A system call's ENOENT is no answer.
			!errors.Is(err, http.ErrSchemeMismatch), err
	case response.StatusCode == http.StatusPreconditionFailed:
		return false, fs.ErrExist
	}
	isTemporary = isGatewayError(response) || response.StatusCode >= http.StatusInternalServerError &&
		response.StatusCode != http.StatusNotImplemented || response.StatusCode == http.StatusTooManyRequests ||
		response.StatusCode == http.StatusRequestTimeout ||
		slices.Contains([]string{minio.NoSuchKey, "RequestTimeout", "ConditionalRequestConflict"}, response.Code)
	return isTemporary, fmt.Errorf("status %d, %s: %w", response.StatusCode, response.Code, err)
}

// isGatewayError reports status 404 without S3's document, for which the library invents a code. A gateway without a
// backend sends it.
func isGatewayError(response minio.ErrorResponse) bool {
	return response.StatusCode == http.StatusNotFound && response.XMLName.Local == ""
}
