package closing

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	CheckCommand(command *state.Command) error
	FindVaultByPublicKey(publicKey []byte) (*state.Vault, error)
	GetAuthority() *protocol.Authority
	GetClosingSequence(vault *state.Vault) uint64
	GetRegistry() *state.Registry
	GetRules() *state.Rules
	GetSize() uint64
	GetStatementScope() protocol.ClusterID
	ListPendingClosings() (closings []*state.Closing, err error)
}

// Context holds the dependencies of this package's machines.
type Context struct {
	*machine.Scope
	machine.Reader[Ledger]
	SigningKey *signature.PrivateKey
	// EstimateMedianTime returns the replicas' median wall-clock time, unless too few have sent a sample.
	EstimateMedianTime func() (medianTime time.Time, isKnown bool)
}

// NewContext returns the dependencies for the lifetime of scope.
func NewContext(
	scope *machine.Scope, signingKey *signature.PrivateKey, estimateMedianTime func() (time.Time, bool),
) *Context {
	reader := machine.NewReader(scope, func(view *ledger.View) Ledger { return view })
	return &Context{scope, reader, signingKey, estimateMedianTime}
}
