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
)

var codeByReason = map[keyforgev1.Reason]connect.Code{
	keyforgev1.Reason_REASON_INVALID_ARGUMENT:  connect.CodeInvalidArgument,
	keyforgev1.Reason_REASON_UNAUTHENTICATED:   connect.CodeUnauthenticated,
	keyforgev1.Reason_REASON_PERMISSION_DENIED: connect.CodePermissionDenied,
	keyforgev1.Reason_REASON_NOT_FOUND:         connect.CodeNotFound,
	keyforgev1.Reason_REASON_CURVE_CONFLICT:    connect.CodeAlreadyExists,
	keyforgev1.Reason_REASON_REJECTED:          connect.CodeFailedPrecondition,
	keyforgev1.Reason_REASON_NO_QUORUM:         connect.CodeUnavailable,
	keyforgev1.Reason_REASON_OVERLOADED:        connect.CodeResourceExhausted,
	keyforgev1.Reason_REASON_QUEUED:            connect.CodeResourceExhausted,
	keyforgev1.Reason_REASON_TOO_FEW_OPERATORS: connect.CodeUnavailable,
	keyforgev1.Reason_REASON_IN_PROGRESS:       connect.CodeUnavailable,
	keyforgev1.Reason_REASON_DISK_FULL:         connect.CodeResourceExhausted,
	keyforgev1.Reason_REASON_LEDGER_BEHIND:     connect.CodeDataLoss,
}

func newRefusal(reason keyforgev1.Reason, format string, arguments ...any) *Refusal {
	return &Refusal{Reason: reason, Message: fmt.Sprintf(format, arguments...)}
}

func newArgumentRefusal(format string, arguments ...any) *Refusal {
	return newRefusal(keyforgev1.Reason_REASON_INVALID_ARGUMENT, format, arguments...)
}

// encodeError converts a handler's error to its form on the wire. Only a Refusal reveals its text.
func (s *server) encodeError(procedure string, err error) *connect.Error {
	refusal, isRefusal := errors.AsType[*Refusal](err)
	switch {
	case isRefusal:
		return encodeRefusal(refusal)
	case errors.Is(err, context.DeadlineExceeded):
		return connect.NewError(connect.CodeDeadlineExceeded, context.DeadlineExceeded)
	case errors.Is(err, context.Canceled):
		return connect.NewError(connect.CodeUnavailable, errors.New("the request was canceled, or the replica is stopping"))
	default:
		s.Logger.Error("API request failed", "procedure", procedure, "error", err)
		return connect.NewError(connect.CodeInternal, fmt.Errorf("internal error; see the log of %s", s.getReplicaName(s.ownIndex)))
	}
}

func encodeRefusal(refusal *Refusal) *connect.Error {
	code, found := codeByReason[refusal.Reason]
	if !found {
		code = connect.CodeUnknown
	}
	failure := connect.NewError(code, refusal)
	detail := &keyforgev1.ErrorDetail{Reason: refusal.Reason, RetryAfterMs: clampUint32(refusal.RetryAfter.Milliseconds())}
	if encoded, err := connect.NewErrorDetail(detail); err == nil { // Fails only for invalid UTF-8, and detail has no string.
		failure.AddDetail(encoded)
	}
	if refusal.RetryAfter > 0 {
		failure.Meta().Set("Retry-After", strconv.Itoa(int((refusal.RetryAfter+time.Second-1)/time.Second)))
	}
	return failure
}

func clampUint32[T int | int64](value T) uint32 {
	return uint32(min(max(int64(value), 0), math.MaxUint32))
}
