package ledgertest

import (
	"math"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// NewParty returns the party whose key is protocoltest.NewKey(name).
func NewParty(name string) protocol.Party {
	return protocol.Party{Name: name, Key: protocoltest.NewKey(name).GetPublicKey()}
}

// SignAsCurrentQuorum is SignAsQuorum for the administrators of authority, who must come from NewParty.
func SignAsCurrentQuorum(authority *protocol.Authority, digest protocol.Digest) []protocol.Approval {
	return SignAsQuorum(&protocol.Genesis{Administrators: authority.Administrators,
		AdministratorQuorum: authority.AdministratorQuorum}, digest)
}

// SignCurrentAction returns action with the signatures of a quorum of authority.
func SignCurrentAction(authority *protocol.Authority, action record.Action) *record.SignedAction {
	signed := &record.SignedAction{Expiry: math.MaxInt64, Action: action}
	signed.Approvals = SignAsCurrentQuorum(authority, signed.ComputeDigest(authority.Genesis.ClusterID))
	return signed
}

// NewAdministratorChange returns the change after which all of names are a quorum.
func NewAdministratorChange(authority *protocol.Authority, names ...string) *record.ChangeAuthority {
	change := record.NewChangeAuthority(authority)
	for _, name := range names {
		change.Administrators = append(change.Administrators, NewParty(name))
		change.AdministratorQuorum++
	}
	return change
}

// NewVRFKeyChange returns the change to the VRF key protocoltest.NewKey(keyName), which also replaces nodes' keys.
func NewVRFKeyChange(authority *protocol.Authority, keyName string, nodes ...protocol.Party) *record.ChangeAuthority {
	change := record.NewChangeAuthority(authority)
	change.Nodes = nodes
	seed := protocoltest.NewKey(keyName).GetSeed()
	return protocoltest.Require(change, identity.AddVRFKey(&change.AuthorityChange, authority, seed))
}

// CommitAction commits action with the signatures of the current administrators.
func (f *Fixture) CommitAction(action record.Action) state.Result {
	return f.CommitBody(SignCurrentAction(f.GetView().GetAuthority(), action))
}
