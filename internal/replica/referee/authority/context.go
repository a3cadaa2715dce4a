package authority

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	GetAuthority() *protocol.Authority
	GetRegistry() *state.Registry
}

// Context holds the dependencies of this package's machines.
type Context struct {
	*machine.Scope
	machine.Reader[Ledger]
	PublicKey signature.PublicKey
	Authority *protocol.AuthorityTracker
	VRFKeys   *identity.VRFKeyring
}

// NewContext returns the dependencies for the lifetime of scope.
func NewContext(
	scope *machine.Scope, publicKey signature.PublicKey, authority *protocol.AuthorityTracker,
	vrfKeys *identity.VRFKeyring,
) *Context {
	reader := machine.NewReader(scope, func(view *ledger.View) Ledger { return view })
	return &Context{scope, reader, publicKey, authority, vrfKeys}
}
