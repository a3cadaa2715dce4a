package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (f *spendingFixture) commitRecoverLedger(restartTerm uint64, acceptsLoss bool) uint64 {
	return f.CommitAction(ledgertest.NewRecovery(f.GetView(), restartTerm, acceptsLoss)).Index
}

func (f *spendingFixture) getFixture() fixture { return fixture{f.Fixture} }

func TestLosslessRecoveryCancelsDelaysAndKeepsCursorsAndTenants(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version6)
	f.createVault()
	f.CommitBody(f.newClosing("identity", false))
	f.CommitBody(f.newEnroll("identity", "credential", ""))
	session := f.getFixture().commitOpen("open")
	requireEqual(t, "a pending enrollment", f.getEnrollment().Pending != nil, true)

	recovery := ledgertest.NewRecovery(f.GetView(), 5, false)
	recovery.CertifiedSize = 3
	index := f.CommitAction(recovery).Index
	view := f.GetView()
	requireEqual(t, "pending enrollment", f.getEnrollment().Pending, nil)
	requireEqual(t, "vault state", f.GetVault("vault").Closing.State, state.VaultOpen)
	requireEqual(t, "term, index and certified size", [3]uint64{view.GetTerm(), view.GetLatestRecovery().Index,
		view.GetLatestRecovery().CertifiedSize}, [3]uint64{5, index, 3})
	requireEqual(t, "latest loss", view.GetLatestLoss(), state.Recovery{})
	requireEqual(t, "base size", view.GetWitnessBaseSize(), 1)
	requireEqual(t, "branch of cursors", protocoltest.Require(view.ReadBranch()), record.Branch{})

	// A member may have dealt for an Open that the recovery has lost, so later sessions need another context.
	f.getFixture().requireRejection(t, f.getFixture().newUnsignedIssue(session), state.ErrStale)
	requireEqual(t, "equality of branches", f.IssueKey("later", group.Ed25519).Session.Branch == session.Branch, false)
	f.getFixture().requireSameStateAfterRestart(t)
}

func TestLosslessRecoveryKeepsTheLatestLoss(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version6)
	lossIndex := f.commitRecoverLedger(1, true)
	branch := protocoltest.Require(f.GetView().ReadBranch())
	requireEqual(t, "common size", branch.CommonSize, lossIndex)
	f.commitRecoverLedger(2, false)
	f.commitRecoverLedger(3, false)
	requireEqual(t, "branch of cursors", protocoltest.Require(f.GetView().ReadBranch()), branch)
	requireEqual(t, "index of the loss", f.GetView().GetLatestLoss().Index, lossIndex)
	requireEqual(t, "term", f.GetView().GetTerm(), 3)
	f.getFixture().requireSameStateAfterRestart(t)
}

func TestOnlyAuthorityChangesFollowTheRestoredLedger(t *testing.T) {
	for _, acceptsLoss := range []bool{false, true} {
		f := newSpendingFixture(t, protocol.Version6)
		signAction := func(action record.Action) record.Body {
			return ledgertest.SignCurrentAction(f.GetView().GetAuthority(), action)
		}
		stale := ledgertest.NewRecovery(f.GetView(), 5, acceptsLoss)
		f.CommitAction(record.NewChangeAuthority(f.GetView().GetAuthority()))
		f.addIdentity("second")
		recovery := ledgertest.NewRecovery(f.GetView(), 5, acceptsLoss)
		f.CommitAction(ledgertest.NewAdministratorChange(f.GetView().GetAuthority(), "new-administrator"))
		f.requireRejected(signAction(stale), "1 records other than authority changes")

		foreign, longer := *recovery, *recovery
		foreign.Root[0]++
		longer.Size += 2
		f.requireRejected(signAction(&foreign), "does not extend")
		f.requireRejected(signAction(&longer), "does not extend")
		f.CommitAction(recovery)
		f.requireRejected(signAction(ledgertest.NewRecovery(f.GetView(), 5, acceptsLoss)), "restart term is 5")
	}
}

