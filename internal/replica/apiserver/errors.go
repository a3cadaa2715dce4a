package apiserver

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

var codeByReason = map[refusal.Reason]connect.Code{
	refusal.InvalidArgument:  connect.CodeInvalidArgument,
	refusal.Unauthenticated:  connect.CodeUnauthenticated,
	refusal.PermissionDenied: connect.CodePermissionDenied,
	refusal.NotFound:         connect.CodeNotFound,
	refusal.CurveConflict:    connect.CodeAlreadyExists,
	refusal.Rejected:         connect.CodeFailedPrecondition,
	refusal.NoQuorum:         connect.CodeUnavailable,
	refusal.Overloaded:       connect.CodeResourceExhausted,
	refusal.Queued:           connect.CodeResourceExhausted,
	refusal.TooFewOperators:  connect.CodeUnavailable,
	refusal.InProgress:       connect.CodeUnavailable,
	refusal.DiskFull:         connect.CodeResourceExhausted,
	refusal.LedgerBehind:     connect.CodeDataLoss,
	refusal.CreatesSuspended: connect.CodeFailedPrecondition,
}

// encodeError converts a handler's error to its form on the wire. Only a refusal.Error reveals its text.
func (s *server) encodeError(procedure string, err error) *connect.Error {
	refused, isRefusal := errors.AsType[*refusal.Error](err)
	switch {
	case isRefusal:
		return encodeRefusal(refused)
	case errors.Is(err, context.DeadlineExceeded):
		return connect.NewError(connect.CodeDeadlineExceeded, context.DeadlineExceeded)
	case errors.Is(err, context.Canceled):
		return encodeRefusal(refusal.New(refusal.NoQuorum, "the request was canceled, or the replica is stopping"))
	default:
		if errors.Is(err, ledger.ErrRow) {
			s.Backend.RecordRowError()
		}
		s.Logger.Error("API request failed", "procedure", procedure, "error", err)
		return connect.NewError(connect.CodeInternal, fmt.Errorf("internal error; see the log of %s",
			s.getReplicaName(s.ownIndex)))
	}
}

func isRejection(err error) bool {
	refused, isRefusal := errors.AsType[*refusal.Error](err)
	return isRefusal && refused.Reason == refusal.Rejected
}

func encodeRefusal(refused *refusal.Error) *connect.Error {
	code, found := codeByReason[refused.Reason]
	if !found {
		code = connect.CodeUnknown
	}
	failure := connect.NewError(code, refused)
	detail := &keyforgev1.ErrorDetail{Reason: keyforgev1.Reason(refused.Reason),
		RetryAfterMs: clampUint32(refused.RetryAfter.Milliseconds())}
	// Fails only for invalid UTF-8, and detail has no string.
	if encoded, err := connect.NewErrorDetail(detail); err == nil {
		failure.AddDetail(encoded)
	}
	if refused.RetryAfter > 0 {
		failure.Meta().Set("Retry-After", strconv.Itoa(int((refused.RetryAfter+time.Second-1)/time.Second)))
	}
	return failure
}

func clampUint32[T int | int64](value T) uint32 {
	return uint32(min(max(int64(value), 0), math.MaxUint32))
}
