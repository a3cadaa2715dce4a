package signingservice

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	CheckCommand(command *state.Command) error
	FindApprovalUse(request *record.SpendingRequest) (usedIndex uint64, isUnused bool, err error)
	FindExportRequest(publicKey []byte) (uint64, error)
	FindRepeatedRequest(command *state.Command) (uint64, error)
	FindVaultByPublicKey(publicKey []byte) (*state.Vault, error)
	GetAuthority() *protocol.Authority
	GetEnrollment(tenant string) (*state.Enrollment, error)
	GetGenesis() *protocol.Genesis
	GetKey(generation state.Generation) (key *query.Key, err error)
	GetRegistry() *state.Registry
	GetStatementScope() protocol.ClusterID
	ListEnrollments() (enrollments []*state.Enrollment, err error)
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
