package ledger

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
)

// These aliases exist until every caller imports the subpackages.

//nolint:revive // The targets are documented.
type (
	ClosedSession      = state.ClosedSession
	Closing            = state.Closing
	Command            = state.Command
	Counters           = state.Counters
	Enrollment         = state.Enrollment
	Entry              = log.Entry
	EntryHasher        = log.EntryHasher
	Epoch              = state.Epoch
	EpochState         = state.EpochState
	Generation         = state.Generation
	Key                = query.Key
	LossyRecovery      = state.Recovery
	ObservationTally   = state.ObservationTally
	Observer           = state.Observer
	Operator           = state.Operator
	Owner              = log.Owner
	Page               = query.Page
	PrefixMatches      = query.PrefixMatches
	Prover             = log.Prover
	RedrawState        = state.RedrawState
	Registry           = state.Registry
	Rejection          = state.Rejection
	Result             = state.Result
	RetainedEntry      = state.RetainedEntry
	Role               = state.Role
	Segment            = log.Segment
	Session            = state.Session
	SessionState       = state.SessionState
	SpendingCredential = state.SpendingCredential
	Status             = state.Status
	TaprootIndex       = query.TaprootIndex
	Tenant             = state.Tenant
	Vault              = state.Vault
	VaultState         = state.VaultState
	Verdict            = state.Verdict
)

//nolint:revive // The targets are documented.
const (
	MaxDrawCount          = state.MaxDrawCount
	MaxEntrySize          = log.MaxEntrySize
	MaxLiveEpochCount     = state.MaxLiveEpochCount
	MaxObservationAge     = state.MaxObservationAge
	MaxRedrawAttemptCount = state.MaxRedrawAttemptCount
	MaxScanRowCount       = state.MaxScanRowCount
	MaxSegmentLength      = log.MaxSegmentLength
	RedrawCompleted       = state.RedrawCompleted
	RedrawFailed          = state.RedrawFailed
	RedrawNone            = state.RedrawNone
	RedrawRequested       = state.RedrawRequested
	RedrawRunning         = state.RedrawRunning
	RoleArchivist         = state.RoleArchivist
	RoleAuditor           = state.RoleAuditor
	SessionAborted        = state.SessionAborted
	SessionDisputed       = state.SessionDisputed
	SessionOpen           = state.SessionOpen
	SessionUnanimous      = state.SessionUnanimous
	StatusActive          = state.StatusActive
	StatusEjected         = state.StatusEjected
	StatusRetired         = state.StatusRetired
	StatusRetiring        = state.StatusRetiring
	VaultClosed           = state.VaultClosed
	VaultClosing          = state.VaultClosing
	VaultOpen             = state.VaultOpen
)

//nolint:revive // The targets are documented.
var (
	ErrAlreadyApplied   = state.ErrAlreadyApplied
	ErrAlreadyIssued    = state.ErrAlreadyIssued
	ErrCurveConflict    = state.ErrCurveConflict
	ErrDealerEjected    = state.ErrDealerEjected
	ErrDuplicate        = state.ErrDuplicate
	ErrEpochInUse       = state.ErrEpochInUse
	ErrHeaderConflict   = state.ErrHeaderConflict
	ErrInvalid          = state.ErrInvalid
	ErrLossNotAccepted  = state.ErrLossNotAccepted
	ErrNoCommittee      = state.ErrNoCommittee
	ErrOperatorRemoved  = state.ErrOperatorRemoved
	ErrRequestIDUsed    = state.ErrRequestIDUsed
	ErrSessionClosed    = state.ErrSessionClosed
	ErrSessionOpen      = state.ErrSessionOpen
	ErrStale            = state.ErrStale
	ErrUnchanged        = state.ErrUnchanged
	ErrUnknownTarget    = state.ErrUnknownTarget
	ErrVaultHash        = state.ErrVaultHash
	ExplainVerdict      = query.ExplainVerdict
	FindMember          = state.FindMember
	GetDomainLimit      = state.GetDomainLimit
	GetVersionSelection = state.GetVersionSelection
	IsIdempotentAction  = query.IsIdempotentAction
	NewCommand          = state.NewCommand
	NewEntryHasher      = log.NewEntryHasher
	ValidateAddress     = state.ValidateAddress
)
