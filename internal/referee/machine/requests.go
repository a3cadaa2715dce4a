package machine

import (
	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/referee/admission"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// A request is an event with a callback. The machine that serves it calls that at most once, through Context.Defer.

// KeyRequest is the demand for one generation of one vault's key. Its address identifies it.
type KeyRequest struct {
	// TenantKey is the caller's key, or zero for the referee's own reshares.
	TenantKey  signature.PublicKey
	Owner      ledger.Owner
	VaultHash  protocol.Digest
	Generation uint32
	// Curve applies only to generation 0.
	Curve    group.ID
	Priority admission.Priority
	// FirstDrawProof, if set, is the draw proof of the generation's attempt 0, from a follower.
	FirstDrawProof *signature.VRFProof
	// Done receives nil once the local ledger holds the generation, or refusal.ErrNotLeader, or a *refusal.Error.
	Done func(error)
}

// KeyRequested submits a request on the leader.
type KeyRequested struct{ *KeyRequest }

// RelayRequested submits a request on any other replica.
type RelayRequested struct{ *KeyRequest }

// KeyCanceled withdraws a request's callback. An open session continues.
type KeyCanceled struct{ *KeyRequest }

// RequestAdmitted reports that the leader has taken on a request that joins no earlier one.
type RequestAdmitted struct{ Priority admission.Priority }

// CheckRequested asks the reachable members of a generation to prove possession against a fresh challenge.
type CheckRequested struct {
	// Requester has a limit on running checks. It is a tenant's name, or starts with a slash.
	Requester  string
	Generation ledger.Generation
	// Operators, unless nil, restricts the challenged members.
	Operators []protocol.OperatorID
	// Done is nil for a background check, in which silence counts against a member.
	Done func(CheckResult, error)
}

// CheckResult is the result of a possession check of one generation.
type CheckResult struct {
	Generation uint32
	// Proved lists the members with a valid proof, and Failed those that responded without one.
	Proved, Failed protocol.IndexSet
}

// VerificationRequested offers a unanimous certificate to the followers.
type VerificationRequested struct {
	Session     *protocol.Session
	Certificate *protocol.Certificate
	// Done receives a follower's key record, or nil if the leader must verify the certificate itself.
	Done func(*protocol.KeyRecord)
}

// VerdictRequested submits evidence that the leader has found and judged itself.
type VerdictRequested struct {
	Evidence *protocol.Evidence
	Culprit  signature.PublicKey
	// Done runs once the culprit is ejected or the ledger has rejected the evidence.
	Done func()
}
