package possession

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	FindNextVault(start protocol.Digest) (found *state.Vault, err error)
	GetGenesis() *protocol.Genesis
	GetKeyRecord(index uint64) (*protocol.KeyRecord, error)
	GetRegistry() *state.Registry
	GetSession(openIndex uint64) (*state.Session, error)
	GetSize() uint64
	GetVault(hash protocol.Digest) (*state.Vault, error)
	ScanCurrentKeys(startIndex, endIndex uint64, rowLimit int, visit func(*state.CurrentKey) bool) (uint64, error)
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
