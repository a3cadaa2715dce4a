// Package refusal is the referee's answer to a request that it does not carry out. The same value passes from a
// state machine through the relay to the API server.
package refusal

import (
	"errors"
	"fmt"
	"time"
)

// Reason selects the status code. Its values are those of the API's Reason.
type Reason uint8

// The reasons, which api/keyforge/v1 documents.
const (
	InvalidArgument  Reason = 1
	Unauthenticated  Reason = 2
	PermissionDenied Reason = 3
	NotFound         Reason = 4
	CurveConflict    Reason = 5
	Rejected         Reason = 6
	NoQuorum         Reason = 7
	Overloaded       Reason = 8
	Queued           Reason = 9
	TooFewOperators  Reason = 10
	InProgress       Reason = 12
	DiskFull         Reason = 13
	LedgerBehind     Reason = 14
	CreatesSuspended Reason = 15
)

// Delays that refusals ask clients to wait.
const (
	MinRetryDelay         = 100 * time.Millisecond
	UnavailableRetryDelay = 500 * time.Millisecond
)

// ErrNotLeader means that the replica does not lead, or stopped leading during the call. The API server then
// forwards the request.
var ErrNotLeader = errors.New("this replica is not the leader")

// AfterQuorum wraps the refusal of a read barrier that has reached a quorum of replicas.
type AfterQuorum struct{ Refusal error }

func (a AfterQuorum) Error() string { return a.Refusal.Error() }

func (a AfterQuorum) Unwrap() error { return a.Refusal }

// ErrRecoveryPending refuses reads while the referee does not serve yet.
var ErrRecoveryPending = error(New(NoQuorum,
	"the referee was restored, and its recovery is not complete"))

// Error is an error that the caller receives verbatim.
type Error struct {
	Reason Reason
	// Message names the cause and the next step. It must not contain another tenant's vault ID.
	Message string
	// RetryAfter is the minimum delay before a retry.
	RetryAfter time.Duration
}

func (e *Error) Error() string { return e.Message }

// New returns a refusal with a formatted message.
func New(reason Reason, format string, arguments ...any) *Error {
	return NewWithDelay(reason, 0, format, arguments...)
}

// NewWithDelay is New with a minimum delay before a retry.
func NewWithDelay(reason Reason, retryAfter time.Duration, format string, arguments ...any) *Error {
	return &Error{Reason: reason, Message: fmt.Sprintf(format, arguments...), RetryAfter: retryAfter}
}

// NewMissingVault refuses a request for a vault that tenant lacks. tenant may be empty if its name is unknown.
func NewMissingVault(tenant, vaultID string) *Error {
	owner := "this certificate's tenant"
	if tenant != "" {
		owner = "tenant " + tenant
	}
	return New(NotFound, "vault %q has no key under %s; another tenant's vault needs that tenant's profile, also for an "+
		"administrator", vaultID, owner)
}
