package relay

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	GetSize() uint64
	GetVault(hash protocol.Digest) (*state.Vault, error)
}

// Context holds the dependencies of this package's machines.
type Context struct {
	*machine.Scope
	machine.Reader[Ledger]
	GetVRFKey        func(openIndex uint64) *signature.PrivateKey
	ComputeVaultHash func(log.Owner) protocol.Digest
}

// NewContext returns the dependencies for the lifetime of scope.
func NewContext(
	scope *machine.Scope, getVRFKey func(openIndex uint64) *signature.PrivateKey,
	computeVaultHash func(log.Owner) protocol.Digest,
) *Context {
	reader := machine.NewReader(scope, func(view *ledger.View) Ledger { return view })
	return &Context{scope, reader, getVRFKey, computeVaultHash}
}
