package outcomes

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	ComputePrefixCheckpoint(size uint64) (*record.Checkpoint, error)
	FindVaultByPublicKey(publicKey []byte) (*state.Vault, error)
	GetEntry(index uint64) ([]byte, error)
	GetLatestLoss() state.Recovery
	GetOutcome(openIndex uint64) (*protocol.Outcome, error)
	GetRegistry() *state.Registry
	GetSize() uint64
	IsPruned(index uint64) (bool, error)
	ReadWindowHashes(start, end uint64) (frontier, leaves record.Proof, err error)
	ListOperatorClosedSessions(operator protocol.OperatorID, startIndex uint64, limit int) (page query.Page, err error)
}

// Context holds the dependencies of this package's machines.
type Context struct {
	*machine.Scope
	machine.Reader[Ledger]
}

// NewContext returns the dependencies for the lifetime of scope.
func NewContext(scope *machine.Scope) *Context {
	reader := machine.NewReader(scope, func(view *ledger.View) Ledger { return view })
	return &Context{scope, reader}
}
