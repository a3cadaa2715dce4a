package record

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// MaxAddressSize limits a host:port address, in bytes.
const MaxAddressSize = 262

// Action is a change that needs a quorum of administrators: a pointer to one of the types in actionKinds.
// An admission is not an Action, because protocol.Admission carries its own signatures; see Admit.
type Action interface {
	wire.Value
	// Describe says in the past tense what the administrators did.
	Describe() string
}

// SignedAction is the record of an administrator action. The ledger applies each digest at most once,
// so resubmitting it is safe and replaying it has no effect.
type SignedAction struct {
	// Nonce is random. It distinguishes repetitions of one action.
	Nonce [16]byte
	// Expiry is the latest record time at which the action applies.
	Expiry Timestamp
	Action Action
	// Binding is nil unless BindToAuthority was called for an action other than SetProtocolVersion.
	Binding *AuthorityBinding
	// Approvals are signatures of ComputeDigest, in ascending signer order.
	Approvals []protocol.Approval
}

// Transcode implements wire.Value.
func (s *SignedAction) Transcode(c *wire.Codec) {
	c.Fixed(s.Nonce[:])
	wire.Uint(c, &s.Expiry)
	s.transcodeAction(c)
	wire.List(c, &s.Approvals, protocol.MaxAdministratorCount)
}

// ComputeDigest returns what administrators sign.
func (s *SignedAction) ComputeDigest(clusterID protocol.ClusterID) protocol.Digest {
	unsigned := SignedAction{Nonce: s.Nonce, Expiry: s.Expiry, Action: s.Action, Binding: s.Binding}
	return protocol.ComputeDigest("action", clusterID[:], wire.Encode(&unsigned))
}

// Retire removes an operator without a verdict. The operator is no longer drawn, and stays in
// StatusRetiring until its keys are reshared.
type Retire struct {
	// Operator is the operator's name.
	Operator string
	// Immediate skips StatusRetiring and the check that a committee remains. It is for a stolen or lost key file.
	Immediate bool
}

// Transcode implements wire.Value.
func (r *Retire) Transcode(c *wire.Codec) {
	c.String(&r.Operator, protocol.MaxNameSize)
	c.Bool(&r.Immediate)
}

// Describe implements Action.
func (r *Retire) Describe() string {
	return (&RetireOperators{[]string{r.Operator}, r.Immediate}).Describe()
}

// AddTenant gives an identity key access to the vaults of a tenant name. Adding a revoked name with
// a new key rotates the tenant's key.
type AddTenant struct {
	protocol.Party
}

// Describe implements Action.
func (a *AddTenant) Describe() string {
	return fmt.Sprintf("added tenant %s with key %s", a.Name, a.Key)
}

// RevokeTenant permanently invalidates a tenant's current key. Its vaults remain.
type RevokeTenant struct {
	Name string
}

// Transcode implements wire.Value.
func (r *RevokeTenant) Transcode(c *wire.Codec) { c.String(&r.Name, protocol.MaxNameSize) }

// Describe implements Action.
func (r *RevokeTenant) Describe() string { return "revoked tenant " + r.Name }

// SetAddress moves a referee replica or a coordinator.
type SetAddress struct {
	// Node is the name in the genesis.
	Node string
	// Address is the host:port of the node link.
	Address string
	// APIAddress is the host:port of a replica's API. It is empty for a coordinator.
	APIAddress string
}

// Transcode implements wire.Value.
func (s *SetAddress) Transcode(c *wire.Codec) {
	c.String(&s.Node, protocol.MaxNameSize)
	c.String(&s.Address, MaxAddressSize)
	c.String(&s.APIAddress, MaxAddressSize)
}

// Describe implements Action.
func (s *SetAddress) Describe() string {
	if s.APIAddress != "" {
		return fmt.Sprintf("moved node %s to %q, and its API to %q", s.Node, s.Address, s.APIAddress)
	}
	return fmt.Sprintf("moved node %s to %q", s.Node, s.Address)
}

// SetProtocolVersion selects the protocol version of the sessions that open after it.
type SetProtocolVersion struct {
	Version protocol.Version
}

// Transcode implements wire.Value.
func (s *SetProtocolVersion) Transcode(c *wire.Codec) { wire.Uint(c, &s.Version) }

// Describe implements Action.
func (s *SetProtocolVersion) Describe() string {
	return fmt.Sprintf("selected protocol version %d", s.Version)
}
