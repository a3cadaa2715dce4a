package machine

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// A request is an event with a callback. The machine that serves it calls that at most once, through Scope.Defer.

// KeyRequest is the demand for one generation of one vault's key. Its address identifies it.
type KeyRequest struct {
	// TenantKey is the caller's key, or zero for the referee's own reshares.
	TenantKey  signature.PublicKey
	Owner      log.Owner
	VaultHash  protocol.Digest
	Generation uint32
	// KeyType applies only to generation 0.
	KeyType  protocol.KeyType
	Priority scheduler.Priority
	// IsRepair is set if the referee reshares the key because it has lost holders or shares, and not for a rotation.
	IsRepair bool
	// IsBackground is that of scheduler.Work. It applies only while Priority does.
	IsBackground bool
	// FirstDrawProof, if set, is the draw proof of the generation's attempt 0, from a follower.
	FirstDrawProof *signature.VRFProof
	// Done receives nil once the local ledger holds the generation, or refusal.ErrNotLeader, or a *refusal.Error.
	Done func(error)
}

// KeyRequested submits a request on the leader.
type KeyRequested struct{ *KeyRequest }

// KeyCanceled withdraws a request's callback. An open session continues.
type KeyCanceled struct{ *KeyRequest }

// CheckRequested asks the reachable members of a generation to prove possession against a fresh challenge.
type CheckRequested struct {
	// Requester has a limit on running checks. It starts with a slash, unless it is the tenant of a TenantCheck.
	Requester  string
	Generation state.Generation
	// Operators, unless nil, restricts the challenged members.
	Operators []protocol.OperatorID
	// ClientNonce is that of a TenantCheck.
	ClientNonce []byte
	// Done is nil for a background check, in which silence counts against a member.
	Done func(CheckResult, error)
}

// TenantCheck is a client's demand for a possession check of a vault's current key. Its address identifies it.
type TenantCheck struct {
	Tenant    string
	VaultHash protocol.Digest
	// ClientNonce, which may be empty, enters the challenge.
	ClientNonce []byte
	Done        func(CheckResult, error)
}

// TenantCheckRequested queues a check on the leader.
type TenantCheckRequested struct{ *TenantCheck }

// TenantCheckCanceled withdraws a check that is still queued.
type TenantCheckCanceled struct{ *TenantCheck }

// CheckResult is the result of a possession check of one generation.
type CheckResult struct {
	Generation uint32
	// Proved lists the members with a valid proof, and Failed those that responded without one.
	Proved, Failed protocol.IndexSet
	// Proofs holds the proof of each member of Proved, and Salt the argument of message.DeriveCheckNonce.
	Proofs map[protocol.Index]*message.PossessionProof
	Salt   protocol.Digest
	// IsBacklogged is set if the check has timed out below the threshold while enough members to reach it were still
	// answering earlier checks.
	IsBacklogged bool
}

// VerdictRequested submits evidence that a runner or an audit has found.
type VerdictRequested struct {
	Evidence *protocol.Evidence
	Culprit  signature.PublicKey
	// Done runs once the culprit is ejected or the ledger has rejected the evidence.
	Done func()
}
