package erasure

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	GetBackupSize() (uint64, error)
	GetRecord(index uint64) (*record.Record, error)
	GetRegistry() *ledger.Registry
	GetRetentionEndIndex() uint64
	GetSize() uint64
	ListEpochStates(operators ...*ledger.Operator) ([]ledger.EpochState, error)
}

// Context holds the dependencies of this package's machines.
type Context struct {
	*machine.Scope
	machine.Reader[Ledger]
	// CheckRetention returns an error until a quorum of operators has synced the retained records before endIndex.
	CheckRetention func(endIndex uint64) error
}

// NewContext returns the dependencies for the lifetime of scope.
func NewContext(scope *machine.Scope, checkRetention func(endIndex uint64) error) *Context {
	reader := machine.NewReader(scope, func(view *ledger.View) Ledger { return view })
	return &Context{scope, reader, checkRetention}
}
