package witness

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	ComputePrefixCheckpoint(size uint64) (*record.Checkpoint, error)
	CountAdmissionsFrom(startIndex uint64) (int, error)
	FindEncodedRecoveryData(issueIndex uint64) ([]byte, error)
	GetAuthority() *protocol.Authority
	GetBackupSize() (uint64, error)
	GetLatestLoss() state.Recovery
	GetLatestRecovery() state.Recovery
	GetProtocolVersion() protocol.Version
	GetRegistry() *state.Registry
	GetSize() uint64
	GetTerm() uint64
	GetWitnessBaseSize() uint64
	GetWitnessSetAt(index uint64) (set *state.WitnessSet, endIndex uint64)
	ListOriginalWitnessSets(index uint64) []*state.WitnessSet
	ProvePrefixConsistency(size, oldSize uint64) (record.Proof, error)
	ReadSegment(start uint64, maxBytes int) (*log.Segment, error)
	SelectFullWitnessSet() []protocol.OperatorID
}

// Context holds the dependencies of this package's machines.
type Context struct {
	*machine.Scope
	machine.Reader[Ledger]
	SigningKey  *signature.PrivateKey
	SegmentKeys *segment.Keys
	// Store holds the witnessed prefix. No state transfer may replace it.
	Store kv.Store
}

// NewContext returns the dependencies for the lifetime of scope.
func NewContext(
	scope *machine.Scope, signingKey *signature.PrivateKey, secret protocol.Secret, store kv.Store,
) *Context {
	reader := machine.NewReader(scope, func(view *ledger.View) Ledger { return view })
	return &Context{scope, reader, signingKey, segment.DeriveKeys(secret), store}
}
