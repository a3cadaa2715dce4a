package certification

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	AttachCheckpoint(checkpoint *validity.CertifiedCheckpoint) *ledger.CertifiedLog
	ComputePrefixCheckpoint(size uint64) (*record.Checkpoint, error)
	GetAuthority() *protocol.Authority
	GetRecord(index uint64) (*record.Record, error)
	GetRegistry() *state.Registry
	GetSize() uint64
	ListActionIndices() (indices []uint64, err error)
}

// Context holds the dependencies of this package's machines.
type Context struct {
	*machine.Scope
	machine.Reader[Ledger]
	SigningKey   *signature.PrivateKey
	VaultHashKey protocol.Secret
}

// NewContext returns the dependencies for the lifetime of scope.
func NewContext(scope *machine.Scope, signingKey *signature.PrivateKey, vaultHashKey protocol.Secret) *Context {
	reader := machine.NewReader(scope, func(view *ledger.View) Ledger { return view })
	return &Context{scope, reader, signingKey, vaultHashKey}
}
