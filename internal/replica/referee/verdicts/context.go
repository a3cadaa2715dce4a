package verdicts

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	CheckCommand(command *state.Command) error
	FindHeader(session *state.Session, dealer protocol.Index) (*protocol.Header, error)
	FindSession(id protocol.SessionID) (*state.Session, error)
	GetDescriptor(session *state.Session) (*protocol.Descriptor, error)
	GetRegistry() *state.Registry
	IsSessionObsolete(id protocol.SessionID) (bool, error)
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
