// Package dispatch is a replica's side of its workers. It gives them the sessions that the leader assigns, adds the
// offset to the keys that they have verified, signs those, and sends the leader each result.
package dispatch

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	GetAuthority() *protocol.Authority
	GetRegistry() *state.Registry
	GetSize() uint64
	ListOpenSessions() (sessions []*state.Session, err error)
}

// Context holds the dependencies of this package's machines.
type Context struct {
	*machine.Scope
	machine.Reader[Ledger]
	SigningKey *signature.PrivateKey
	GetVRFKey  func(openIndex uint64) *signature.PrivateKey
	// signedRecords outlives the scope.
	signedRecords *SignedRecords
}

// NewContext returns the dependencies for the lifetime of scope.
func NewContext(
	scope *machine.Scope, signingKey *signature.PrivateKey, getVRFKey func(openIndex uint64) *signature.PrivateKey,
	signedRecords *SignedRecords,
) *Context {
	reader := machine.NewReader(scope, func(view *ledger.View) Ledger { return view })
	return &Context{scope, reader, signingKey, getVRFKey, signedRecords}
}

// getOwnKey returns the replica's node ID, which is also that of its embedded worker.
func (c *Context) getOwnKey() signature.PublicKey { return c.Genesis.Referees[c.ReplicaIndex].Key }

func (c *Context) sendToLeader(m message.Message) {
	if leader, isKnown := c.GetLeader(); isKnown {
		c.Send(c.Genesis.Referees[leader].Key, m)
	}
}
