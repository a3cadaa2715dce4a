// Package apiserver serves the Keyforge API on a referee replica. It authenticates callers, validates
// requests, isolates tenants, reads the ledger and forwards to the leader. Everything that involves
// consensus or open sessions is behind Backend.
package apiserver

import (
	"context"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Backend is the referee replica. Its methods are called concurrently, and return when ctx ends. They
// wait inside RunBlocking.
type Backend interface {
	// GetView returns the local ledger, which may be behind.
	GetView() *ledger.View
	// GetLeader returns the leader's index in Genesis.Referees, if the replica knows a leader.
	GetLeader() (index int, known bool)
	// WatchLeader returns a context that ends when the result of GetLeader next changes.
	WatchLeader() context.Context
	// CheckHealth returns nil once the replica has confirmed that it follows a quorum.
	CheckHealth(ctx context.Context) error
	// WaitForReadBarrier returns once the local ledger holds every record that was committed before the call.
	WaitForReadBarrier(ctx context.Context) error
	// CheckReadLease fails if a disaster recovery may have replaced the local ledger. It never blocks.
	CheckReadLease() error
	// WaitForVerdict returns once the local ledger holds a verdict with a ledger index above afterIndex.
	WaitForVerdict(ctx context.Context, afterIndex uint64) error
	// GetStatus never fails and never blocks.
	GetStatus() *status.Replica
	// WriteBackup writes a backup file of the local ledger.
	WriteBackup(ctx context.Context, output io.Writer) error
	// RecordRowError notes that a request has failed with ledger.ErrRow.
	RecordRowError()
	// ReportArchive notes that the following archive of the caller with key has synced the first size entries.
	ReportArchive(key signature.PublicKey, size uint64)
	// TransferLeadership starts a handover to the replica at an index in the genesis, or to the fastest one if target
	// is -1, and returns that index.
	TransferLeadership(target int) (int, error)
	// RecoverReplica applies an administrator's recovery. A recovery that the replica refuses is a refusal.Error.
	// authorization is verified.
	RecoverReplica(authorization *record.SignedAction) error
	// ValidateRecovery returns the error of RecoverReplica, and changes nothing. It also fails if the replica
	// serves, or leads a shorter ledger than the recovery names.
	ValidateRecovery(authorization *record.SignedAction) error

	CertificationBackend
	LeaderBackend
}

// LeaderBackend holds the methods that return refusal.ErrNotLeader on other replicas. CreateKey and ReshareKey
// do so only if they cannot relay the request to the leader.
type LeaderBackend interface {
	SpendingBackend
	// CreateKey returns nil once the local ledger holds a key for the vault, on any curve. It opens
	// sessions as needed and joins one that is already open. Sessions continue after ctx ends.
	CreateKey(ctx context.Context, tenantKey signature.PublicKey, vault log.Owner, keyType protocol.KeyType,
		lowPriority bool) error
	// ReshareKey returns nil once the local ledger holds a generation of the vault's key above generation.
	ReshareKey(ctx context.Context, tenantKey signature.PublicKey, vault log.Owner, generation uint32) error
	// RedrawKey returns nil once the committee that the request draws holds the key.
	RedrawKey(ctx context.Context, request *record.RequestRedraw) error
	// CheckKey challenges the committee of the vault's current generation. clientNonce enters the challenge.
	CheckKey(ctx context.Context, vault log.Owner, clientNonce []byte) (machine.CheckResult, error)
	// SubmitAdminAction commits an administrator action and returns its ledger index. If the
	// ledger rejects it, the error is a refusal.Error with the reason Rejected.
	SubmitAdminAction(ctx context.Context, action record.Body) (uint64, error)
	// CheckSelectionConditions refuses the selection of the latest protocol version until the cluster is ready for it.
	CheckSelectionConditions(isForced bool) error
	// DescribeVault returns the vault's queued request or open session, with the reason why it waits, or
	// nil if there is none. The server reads closed sessions from the ledger.
	DescribeVault(vault log.Owner) (*status.Request, error)
	// DescribeSession is like DescribeVault, for the open session with this ID.
	DescribeSession(id protocol.SessionID) (*status.Request, error)
}
