package ledger_test

import (
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

type governanceFixture struct {
	*testing.T
	*ledgertest.Fixture
}

func newGovernanceFixture(t *testing.T, version protocol.Version) governanceFixture {
	cluster := ledgertest.NewCluster(5, 4, 3)
	cluster.Genesis.ProtocolVersion = version
	return governanceFixture{t, ledgertest.NewFixture(cluster, kvtest.NewMemory())}
}

func (f governanceFixture) getAuthority() *protocol.Authority { return f.GetView().GetAuthority() }

// requireBodyResult also reloads the ledger, so that every later step depends on the stored rows.
func (f governanceFixture) requireBodyResult(body record.Body, expected error) {
	f.Helper()
	if rejection := f.SubmitCommand(state.NewCommand(ledgertest.Now, body)).Rejection; !errors.Is(rejection, expected) {
		f.Errorf("the rejection is %v, expected %v", rejection, expected)
	}
	if err := f.Reload(); err != nil {
		f.Fatal(err)
	}
}

func (f governanceFixture) requireActionResult(action record.Action, expected error) {
	f.Helper()
	f.requireBodyResult(ledgertest.SignCurrentAction(f.getAuthority(), action), expected)
}

func newNamedKey(name, keyName string) protocol.Party {
	return protocol.Party{Name: name, Key: ledgertest.NewParty(keyName).Key}
}

func TestGovernanceActionsNeedVersion3(t *testing.T) {
	f := newGovernanceFixture(t, protocol.Version3-1)
	for _, action := range []record.Action{
		record.NewChangeAuthority(f.getAuthority()),
		&record.AddAuditor{Party: ledgertest.NewParty("auditor")},
		&record.AddTenantKey{Party: newNamedKey(ledgertest.Tenant, "second")},
		&record.MoveNode{SetAddress: record.SetAddress{Node: "coordinator-1", Address: "a:1"}, ProposalTime: 1},
		&record.RecoverReferee{RestartTerm: 1},
	} {
		f.requireActionResult(action, state.ErrInvalid)
	}
}

func TestReplacedAdministratorsSignNothingNew(t *testing.T) {
	f := newGovernanceFixture(t, protocol.Version3)
	initial := f.getAuthority()
	replacement := ledgertest.SignCurrentAction(initial, ledgertest.NewAdministratorChange(initial, "dana", "erin"))
	f.requireBodyResult(replacement, nil)
	f.requireBodyResult(replacement, state.ErrAlreadyApplied)
	if view := f.GetView(); view.GetAuthorityAt(view.Size-1).Number != 0 || view.GetAuthorityAt(view.Size).Number != 1 {
		t.Error("the change does not take effect at the next index")
	}

	tenant := &record.AddTenant{Party: ledgertest.NewParty("custody")}
	f.requireBodyResult(ledgertest.SignCurrentAction(initial, tenant), state.ErrInvalid)
	f.requireActionResult(tenant, nil)
	admission := ledgertest.NewAdmission(f.Genesis, "late", "late")
	f.requireBodyResult(&record.Admit{Admission: admission}, state.ErrInvalid)
	admission.Approvals = ledgertest.SignAsCurrentQuorum(f.getAuthority(), admission.ComputeDigest(f.Genesis.ClusterID))
	f.requireBodyResult((&record.Admit{Admission: admission}).ProveTicket(f.Genesis.ClusterID, f.VRFKey), nil)
	if err := f.Operators[0].Credential.Verify(f.GetView()); err != nil {
		t.Errorf("an earlier admission is refused: %v", err)
	}
}

func TestInvalidAuthorityChangesAreRejected(t *testing.T) {
	f := newGovernanceFixture(t, protocol.Version3)
	initial := f.getAuthority()
	f.requireActionResult(ledgertest.NewVRFKeyChange(initial, "vrf-2", newNamedKey("referee-1", "first")), nil)
	f.requireActionResult(record.NewChangeAuthority(initial), state.ErrStale)
	operatorKey := f.Genesis.Operators[0].SigningKey
	for expected, edits := range map[error][]func(*record.ChangeAuthority){
		state.ErrInvalid: {
			func(c *record.ChangeAuthority) { c.PreviousDigest = initial.ComputeDigest() },
			func(c *record.ChangeAuthority) { c.Nodes[0].Name = "unknown" },
			func(c *record.ChangeAuthority) { c.Nodes[0].Key = initial.Referees[0].Key },
			func(c *record.ChangeAuthority) { c.Nodes[0].Key = signature.PublicKey{1} },
			func(c *record.ChangeAuthority) { c.Nodes = append(c.Nodes, newNamedKey("referee-3", "second")) },
			func(c *record.ChangeAuthority) { c.VRFKey = initial.VRFKey },
			func(c *record.ChangeAuthority) { c.VRFKey, c.SealedVRFKeys = signature.PublicKey{}, nil },
			func(c *record.ChangeAuthority) { c.SealedVRFKeys = c.SealedVRFKeys[1:] },
			func(c *record.ChangeAuthority) { c.Administrators = initial.Administrators },
			func(c *record.ChangeAuthority) { c.Administrators, c.AdministratorQuorum = initial.Administrators, 4 },
			func(c *record.ChangeAuthority) {
				c.Administrators, c.AdministratorQuorum = []protocol.Party{newNamedKey("a", "a"), newNamedKey("b", "a")}, 2
			},
		},
		state.ErrDuplicate: {
			func(c *record.ChangeAuthority) { c.Nodes[0].Key = operatorKey },
			func(c *record.ChangeAuthority) {
				c.Administrators, c.AdministratorQuorum = []protocol.Party{{Name: "a", Key: operatorKey}}, 1
			},
		},
	} {
		for _, edit := range edits {
			change := ledgertest.NewVRFKeyChange(f.getAuthority(), "vrf-3", newNamedKey("referee-2", "second"))
			edit(change)
			f.requireActionResult(change, expected)
		}
	}
	f.requireActionResult(ledgertest.NewVRFKeyChange(f.getAuthority(), "vrf-3", newNamedKey("referee-2", "second")), nil)
}

func TestEarlierAddressProposalCannotOverrideALaterOne(t *testing.T) {
	f, now := newGovernanceFixture(t, protocol.Version3), record.NewTimestamp(ledgertest.Now)
	address := record.SetAddress{Node: "coordinator-1", Address: "a:1"}
	f.requireActionResult(&record.MoveNode{SetAddress: address, ProposalTime: now - 1}, nil)
	f.requireActionResult(&record.MoveNode{SetAddress: address, ProposalTime: now - 2}, state.ErrAlreadyApplied)
	other := record.SetAddress{Node: address.Node, Address: "b:1"}
	f.requireActionResult(&record.MoveNode{SetAddress: other, ProposalTime: now - 2}, state.ErrStale)
	f.requireActionResult(&address, state.ErrStale)
	f.requireActionResult(&record.MoveNode{SetAddress: address, ProposalTime: 2 * now}, state.ErrInvalid)
	f.requireActionResult(&record.MoveNode{SetAddress: address, ProposalTime: now}, nil)
}

func TestTenantHoldsAtMostTwoKeys(t *testing.T) {
	f := newGovernanceFixture(t, protocol.Version3)
	second, third := newNamedKey(ledgertest.Tenant, "second"), newNamedKey(ledgertest.Tenant, "third")
	f.requireActionResult(&record.AddTenantKey{Party: ledgertest.NewParty("unknown")}, state.ErrUnknownTarget)
	f.requireActionResult(&record.AddTenantKey{Party: newNamedKey(ledgertest.Tenant, "referee-1")}, state.ErrDuplicate)
	f.requireActionResult(&record.AddTenantKey{Party: second}, nil)
	f.requireActionResult(&record.AddTenantKey{Party: third}, state.ErrDuplicate)
	f.requireActionResult(&record.RevokeTenant{Name: ledgertest.Tenant}, state.ErrStale)
	f.requireActionResult(&record.RevokeTenantKey{Party: f.Genesis.Tenants[0]}, nil)
	f.requireActionResult(&record.AddTenantKey{Party: third}, nil)
}

func TestRevokedAuditorCannotReturn(t *testing.T) {
	f := newGovernanceFixture(t, protocol.Version3)
	f.requireActionResult(&record.AddAuditor{Party: ledgertest.NewParty("auditor")}, nil)
	f.requireActionResult(&record.RevokeAuditor{Name: "auditor"}, nil)
	f.requireActionResult(&record.AddAuditor{Party: newNamedKey("auditor", "other")}, state.ErrDuplicate)
	f.requireActionResult(&record.AddAuditor{Party: newNamedKey("other", "auditor")}, state.ErrDuplicate)
}
