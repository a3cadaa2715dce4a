package pool

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	CheckCommand(command *state.Command) error
	FindHeader(session *state.Session, dealer protocol.Index) (*protocol.Header, error)
	FindSession(id protocol.SessionID) (*state.Session, error)
	GetAuthority() *protocol.Authority
	IsSessionObsolete(id protocol.SessionID) (bool, error)
	GetDescriptor(session *state.Session) (*protocol.Descriptor, error)
	GetProtocolVersion() protocol.Version
	GetRegistry() *state.Registry
	GetSession(openIndex uint64) (*state.Session, error)
	GetSize() uint64
	HasEpochKey(canonicalKeys ...[]byte) (bool, error)
	ListOpenSessions() (sessions []*state.Session, err error)
	TallyObservations(observations []record.Observation) state.ObservationTally
}

// Context holds the dependencies of this package's machines.
type Context struct {
	*machine.Scope
	machine.Reader[Ledger]
	SigningKey *signature.PrivateKey
}

// NewContext returns the dependencies for the lifetime of scope.
func NewContext(scope *machine.Scope, signingKey *signature.PrivateKey) *Context {
	reader := machine.NewReader(scope, func(view *ledger.View) Ledger { return view })
	return &Context{scope, reader, signingKey}
}
