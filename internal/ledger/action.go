package ledger

import (
	"fmt"
	"net"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

// MaxAddressSize limits a host:port address, in bytes.
const MaxAddressSize = 262

// Action is a change that needs a quorum of administrators: a pointer to one of the types in actionVariants.
// An admission is not an Action, because protocol.Admission carries its own signatures; see Admit.
type Action interface {
	wire.Value
	// Describe says in the past tense what the administrators did.
	Describe() string
	prepareAction(view *View) (mutation, error)
}

// actionVariants lists the action kinds. A kind's number is its index plus 1.
var actionVariants = []variant[Action]{
	newVariant[Action, Retire](),
	newVariant[Action, AddTenant](),
	newVariant[Action, RevokeTenant](),
	newVariant[Action, SetAddress](),
	newVariant[Action, SetProtocolVersion](),
}

// SignedAction is the record of an administrator action. The ledger applies each digest at most once,
// so resubmitting it is safe and replaying it has no effect.
type SignedAction struct {
	// Nonce is random. It distinguishes repetitions of one action.
	Nonce [16]byte
	// Expiry is the latest record time at which the action applies.
	Expiry Timestamp
	Action Action
	// Approvals are signatures of ComputeDigest, in ascending signer order.
	Approvals []protocol.Approval
}

// Transcode implements wire.Value.
func (s *SignedAction) Transcode(c *wire.Codec) {
	c.Fixed(s.Nonce[:])
	wire.Uint(c, &s.Expiry)
	transcodeVariant(c, actionVariants, &s.Action)
	wire.List(c, &s.Approvals, protocol.MaxAdministratorCount)
}

// ComputeDigest returns what administrators sign.
func (s *SignedAction) ComputeDigest(clusterID protocol.ClusterID) protocol.Digest {
	unsigned := SignedAction{Nonce: s.Nonce, Expiry: s.Expiry, Action: s.Action}
	return protocol.ComputeDigest("action", clusterID[:], wire.Encode(&unsigned))
}

func (s *SignedAction) prepareMutation(view *View, command *Command) (mutation, error) {
	digest := s.ComputeDigest(view.Genesis.ClusterID)
	if err := view.Genesis.VerifyAdministratorQuorum(digest, s.Approvals); err != nil {
		return nil, newRejection(ErrInvalid, "%v", err)
	}
	var appliedIndex indexRow
	switch found, err := view.findRow(tableActions.newKey(digest[:]), &appliedIndex); {
	case err != nil:
		return nil, err
	case found:
		return nil, newRejection(ErrAlreadyApplied, "the action is at ledger index %d", appliedIndex)
	case command.Time > s.Expiry:
		return nil, newRejection(ErrStale, "the action expired at %s; sign a new one", s.Expiry)
	}
	applyAction, err := s.Action.prepareAction(view)
	if err != nil {
		return nil, err
	}
	return func(t *transaction) {
		t.insertIndexRow(tableActions.newKey(digest[:]), t.index)
		applyAction(t)
	}, nil
}

// Retire removes an operator without a verdict. The operator is no longer drawn, and stays in
// StatusRetiring until every key that it holds has its margin without it.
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
	if r.Immediate {
		return "retired operator " + r.Operator + " immediately"
	}
	return "started the retirement of operator " + r.Operator
}

