package inventory_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// These tests submit signed requests of a lost branch again, as a compromised leader could.

func (f fixture) requireRejection(body record.Body, expected error) {
	f.Helper()
	if err := f.Leader.GetView().CheckCommand(ledger.NewCommand(f.ReadWallClock(), body)); !errors.Is(err, expected) {
		f.Fatalf("the ledger's result for a %T is %v, expected %v", body, err, expected)
	}
}

func (f fixture) signAction(action record.Action) *record.SignedAction {
	return ledgertest.SignCurrentAction(f.Leader.GetView().GetAuthority(), action)
}

// supersedeKey reshares a new key. The exemption of its first generation then needs no retirement.
func (f fixture) supersedeKey(vaultID string) {
	f.Helper()
	f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, vaultID, 0), 10*time.Second))
}

func TestLostExemptionDoesNotApplyToAnotherKeyAtItsLedgerIndex(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	f.TakeBackup() // This record has the ledger index that the recovery's records use up.
	f.createKey("lost")
	index := f.GetKey(f.Leader, "lost").Session.CloseIndex
	exemption := ledgertest.NewExemption(f.Leader.GetView(), index)
	f.supersedeKey("lost")
	f.commitAction(exemption)
	f.RestoreBackup(backup)
	f.AcceptLoss()
	if records := f.ListMissingKeys(f.Leader).Records; len(records) != 1 ||
		!strings.Contains(records[0].Description, "without moving the keys") {
		t.Fatalf("the missing records are %+v, expected the exemption", records)
	}
	f.createKey("other")
	f.RequireEqual("the ledger index of the other key", int(f.GetKey(f.Leader, "other").Session.CloseIndex), int(index))
	f.supersedeKey("other")
	f.requireRejection(f.signAction(exemption), ledger.ErrInvalid)
	f.requireRejection(f.signAction(&record.ExemptKeys{IssueIndices: []uint64{index}}), ledger.ErrInvalid)
	f.commitAction(ledgertest.NewExemption(f.Leader.GetView(), index))
}

func TestExemptionCoversOnlyTheKeysOfItsCheckpoint(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	earlier := f.Leader.GetView()
	f.createKey("vault")
	f.requireRejection(f.signAction(ledgertest.NewExemption(earlier, f.GetKey(f.Leader, "vault").Session.CloseIndex)),
		ledger.ErrUnknownTarget)
}

func TestExemptionIsReinstatedIfTheBackupHoldsItsCheckpoint(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.createKey("vault")
	exemption := ledgertest.NewExemption(f.Leader.GetView(), f.GetKey(f.Leader, "vault").Session.CloseIndex)
	backup := f.TakeBackup()
	f.supersedeKey("vault")
	f.commitAction(exemption)
	f.RequireEqual("the returned record count", len(f.RestoreBackup(backup).Records), 1)
	f.AcceptLoss()
	f.RequireEqual("the count of records that were not reinstated", len(f.ListMissingKeys(f.Leader).Records), 0)
}

func TestLostRequestsNeitherCloseNorReopenAVault(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	commitRequest := func(isReopening bool) *record.RequestClosing {
		request := ledgertest.NewClosingRequest(f.Leader.GetView(), publicKey, f.tenant, isReopening,
			f.ReadWallClock().Add(time.Hour))
		f.commitTenantRecord(request)
		return request
	}
	closing, reopening := commitRequest(false), commitRequest(true)
	for range 2 { // The second recovery loses the requests that follow the first.
		f.RestoreBackup(backup)
		f.AcceptLoss()
		f.requireRejection(closing, ledger.ErrStale)
		closing = commitRequest(false)
		f.requireRejection(reopening, ledger.ErrStale)
		reopening = commitRequest(true)
	}
}
