package ledger_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestBoundActionIsVoidAfterAChangeOfTheAdministrators(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version4, protocol.Version5} {
		f := newSpendingFixture(t, version)
		signed := f.SignAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")})
		signed.BindToAuthority(0)
		signed.Approvals = ledgertest.SignAsCurrentQuorum(f.GetView().GetAuthority(),
			signed.ComputeDigest(f.Genesis.ClusterID))
		command := ledger.NewCommand(ledgertest.Now, signed)
		f.CommitAction(ledgertest.NewVRFKeyChange(f.GetView().GetAuthority(), "vrf-2"))
		requireEqual(t, "the check after a change of the VRF key", f.GetView().CheckCommand(command), nil)

		change := record.NewChangeAuthority(f.GetView().GetAuthority())
		change.Administrators, change.AdministratorQuorum = f.Genesis.Administrators, f.Genesis.AdministratorQuorum
		f.CommitAction(change)
		requireEqual(t, "refusal by a leader", f.GetView().CheckCommand(command) != nil, true)
		requireEqual(t, "rejection by the ledger", f.SubmitCommand(command).Rejection != nil, version == protocol.Version5)
	}
}
