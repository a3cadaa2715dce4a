package apilink

import (
	"errors"
	"time"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// ParseRefusal returns the refusal of a replica or of clientCodec, or nil if err has another origin.
func ParseRefusal(err error) *refusal.Error {
	failure, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return nil
	}
	if refused, isLocal := errors.AsType[*refusal.Error](failure); isLocal && failure.Code() == connect.CodeInternal {
		return refused
	}
	for _, encoded := range failure.Details() {
		value, _ := encoded.Value() // A detail of an unknown type is skipped.
		if detail, ok := value.(*keyforgev1.ErrorDetail); ok {
			retryAfter := time.Duration(detail.GetRetryAfterMs()) * time.Millisecond
			return &refusal.Error{Reason: refusal.Reason(detail.GetReason()), Message: failure.Message(), RetryAfter: retryAfter}
		}
	}
	return nil
}

// IsConnectionError reports whether err, which is not a refusal, may not occur on another connection.
func IsConnectionError(err error) bool {
	code := connect.CodeOf(err)
	if !connect.IsWireError(err) {
		// The code means that the response exceeded MaxResponseSize.
		return code != connect.CodeResourceExhausted && !errors.Is(err, identity.ErrCertificateCommand)
	}
	return code == connect.CodeUnavailable || code == connect.CodeCanceled || code == connect.CodeDeadlineExceeded
}
