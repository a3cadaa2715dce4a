package inventory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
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

func TestRecoveryDoesNotWaitForLostOperators(t *testing.T) {
	const operatorCount, lostCount = 8, 4
	f := startFixture(t, refereetest.Options{OperatorCount: operatorCount,
		Settings: machine.Settings{LostAfter: 5 * time.Second}})
	silent := f.Genesis.Operators[:lostCount]
	f.Intercept = func(m *refereetest.Message) {
		_, isPage := m.Content.(*message.RetainedRecords)
		index := slices.IndexFunc(silent, func(a protocol.Admission) bool { return a.SigningKey == m.From })
		m.IsDropped = index >= 0 && (index < lostCount || isPage)
	}
	f.WaitUntil("half of the operators are lost", time.Minute, func() bool {
		return !slices.ContainsFunc(f.Leader.GetView().Registry.Operators[:lostCount], func(o *ledger.Operator) bool {
			return o.Availability != record.AvailabilityLost
		})
	})
	f.loseRevocation()

	silent = f.Genesis.Operators[:lostCount+2]
	f.authorizeRecovery(f.Genesis.GetAuthority(), f.Replicas...)
	f.Loop.Advance(10 * time.Second)
	f.RequireEqual("the serving replica count with two operators", f.countServingReplicas(), 0)
	silent = silent[:lostCount]
	f.Loop.Advance(10 * time.Second)
	f.RequireEqual("the serving replica count", f.countServingReplicas(), protocol.RefereeCount)
	f.requireRevokedAuditor("former")
}
