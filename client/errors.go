package client

import (
	"errors"
	"fmt"
	"strings"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
)

// Classes of errors, for errors.Is.
var (
	// ErrInvalidArgument means that the request is malformed. Nothing was changed.
	ErrInvalidArgument = errors.New("invalid argument")
	// ErrAccessDenied means that the certificate is unknown or revoked, or lacks the required role.
	ErrAccessDenied = errors.New("access denied")
	// ErrNotFound means that the vault, verdict or session does not exist.
	ErrNotFound = errors.New("not found")
	// ErrConflict means that the request contradicts the ledger, for example the vault's curve.
	ErrConflict = errors.New("conflict with the ledger")
	// ErrUnavailable means that no replica with a quorum responded before the context ended.
	ErrUnavailable = errors.New("referee unreachable")
	// ErrOverloaded means that the referee did not admit the request before the context ended.
	ErrOverloaded = errors.New("referee overloaded")
	// ErrIncomplete means that the referee accepted the request, but the operators did not finish a
	// session before the context ended. The key may still be issued; repeating the request is safe.
	ErrIncomplete = errors.New("session incomplete")
	// ErrVerification means that a response failed a cryptographic check.
	ErrVerification = errors.New("verification failed")
	// ErrInactiveChain accompanies ErrVerification if a key pins another chain than the client's, which is pending or
	// lost. If the tenant has enrolled other keys, call EnrollCredentials with them, after ResetCheckpoint if necessary.
	ErrInactiveChain = errors.New("the client's chain is not active in the ledger")
	// ErrLedgerDiverged means that the ledger does not extend the pinned checkpoint.
	ErrLedgerDiverged = errors.New("the ledger does not extend the pinned checkpoint")
	// ErrTenantSuspended means that the tenant has yet to accept a disaster recovery with AcceptLoss. It says nothing
	// about the vault.
	ErrTenantSuspended = errors.New("the tenant is suspended")
	// ErrCreatesSuspended is another name of ErrTenantSuspended.
	ErrCreatesSuspended = ErrTenantSuspended
)

var classByReason = map[keyforgev1.Reason]error{
	keyforgev1.Reason_REASON_INVALID_ARGUMENT:  ErrInvalidArgument,
	keyforgev1.Reason_REASON_UNAUTHENTICATED:   ErrAccessDenied,
	keyforgev1.Reason_REASON_PERMISSION_DENIED: ErrAccessDenied,
	keyforgev1.Reason_REASON_NOT_FOUND:         ErrNotFound,
	keyforgev1.Reason_REASON_CURVE_CONFLICT:    ErrConflict,
	keyforgev1.Reason_REASON_REJECTED:          ErrConflict,
	keyforgev1.Reason_REASON_NO_QUORUM:         ErrUnavailable,
	keyforgev1.Reason_REASON_OVERLOADED:        ErrOverloaded,
	keyforgev1.Reason_REASON_QUEUED:            ErrOverloaded,
	keyforgev1.Reason_REASON_DISK_FULL:         ErrOverloaded,
	keyforgev1.Reason_REASON_TOO_FEW_OPERATORS: ErrIncomplete,
	keyforgev1.Reason_REASON_IN_PROGRESS:       ErrIncomplete,
	keyforgev1.Reason_REASON_LEDGER_BEHIND:     ErrLedgerDiverged,
	keyforgev1.Reason_REASON_CREATES_SUSPENDED: ErrTenantSuspended,
}

// Error is a refusal by the referee. It wraps the class that corresponds to its Reason.
type Error struct {
	Reason  keyforgev1.Reason
	Message string
	// RetryAfter is the minimum delay that the referee asked for.
	RetryAfter time.Duration
}

func (e *Error) Error() string { return e.Message }

func (e *Error) Unwrap() error { return classByReason[e.Reason] }

func (e *Error) isRetryable() bool {
	return errors.Is(e, ErrUnavailable) || errors.Is(e, ErrOverloaded) || errors.Is(e, ErrIncomplete)
}

// parseRefusal returns the referee's refusal in err, or nil if err has another origin.
func parseRefusal(err error) *Error {
	refused := apilink.ParseRefusal(err)
	if refused == nil {
		return nil
	}
	return &Error{keyforgev1.Reason(refused.Reason), refused.Message, refused.RetryAfter}
}

// unwrapRefusal returns the referee's refusal in err, or err itself if it has another origin.
func unwrapRefusal(err error) error {
	if refusal := parseRefusal(err); refusal != nil {
		return refusal
	}
	return err
}

// classifyEndpointError is unwrapRefusal for a call without retries, whose lost response is ErrUnavailable.
func classifyEndpointError(err error) error {
	if err != nil && parseRefusal(err) == nil && apilink.IsConnectionError(err) {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return unwrapRefusal(err)
}

func newConflictError(format string, arguments ...any) error {
	return &Error{Reason: keyforgev1.Reason_REASON_REJECTED, Message: fmt.Sprintf(format, arguments...)}
}

func newArgumentError(cause error) error {
	return &Error{Reason: keyforgev1.Reason_REASON_INVALID_ARGUMENT, Message: cause.Error()}
}

func newVerificationError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrVerification, fmt.Errorf(format, arguments...))
}

// isUnknownFieldRefusal reports whether a replica of an earlier release has refused a request, without any effect.
// Clients are upgraded before the replicas.
func isUnknownFieldRefusal(err error) bool {
	refused := parseRefusal(err)
	return refused != nil && errors.Is(refused, ErrInvalidArgument) && strings.Contains(refused.Message, "unknown field")
}
