package ledger_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// commitRecovery also reloads the ledger, so that every later step depends on the stored rows.
func (f *spendingFixture) commitRecovery(restartTerm uint64) {
	f.CommitBody(f.SignAction(&record.RecoverReferee{RestartTerm: restartTerm, Size: f.GetView().Size}))
	protocoltest.Require(f, f.Reload())
}

func TestOnlyALaterLossyRecoveryIsARecord(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version4)
	f.requireRejected(f.SignAction(&record.RecoverReferee{Overrides: []string{"a", "b", "c"}}), "accepts a loss")
	size := f.GetView().Size
	f.commitRecovery(5)
	requireEqual(t, "the restored size", f.GetView().GetLatestRecovery().Size, size)
	f.requireRejected(f.SignAction(&record.RecoverReferee{RestartTerm: 5}), "restart term")
}

func TestRecoveryCancelsAPendingEnrollmentAndAPendingClosing(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version4)
	f.createVault()
	f.CommitBody(f.newEnroll("identity", "credential", ""))
	f.CommitBody(f.newClosing("identity", false))
	lastStep := f.advanceToLastStep()
	f.commitRecovery(1)
	requireEqual(t, "the pending credential", f.getEnrollment().Pending, nil)
	requireEqual(t, "the vault's state", f.GetVault("vault").Closing.State, state.VaultOpen)
	f.requireRejected(lastStep, "does not follow")
}

// A restored ledger repeats sequence numbers, and the signatures of the lost records are public.
func TestClockReadingsAndClosingStepsFromBeforeARecoveryAreRejected(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version4)
	f.createVault()
	f.commitRecovery(1)
	f.CommitBody(f.newEnroll("identity", "credential", ""))
	f.CommitBody(f.newClosing("identity", false))
	advance, step := f.newAdvance(0, 1, 1, 1), f.newClosingStep()
	f.requireRejected(advance, "clock readings")
	f.requireRejected(step, "the signature of referee-1 is invalid")

	scope := f.GetView().GetStatementScope()
	for signer, replica := range f.Genesis.Referees[:record.ClockQuorum] {
		key := protocoltest.NewKey(replica.Name)
		advance.Readings[signer].Approval.Signature = key.Sign(advance.ID.ComputeClockDigest(scope, 0, 1))
		step.Approvals[signer].Signature = key.Sign(step.ComputeDigest(scope))
	}
	f.CommitBody(advance)
	f.CommitBody(step)
}

func TestLedgerIndexesRetainedRecordsFromTheSelectionOfVersion4(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version3)
	f.CommitBody(f.SignAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")}))
	requireEqual(t, "the end index at version 3", f.GetView().GetRetentionEndIndex(), 0)
	selection := f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version4})).Index
	f.createVault()
	f.CommitBody(f.newClosing("identity", false))
	closing := f.CommitBody(f.advanceToLastStep()).Index
	protocoltest.Require(f, f.Reload())

	var indices []uint64
	protocoltest.Require(f, f.GetView().ScanRetainedEntries(0, func(entry *state.RetainedEntry) bool {
		indices = append(indices, entry.Index)
		return true
	}))
	requireEqual(t, "the retained record count", len(indices), 2)
	requireEqual(t, "the retained indices", [2]uint64(indices), [2]uint64{selection, closing})
	requireEqual(t, "the end index", f.GetView().GetRetentionEndIndex(), closing+1)
}
