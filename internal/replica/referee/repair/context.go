package repair

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/plan"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	plan.Ledger
	GetCounters() state.Counters
	GetDeparture(operator protocol.OperatorID) (state.Departure, error)
	GetKeyRecord(issueIndex uint64) (*protocol.KeyRecord, error)
	GetRecord(index uint64) (*record.Record, error)
	GetSession(openIndex uint64) (*state.Session, error)
	GetVault(hash protocol.Digest) (*state.Vault, error)
	ListDueRetirements() ([]*record.CompleteRetirement, error)
	PrecedesPoolRotation(id record.EpochID) (bool, error)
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
