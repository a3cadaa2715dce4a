package inventory_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (f fixture) recordArchivistBackup() {
	backup, key := ledgertest.NewBackup(f.Leader.GetView()), protocoltest.NewKey("archivist")
	backup.Administrator = key.GetPublicKey()
	backup.Signature = key.Sign(backup.ComputeDigest(f.Genesis.ClusterID))
	f.commitWith(f.Leader.SubmitAdminAction, backup)
}

func TestRecoveryNeedsOnlyTheBackupThatASecondKeyHasRecorded(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	shortBackup := f.TakeBackup()
	for _, name := range []string{"archivist", "stopped"} {
		f.commitAction(&record.AddArchivist{Party: ledgertest.NewParty(name)})
	}
	publicKey := f.createKey("vault")
	countedBackup, countedSize := f.takeRetainedBackup()
	f.recordArchivistBackup()
	f.closeVault(publicKey)
	f.recordArchivistBackup()
	f.RequireEqual("the recorded size", int(protocoltest.Require(f.Leader.GetView().GetBackupSize())), countedSize)
	f.CutOperatorPower()
	f.RequireEqual("MissingBackupSize for a shorter backup", int(f.RestoreBackup(shortBackup).MissingBackupSize),
		countedSize)
	f.RequireEqual("MissingBackupSize for the recorded one", int(f.RestoreBackup(countedBackup).MissingBackupSize), 0)
	f.requireReinstatedClosing(countedBackup, publicKey)
}

func TestBackupRecordOfAFastClockHidesNoLaterOne(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.setWallClockOffset(24 * time.Hour)
	shortBackup, _ := f.takeRetainedBackup()
	f.setWallClockOffset(0)
	f.createKey("vault")
	f.CutOperatorPower()
	f.Loop.Advance(time.Second)
	_, longSize := f.takeRetainedBackup()
	f.RequireEqual("MissingBackupSize", int(f.RestoreBackup(shortBackup).MissingBackupSize), longSize)
}

// The first recovery loses both records of the backup, so the next record counts fewer entries.
func TestUncountedBackupAfterARecoveryHidesNoRecordedOne(t *testing.T) {
	for _, isFollowed := range []bool{false, true} {
		t.Run(fmt.Sprint("isFollowed=", isFollowed), func(t *testing.T) {
			f := startFixture(t, refereetest.Options{})
			shortBackup := f.TakeBackup()
			for _, name := range []string{"archivist", "stopped"} {
				f.commitAction(&record.AddArchivist{Party: ledgertest.NewParty(name)})
			}
			f.createKey("vault")
			countedBackup, countedSize := f.takeRetainedBackup()
			f.recordArchivistBackup()
			f.Intercept = func(m *refereetest.Message) {
				m.IsDropped = !isFollowed && refereetest.HasType[*message.CertifiedAction](m)
			}
			f.recoverReferee(countedBackup)
			f.AcceptLossAsTenant()
			f.recordArchivistBackup()
			f.RequireEqual("MissingBackupSize", int(f.RestoreBackup(shortBackup).MissingBackupSize), countedSize)
		})
	}
}
