package inventory_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// takeRetainedBackup records a backup, and returns it with its entry count once the operators have that record.
func (f fixture) takeRetainedBackup() (backup []byte, entryCount int) {
	entryCount = int(f.Leader.GetView().Size)
	backup = f.TakeBackup()
	f.Loop.Advance(propagationTime)
	return backup, entryCount
}

func TestListingReportsALedgerThatLacksTheRecordedBackup(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	shortBackup, _ := f.takeRetainedBackup()
	f.CreateKeys(f.Leader, 10)
	longBackup, longSize := f.takeRetainedBackup()
	requireMissingSize := func(description string, backup []byte, expected int) {
		t.Helper()
		f.RequireEqual("MissingBackupSize "+description, int(f.RestoreBackup(backup).MissingBackupSize), expected)
	}
	requireMissingSize("for the recorded backup", longBackup, 0)
	requireMissingSize("for a shorter backup", shortBackup, longSize)
	f.AcceptLoss()
	f.RequireEqual("MissingBackupSize after the recovery", int(f.ListMissingKeys(f.Leader).MissingBackupSize), 0)
	requireMissingSize("for the shorter backup again", shortBackup, longSize)
	f.AcceptLoss()

	branchBackup, branchSize := f.takeRetainedBackup()
	if branchSize >= longSize {
		t.Fatalf("the second branch has %d entries, expected fewer than %d", branchSize, longSize)
	}
	requireMissingSize("for a longer backup of the abandoned branch", longBackup, branchSize)
	requireMissingSize("for the recorded backup of the second branch", branchBackup, 0)
}

// The second branch is shorter than the backup that is found later, so that backup covers the revocation's index.
func TestRestoreOfAnAbandonedBranchReinstatesTheRecordsOfTheLaterOne(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("former")})
	shortBackup := f.TakeBackup()
	f.CreateKeys(f.Leader, 10)
	longBackup, longSize := f.takeRetainedBackup()
	f.RestoreBackup(shortBackup)
	f.AcceptLoss()
	f.commitAction(&record.RevokeAuditor{Name: "former"})
	if size := int(f.Leader.GetView().Size); size >= longSize {
		t.Fatalf("the second branch has %d entries, expected fewer than %d", size, longSize)
	}
	f.RequireEqual("the returned record count", len(f.RestoreBackup(longBackup).Records), 2)
	f.AcceptLoss()
	f.requireRevokedAuditor("former")
	f.RequireEqual("the count of records that were not reinstated", len(f.ListMissingKeys(f.Leader).Records), 0)
	f.createKey("later")
}

func TestLostKeyIsNotListedAsAReshareAfterARotation(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	recorded, backup := f.createKey("recorded"), f.TakeBackup()
	f.createKey("lost")
	f.commitAction(new(record.RotatePool))
	f.Loop.Advance(30 * time.Second)
	keys := f.RestoreBackup(backup).Keys
	f.RequireEqual("the missing key count", len(keys), 2)
	for _, key := range keys {
		if expected := key.PublicKey == string(recorded); key.Generation != 1 || key.IsReshare != expected {
			t.Errorf("Generation is %d and IsReshare is %t, expected 1 and %t", key.Generation, key.IsReshare, expected)
		}
	}
}
