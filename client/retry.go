package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
)

const (
	minRetryDelay = 20 * time.Millisecond
	// maxRetryDelay limits the client's own backoff. The referee may ask for a longer delay.
	maxRetryDelay = 250 * time.Millisecond
	// minOutageDuration exceeds the time before a deadline in which replicas have too little of it to reach a quorum.
	minOutageDuration = time.Second

	upgradeAdvice = "`keyforge status` shows its protocol version, and docs/upgrading.md the upgrade"
)

// ErrClosed is returned by requests of a Client after Close.
var ErrClosed = errors.New("the client is closed")

type serviceClient = keyforgev1.KeyforgeServiceClient

// retryState records the failures of one request.
type retryState struct {
	// cause is the most informative explanation so far.
	cause error
	// refusal is the latest temporary one of a replica with a quorum, or nil.
	refusal *Error
	// failoverCount is the number of failovers since refusal, and firstFailoverTime the time of the first.
	failoverCount     int
	firstFailoverTime time.Time
	// hasTriedEveryLink is set once failoverCount has reached the number of links.
	hasTriedEveryLink bool
	// wrongServers holds the indices of the links whose consecutive failures were apilink.ErrWrongServer.
	wrongServers []int32
	// invalidCount counts the responses that failed verification, and divergedCount the refusals of the pin.
	invalidCount, divergedCount int
	internalErrorCount          int
	backoff                     time.Duration
}

// invokeWithRetry is repeatAttempts for a call to the preferred replica.
func invokeWithRetry[Response any](
	ctx context.Context, replicas *replicaSet, call func(serviceClient) (Response, error),
) (Response, error) {
	return repeatAttempts(ctx, replicas, func() (Response, int32, error) {
		return callReplica(replicas, choosePreferred, call)
	})
}

// repeatAttempts calls attempt until it succeeds, fails permanently or ctx ends. Every method of the API is idempotent.
func repeatAttempts[Response any](
	ctx context.Context, replicas *replicaSet, attempt func() (response Response, replicaIndex int32, err error),
) (Response, error) {
	var state retryState
	for {
		response, index, err := attempt()
		if err == nil {
			return response, nil
		}
		delay, err := state.handleFailure(ctx, replicas, index, err)
		if err != nil {
			return response, err
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		case <-replicas.closing:
			return response, ErrClosed
		}
		if err := getContextError(ctx); err != nil {
			return response, state.explainTimeout(err)
		}
	}
}

// getContextError is context.Cause, but does not wait for the timer of a deadline that has passed.
func getContextError(ctx context.Context) error {
	if deadline, ok := ctx.Deadline(); ok && ctx.Err() == nil && !time.Now().Before(deadline) {
		return context.DeadlineExceeded
	}
	return context.Cause(ctx)
}

