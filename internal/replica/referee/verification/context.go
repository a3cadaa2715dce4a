package verification

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	GetAuthority() *protocol.Authority
	GetSession(openIndex uint64) (*state.Session, error)
	GetSize() uint64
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
