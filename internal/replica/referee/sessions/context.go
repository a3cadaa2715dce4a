package sessions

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
	CheckCommands(commands []*state.Command) []error
	FindSession(id protocol.SessionID) (*state.Session, error)
	GetAuthority() *protocol.Authority
	GetAuthorityAt(index uint64) *protocol.Authority
	GetBackupSize() (uint64, error)
	GetDescriptor(session *state.Session) (*protocol.Descriptor, error)
	GetEnrollment(tenant string) (*state.Enrollment, error)
	GetLatestRecovery() state.Recovery
	GetRegistry() *state.Registry
	GetSession(openIndex uint64) (*state.Session, error)
	GetSize() uint64
	GetVault(hash protocol.Digest) (*state.Vault, error)
	ListCredentials(committee []record.EpochID) (credentials []protocol.Credential, err error)
	ListExchangeProofs(descriptor *protocol.Descriptor) (proofs protocol.ExchangeProofs, err error)
	ListOpenSessions() (sessions []*state.Session, err error)
	PlanRepair(vault *state.Vault, current []record.EpochID) ([]record.EpochID, error)
}

// Context holds the dependencies of this package's machines.
type Context struct {
	*machine.Scope
	machine.Reader[Ledger]
	SigningKey *signature.PrivateKey
	GetVRFKey  func(openIndex uint64) *signature.PrivateKey
}

// NewContext returns the dependencies for the lifetime of scope.
func NewContext(
	scope *machine.Scope, signingKey *signature.PrivateKey, getVRFKey func(openIndex uint64) *signature.PrivateKey,
) *Context {
	reader := machine.NewReader(scope, func(view *ledger.View) Ledger { return view })
	return &Context{scope, reader, signingKey, getVRFKey}
}