// handleFailure returns the delay before the next attempt, or the final error.
func (s *retryState) handleFailure(
	ctx context.Context, replicas *replicaSet, index int32, err error,
) (time.Duration, error) {
	refusal := parseRefusal(err)
	switch {
	case replicas.closed.Load():
		return 0, ErrClosed
	case errors.Is(err, ErrVerification) || refusal != nil && errors.Is(refusal, ErrLedgerDiverged):
		// One replica can cause either, so the request fails only after an attempt for each link.
		count := &s.invalidCount
		s.cause = err
		if refusal != nil {
			s.cause, count = refusal, &s.divergedCount
		}
		replicas.links[index].distrustFor(verificationPenalty)
		*count++
		if *count == len(replicas.links) {
			return 0, s.cause
		}
	case errors.Is(err, ErrLedgerDiverged) || errors.Is(err, errLocalFile):
		return 0, err
	case errors.Is(err, identity.ErrCertificateCommand):
		return 0, unwrapConnectError(err)
	case refusal != nil && !refusal.isRetryable():
		return 0, refusal
	case refusal != nil && !errors.Is(refusal, ErrUnavailable):
		s.cause, s.refusal, s.failoverCount, s.hasTriedEveryLink, s.wrongServers = refusal, refusal, 0, false, nil
		return s.computeDelay(refusal.RetryAfter), nil
	case refusal != nil:
		s.cause, s.wrongServers = fmt.Errorf("%w: %w", ErrUnavailable, refusal), nil
	case getContextError(ctx) != nil:
		if replicas.certificates.IsSigning() {
			s.cause = fmt.Errorf("%w: its command has not exited", identity.ErrCertificateCommand)
		}
		return 0, s.explainTimeout(getContextError(ctx))
	case isInternalError(err) || connect.CodeOf(err) == connect.CodeUnimplemented:
		if s.cause = err; !isInternalError(err) {
			s.cause = fmt.Errorf("the referee runs an earlier release, which lacks this call (%w); %s", unwrapConnectError(err),
				upgradeAdvice)
		}
		if s.internalErrorCount++; s.internalErrorCount == len(replicas.links) {
			return 0, s.cause
		}
	case !apilink.IsConnectionError(err):
		return 0, err
	default:
		if err := s.recordConnectionError(replicas, index, err); err != nil {
			return 0, err
		}
	}
	replicas.failOver(index)
	if s.failoverCount++; s.failoverCount == 1 {
		s.firstFailoverTime = time.Now()
	}
	if s.hasTriedEveryLink = s.failoverCount >= len(replicas.links); !s.hasTriedEveryLink {
		return 0, nil
	}
	return s.computeDelay(0), nil
}

// isInternalError reports whether a replica failed for a cause of its own, which the others may not share.
func isInternalError(err error) bool {
	return connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeInternal
}

// unwrapConnectError removes the code that connect puts before the text of a local error.
func unwrapConnectError(err error) error {
	if failure, ok := errors.AsType[*connect.Error](err); ok && failure.Unwrap() != nil {
		return failure.Unwrap()
	}
	return err
}

func (s *retryState) recordConnectionError(replicas *replicaSet, index int32, err error) error {
	err = unwrapConnectError(err)
	address := replicas.links[index].GetAddress()
	if !errors.Is(err, apilink.ErrWrongServer) {
		s.wrongServers = nil
	} else if !slices.Contains(s.wrongServers, index) {
		s.wrongServers = append(s.wrongServers, index)
	}
	if len(s.wrongServers) == len(replicas.links) {
		return newVerificationError("%s: %w", address, err)
	}
	// A running replica's account of the missing quorum, or an invalid response, says more than a refused connection.
	refusal, ok := errors.AsType[*Error](s.cause)
	if s.invalidCount+s.divergedCount == 0 && (!ok || !errors.Is(refusal, ErrUnavailable)) {
		s.cause = fmt.Errorf("%w: none of the %d endpoints responded; last error: %s: %w", ErrUnavailable,
			replicas.endpointCount, address, err)
	}
	return nil
}

// computeDelay returns at least retryAfter, with exponential backoff and jitter.
func (s *retryState) computeDelay(retryAfter time.Duration) time.Duration {
	s.backoff = eventloop.ComputeBackoff(s.backoff, minRetryDelay, maxRetryDelay)
	delay := max(retryAfter, s.backoff)
	return delay + rand.N(delay/2) //nolint:gosec // Jitter needs no secure randomness.
}

// explainTimeout reports an outage after a refusal only once every link has failed, for minOutageDuration. A failure of
// one replica, or of an attempt just before the deadline, is not why the request has waited.
func (s *retryState) explainTimeout(contextError error) error {
	isOutage := s.hasTriedEveryLink && time.Since(s.firstFailoverTime) >= minOutageDuration
	switch {
	case s.refusal != nil && errors.Is(s.cause, ErrUnavailable) && !isOutage:
		return fmt.Errorf("%w (%w)", s.refusal, contextError)
	case s.cause != nil:
		return fmt.Errorf("%w (%w)", s.cause, contextError)
	case errors.Is(contextError, context.DeadlineExceeded):
		return fmt.Errorf("%w: no response (%w)", ErrUnavailable, contextError)
	default:
		return contextError
	}
}