func TestLosslessRecoveryNeedsVersion6AndAValidCertifiedSize(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version5)
	f.requireRejected(f.SignAction(ledgertest.NewRecovery(f.GetView(), 1, false)), "needs protocol version 6")
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version6})
	recovery := ledgertest.NewRecovery(f.GetView(), 1, false)
	for _, recovery.CertifiedSize = range []uint64{0, recovery.Size + 1} {
		f.requireRejected(f.SignAction(recovery), "certified size")
	}
}

func TestLastResortSelectsVersion6AndItsResultingSetWitnessesIt(t *testing.T) {
	for version := protocol.VersionFullCheck; version <= protocol.Version6; version++ {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			f := newSpendingFixture(t, version)
			f.createVault()
			f.CommitAction(&record.Retire{Operator: f.Genesis.Operators[3].Name, Immediate: true})
			recovery := ledgertest.NewRecovery(f.GetView(), 1, true)
			recovery.SelectsVersion7, recovery.RetiredOperators = false, []string{"unknown"}
			f.requireRejected(f.SignAction(recovery), `no operator is named "unknown"`)
			recovery.RetiredOperators = []string{f.Genesis.Operators[0].Name, f.Genesis.Operators[3].Name}
			index := f.CommitAction(recovery).Index

			view := f.GetView()
			set, _ := view.GetWitnessSetAt(index)
			requireEqual(t, "witnesses", fmt.Sprint(slices.Sorted(slices.Values(set.Members))), "[1 2]")
			requireEqual(t, "current set", view.GetWitnessSet(), set)
			requireEqual(t, "status", view.Registry.Operators[0].Status, state.StatusRetired)
			requireEqual(t, "version", view.ProtocolVersion, protocol.Version6)
			requireEqual(t, "base size", view.GetWitnessBaseSize(), index)
			requireEqual(t, "need for a backup", protocoltest.Require(view.NeedsBackup(f.Genesis.Administrators[0].Key)), true)
			f.getFixture().requireSameStateAfterRestart(t)
		})
	}
}

func TestLastResortOfThisReleaseSelectsVersion7(t *testing.T) {
	for version := protocol.VersionFullCheck; version <= protocol.Version7; version++ {
		f := newSpendingFixture(t, version)
		f.createVault()
		recovery := ledgertest.NewRecovery(f.GetView(), 1, true)
		recovery.AcceptsErasedSecrets = version%2 == 0
		index := f.CommitAction(recovery).Index
		stored := protocoltest.Require(f.GetView().GetRecord(index))
		requireEqual(t, "stored action", fmt.Sprint(record.GetRecovery(stored.Body)), fmt.Sprint(recovery))
		requireEqual(t, "version", f.GetView().ProtocolVersion, protocol.Version7)
		f.getFixture().requireSameStateAfterRestart(t)
	}
}

func TestVersion6RejectsTheFormsOfEarlierRecoveries(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version5)
	f.createVault()
	f.CommitAction(&record.RecoverReferee{RestartTerm: 1, Size: f.GetView().Size})
	createForms := func() []record.Body {
		view := f.GetView()
		lostClosing := record.ClosingID{PublicKey: f.publicKey, Sequence: view.GetClosingSequence(f.GetVault("vault")) + 1}
		return []record.Body{f.SignAction(&record.RecoverReferee{RestartTerm: 2, Size: view.Size}),
			f.SignAction(&record.ChooseBranch{Size: view.Size, Root: view.ComputeCheckpoint().Root}),
			ledgertest.NewLossAcceptance(view, protocoltest.NewKey("identity")),
			ledgertest.NewClosingStep(view, lostClosing, record.LastClosingStep)}
	}
	for _, body := range createForms() {
		requireEqual(t, "rejection in version 5", f.GetView().CheckCommand(state.NewCommand(ledgertest.Now, body)), nil)
	}
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version6})
	for index, body := range createForms() {
		f.requireRejected(body, []string{"versions 4 and 5", "version 3, 4 or 5", "a certificate", "does not follow"}[index])
	}
	requireEqual(t, "term", f.GetView().GetTerm(), 1)
	f.getFixture().requireSameStateAfterRestart(t)
}

func TestFenceIsRejectedAsARecord(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version6)
	f.requireRejected(f.SignAction(&record.Fence{Term: 1}), "a fence is no record")
}
