package apilink

import (
	"errors"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// ParseRefusal returns the detail and message of a replica's refusal. The detail is nil if err has another origin.
func ParseRefusal(err error) (*keyforgev1.ErrorDetail, string) {
	failure, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return nil, ""
	}
	for _, encoded := range failure.Details() {
		value, _ := encoded.Value() // A detail of an unknown type is skipped.
		if detail, ok := value.(*keyforgev1.ErrorDetail); ok {
			return detail, failure.Message()
		}
	}
	return nil, ""
}

// IsConnectionError reports whether err, which is not a refusal, may not occur on another connection.
func IsConnectionError(err error) bool {
	code := connect.CodeOf(err)
	if !connect.IsWireError(err) {
		return code != connect.CodeResourceExhausted // The response exceeded MaxResponseSize.
	}
	return code == connect.CodeUnavailable || code == connect.CodeCanceled || code == connect.CodeDeadlineExceeded
}