func (r *Retire) prepareAction(view *View) (mutation, error) {
	operator := view.Registry.FindOperatorByName(r.Operator)
	status := StatusRetiring
	if r.Immediate {
		status = StatusRetired
	}
	switch {
	case operator == nil:
		return nil, newRejection(ErrUnknownTarget, "no operator is named %q", r.Operator)
	case operator.Status == status || operator.Status == StatusRetired:
		return nil, newRejection(ErrAlreadyApplied, "operator %s is %s", r.Operator, operator.Status)
	case operator.Status == StatusEjected:
		return nil, newRejection(ErrOperatorRemoved, "operator %s is ejected", r.Operator)
	}
	updated := *operator
	updated.Status = status
	if !r.Immediate && operator.IsDrawable() {
		remaining := view.Registry.clone()
		remaining.Operators[operator.ID] = &updated
		if err := remaining.CheckPool(); err != nil {
			return nil, newRejection(ErrNoCommittee, "retiring operator %s leaves too few to draw from; admit a replacement first (%v)", r.Operator, err)
		}
	}
	return func(t *transaction) { t.putOperator(&updated) }, nil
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

func (a *AddTenant) prepareAction(view *View) (mutation, error) {
	if err := protocol.ValidateName("tenant name", a.Name); err != nil {
		return nil, newRejection(ErrInvalid, "%v", err)
	}
	if tenant := view.Registry.findActiveTenant(a.Name); tenant != nil {
		if tenant.Key == a.Key {
			return nil, newRejection(ErrAlreadyApplied, "tenant %s has this key", a.Name)
		}
		return nil, newRejection(ErrDuplicate, "tenant %s has another key; revoke it first", a.Name)
	}
	if err := view.Registry.checkNewIdentity(a.Key); err != nil {
		return nil, err
	}
	return func(t *transaction) { t.putTenant(&Tenant{Party: a.Party}) }, nil
}

// RevokeTenant permanently invalidates a tenant's current key. Its vaults remain.
type RevokeTenant struct {
	Name string
}

// Transcode implements wire.Value.
func (r *RevokeTenant) Transcode(c *wire.Codec) { c.String(&r.Name, protocol.MaxNameSize) }

// Describe implements Action.
func (r *RevokeTenant) Describe() string { return "revoked tenant " + r.Name }

func (r *RevokeTenant) prepareAction(view *View) (mutation, error) {
	tenant := view.Registry.findActiveTenant(r.Name)
	if tenant == nil {
		return nil, newRejection(ErrUnknownTarget, "no active tenant is named %q", r.Name)
	}
	return func(t *transaction) { t.putTenant(&Tenant{Party: tenant.Party, IsRevoked: true}) }, nil
}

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

// Validate checks the node name and the addresses.
func (s *SetAddress) Validate(genesis *protocol.Genesis) error {
	isNode := func(party protocol.Party) bool { return party.Name == s.Node }
	addresses := []string{s.Address}
	switch {
	case slices.ContainsFunc(genesis.Referees, isNode):
		if s.APIAddress == "" {
			return newRejection(ErrInvalid, "replica %s needs an API address", s.Node)
		}
		addresses = append(addresses, s.APIAddress)
	case !slices.ContainsFunc(genesis.Coordinators, isNode):
		return newRejection(ErrUnknownTarget, "no referee or coordinator is named %q", s.Node)
	case s.APIAddress != "":
		return newRejection(ErrInvalid, "coordinator %s has no API address", s.Node)
	}
	for _, address := range addresses {
		if host, port, err := net.SplitHostPort(address); err != nil || host == "" || port == "" {
			return newRejection(ErrInvalid, "address %q of node %s is not host:port", address, s.Node)
		}
	}
	return nil
}

func (s *SetAddress) prepareAction(view *View) (mutation, error) {
	if err := s.Validate(view.Genesis); err != nil {
		return nil, err
	}
	return func(t *transaction) {
		t.writeRow(tableAddresses.newKey([]byte(s.Node)), s)
		t.editRegistry().setAddress(*s)
	}, nil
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

// prepareAction accepts versions that this build lacks, because replicas of different builds must agree.
// View.CheckCommand refuses them.
func (s *SetProtocolVersion) prepareAction(*View) (mutation, error) {
	if s.Version == 0 {
		return nil, newRejection(ErrInvalid, "protocol version is 0, expected at least 1")
	}
	return func(t *transaction) {
		t.view.ProtocolVersion = s.Version
		t.view.highestVersion = max(t.view.highestVersion, s.Version)
	}, nil
}
