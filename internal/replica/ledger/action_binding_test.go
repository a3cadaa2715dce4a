package ledger_test

import (
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestBoundActionIsVoidAfterAChangeOfTheAdministrators(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version4, protocol.Version5} {
		f := newSpendingFixture(t, version)
		signed := f.SignAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")})
		signed.BindToAuthority(f.GetView().GetAuthority())
		signed.Approvals = ledgertest.SignAsCurrentQuorum(f.GetView().GetAuthority(),
			signed.ComputeDigest(f.Genesis.ClusterID))
		command := state.NewCommand(ledgertest.Now, signed)
		f.CommitAction(ledgertest.NewVRFKeyChange(f.GetView().GetAuthority(), "vrf-2"))
		requireEqual(t, "the check after a change of the VRF key", f.GetView().CheckCommand(command), nil)

		change := record.NewChangeAuthority(f.GetView().GetAuthority())
		change.Administrators, change.AdministratorQuorum = f.Genesis.Administrators, f.Genesis.AdministratorQuorum
		f.CommitAction(change)
		requireEqual(t, "refusal by a leader", f.GetView().CheckCommand(command) != nil, true)
		requireEqual(t, "rejection by the ledger", f.SubmitCommand(command).Rejection != nil, version == protocol.Version5)
	}
}

func TestActionBoundToALostChangeIsVoidAfterAChangeOfTheAdministrators(t *testing.T) {
	changeAdministrators := func(f *ledgertest.Fixture) {
		change := record.NewChangeAuthority(f.GetView().GetAuthority())
		change.Administrators, change.AdministratorQuorum = f.Genesis.Administrators, f.Genesis.AdministratorQuorum
		f.CommitAction(change)
	}
	for _, version := range []protocol.Version{protocol.Version4, protocol.Version5} {
		lost, recovered := newSpendingFixture(t, version), newSpendingFixture(t, version)
		checkBinding := func(authority *protocol.Authority) error {
			signed := recovered.SignAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")})
			signed.BindToAuthority(authority)
			var submission record.Submission
			submission.Body = signed
			return recovered.GetView().CheckSubmissionBinding(&submission)
		}
		lost.CommitAction(ledgertest.NewVRFKeyChange(lost.GetView().GetAuthority(), "vrf-2"))
		sameNumber := lost.GetView().GetAuthority()
		changeAdministrators(lost.Fixture)
		requireEqual(t, "the check before a change of the administrators", checkBinding(sameNumber), nil)

		changeAdministrators(recovered.Fixture)
		current := recovered.GetView().GetAuthority()
		requireEqual(t, "the reused number", current.Number, sameNumber.Number)
		for _, authority := range []*protocol.Authority{sameNumber, lost.GetView().GetAuthority()} {
			requireEqual(t, "refusal under a lost authority", errors.Is(checkBinding(authority), state.ErrInvalid), true)
		}
		recovered.CommitAction(ledgertest.NewVRFKeyChange(current, "vrf-3"))
		requireEqual(t, "the check under the current administrators", checkBinding(current), nil)
	}
}
