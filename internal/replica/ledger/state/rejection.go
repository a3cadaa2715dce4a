package state

import (
	"errors"
	"fmt"
)

// ErrUnchanged is wrapped, besides ErrRow, by an error of Apply that has changed neither the ledger nor the batch.
var ErrUnchanged = errors.New("the record was not applied")

// The causes of a Rejection, for errors.Is.
var (
	// ErrInvalid means that the command is malformed, or that a signature or proof in it is invalid.
	ErrInvalid = errors.New("invalid command")
	// ErrAlreadyApplied means that the ledger already has the command's effect, so a retry has succeeded.
	ErrAlreadyApplied = errors.New("already applied")
	// ErrStale means that the command was built from state that has changed since.
	ErrStale = errors.New("stale command")
	// ErrUnknownTarget means that the operator, epoch, tenant, node or session does not exist.
	ErrUnknownTarget = errors.New("unknown target")
	// ErrDuplicate means that a name or key is already registered.
	ErrDuplicate = errors.New("duplicate name or key")
	// ErrRequestIDUsed means that a spending request is valid, except that its tenant has used its request ID.
	ErrRequestIDUsed = errors.New("duplicate request ID")
	// ErrOperatorRemoved means that the operator is ejected or retired.
	ErrOperatorRemoved = errors.New("operator removed")
	// ErrEpochInUse means that an epoch cannot be retired, or that too many are not retired.
	ErrEpochInUse = errors.New("epoch in use")
	// ErrNoCommittee means that the pool cannot fill a committee.
	ErrNoCommittee = errors.New("no committee")
	// ErrCurveConflict means that the vault has a key or an open session with another curve or scheme.
	ErrCurveConflict = errors.New("curve conflict")
	// ErrAlreadyIssued means that the vault already has the generation.
	ErrAlreadyIssued = errors.New("already issued")
	// ErrSessionOpen means that the command requires a session to be closed first.
	ErrSessionOpen = errors.New("session open")
	// ErrSessionClosed means that an earlier Issue or Abort has won.
	ErrSessionClosed = errors.New("session closed")
	// ErrDealerEjected means that a qualified dealer was ejected before the Issue. The session stays open.
	ErrDealerEjected = errors.New("qualified dealer ejected")
	// ErrLossNotAccepted means that a lossy recovery suspends the tenant.
	ErrLossNotAccepted = errors.New("the tenant is suspended")
	// ErrHeaderConflict means that the ledger has a different header of the dealer. See View.FindHeader.
	ErrHeaderConflict = errors.New("conflicting header")
)

// Rejection says why the transition function refused a command. A rejected command changes nothing,
// and every replica rejects it alike.
type Rejection struct {
	// Cause is one of this package's Err variables.
	Cause  error
	Detail string
}

func (r *Rejection) Error() string { return r.Cause.Error() + ": " + r.Detail }

// Unwrap returns the cause.
func (r *Rejection) Unwrap() error { return r.Cause }

func newRejection(cause error, format string, arguments ...any) error {
	return &Rejection{Cause: cause, Detail: fmt.Sprintf(format, arguments...)}
}
