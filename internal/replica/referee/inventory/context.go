package inventory

import (
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	ComputePrefixCheckpoint(size uint64) (*record.Checkpoint, error)
	FindJoinIndex(operator *ledger.Operator) (uint64, error)
	FindSession(id protocol.SessionID) (*ledger.Session, error)
	FindVaultByPublicKey(publicKey []byte) (*ledger.Vault, error)
	GetAuthority() *protocol.Authority
	GetAuthorityAt(index uint64) *protocol.Authority
	GetBackupSize() (uint64, error)
	GetCounters() ledger.Counters
	GetDescriptor(session *ledger.Session) (*protocol.Descriptor, error)
	GetGenesis() *protocol.Genesis
	GetLatestRecovery() ledger.LossyRecovery
	GetRecord(index uint64) (*record.Record, error)
	GetRegistry() *ledger.Registry
	GetRetentionEndIndex() uint64
	GetSize() uint64
	HasActionBefore(signed *record.SignedAction, size uint64) (bool, error)
	HasRecoveryBetween(startIndex, endIndex uint64) (isFound bool, err error)
	HasRetentionGap() (hasGap bool, err error)
	HasRetentionGapAt(backupSize uint64) (hasGap bool, err error)
	HasVersion4Rules() bool
	HasVersion5Rules() bool
	ListOpenSessions() (sessions []*ledger.Session, err error)
	ScanRetainedEntries(startIndex uint64, visit func(*ledger.RetainedEntry) bool) error
}

// Context holds the dependencies of this package's machines.
type Context struct {
	*machine.Scope
	machine.Reader[Ledger]
	Authority *protocol.AuthorityTracker
	VRFKeys   *identity.VRFKeyring
}

// NewContext returns the dependencies for the lifetime of scope.
func NewContext(
	scope *machine.Scope, authority *protocol.AuthorityTracker, vrfKeys *identity.VRFKeyring,
) *Context {
	reader := machine.NewReader(scope, func(view *ledger.View) Ledger { return view })
	return &Context{scope, reader, authority, vrfKeys}
}
