package padrelay

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	GetRegistry() *state.Registry
	GetSize() uint64
}

// Context holds the dependencies of this package's machine.
type Context struct {
	*machine.Scope
	machine.Reader[Ledger]
}

// NewContext returns the dependencies for the lifetime of scope.
func NewContext(scope *machine.Scope) *Context {
	return &Context{scope, machine.NewReader(scope, func(view *ledger.View) Ledger { return view })}
}
