package record

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ChangeAuthority replaces keys, from protocol version 3. It ignores SignedAction.Expiry: nodes and clients accept
// it on its signatures alone, so the ledger must too. A change that replaces nothing only signs the genesis.
type ChangeAuthority struct {
	protocol.AuthorityChange
}

// NewChangeAuthority returns the change that follows current and replaces nothing.
func NewChangeAuthority(current *protocol.Authority) *ChangeAuthority {
	return &ChangeAuthority{protocol.AuthorityChange{Number: current.Number + 1, PreviousDigest: current.ComputeDigest()}}
}

// Describe implements Action.
func (a *ChangeAuthority) Describe() string {
	var effects []string
	if a.Number == 1 {
		effects = append(effects, "signed the genesis with digest "+a.PreviousDigest.String())
	}
	for _, node := range a.Nodes {
		effects = append(effects, fmt.Sprintf("replaced the key of node %s with %s", node.Name, node.Key))
	}
	if a.ReplacesVRFKey() {
		effects = append(effects, "replaced the VRF key with "+a.VRFKey.String())
	}
	if len(a.Administrators) > 0 {
		var administrators []string
		for _, party := range a.Administrators {
			administrators = append(administrators, fmt.Sprintf("%s (key %s)", party.Name, party.Key))
		}
		effects = append(effects, fmt.Sprintf("set the quorum to %d of the administrators %s", a.AdministratorQuorum,
			strings.Join(administrators, ", ")))
	}
	return fmt.Sprintf("%s (authority change %d)", cmp.Or(strings.Join(effects, ", and "), "replaced no key"), a.Number)
}

// MoveNode is a SetAddress that cannot override one that was proposed later, from protocol version 3.
type MoveNode struct {
	SetAddress
	ProposalTime Timestamp
}

// Transcode implements wire.Value.
func (m *MoveNode) Transcode(c *wire.Codec) {
	m.SetAddress.Transcode(c)
	wire.Uint(c, &m.ProposalTime)
}

// AddTenantKey gives a tenant a second key for the time of a rotation, from protocol version 3.
type AddTenantKey struct {
	protocol.Party
}

// Describe implements Action.
func (a *AddTenantKey) Describe() string {
	return fmt.Sprintf("gave tenant %s the second key %s", a.Name, a.Key)
}

// AddAuditor lets an identity key read the ledger, the verdicts and the status, from protocol version 3.
type AddAuditor struct {
	protocol.Party
}

// Describe implements Action.
func (a *AddAuditor) Describe() string {
	return fmt.Sprintf("added auditor %s with key %s", a.Name, a.Key)
}

// RevokeAuditor permanently invalidates an auditor's name and key.
type RevokeAuditor struct {
	Name string
}

// Transcode implements wire.Value.
func (r *RevokeAuditor) Transcode(c *wire.Codec) { c.String(&r.Name, protocol.MaxNameSize) }

// Describe implements Action.
func (r *RevokeAuditor) Describe() string { return "revoked auditor " + r.Name }

// CanExpire reports whether Expiry applies.
func (s *SignedAction) CanExpire() bool {
	switch s.Action.(type) {
	case *ChangeAuthority, *Fence:
		return false
	}
	return true
}
