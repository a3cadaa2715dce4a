// Package dealingaudit shows each member of a closed session the dealings that are in no key and that it has not
// checked, so that an invalid share convicts its dealer even then. See journal/withheld-dealings.md.
package dealingaudit

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	FindHeader(session *state.Session, dealer protocol.Index) (*protocol.Header, error)
	FindSession(id protocol.SessionID) (*state.Session, error)
	GetDescriptor(session *state.Session) (*protocol.Descriptor, error)
	GetRegistry() *state.Registry
	GetSize() uint64
	ListExchangeProofs(descriptor *protocol.Descriptor) (protocol.ExchangeProofs, error)
	ReadClosingRecord(session *state.Session) (*protocol.Outcome, error)
}

// Context holds the dependencies of this package's machine.
type Context struct {
	*machine.Scope
	machine.Reader[Ledger]
	// Store holds the dealings that members have yet to check. No state transfer may replace it.
	Store kv.Store
}

// NewContext returns the dependencies for the lifetime of scope.
func NewContext(scope *machine.Scope, store kv.Store) *Context {
	reader := machine.NewReader(scope, func(view *ledger.View) Ledger { return view })
	return &Context{scope, reader, store}
}
