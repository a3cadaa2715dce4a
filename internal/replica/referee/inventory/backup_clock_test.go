package inventory_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// loseMisdatedBackup records a recovery with fast clocks, and restores the first of two later backups.
func (f fixture) loseMisdatedBackup() (reportedSize, recordedSize int) {
	backup := f.TakeBackup()
	f.setWallClockOffset(time.Hour)
	f.recoverReferee(backup)
	f.setWallClockOffset(0)
	backup, _ = f.takeRetainedBackup()
	f.AcceptLossAsTenant()
	f.createKey("vault")
	_, recordedSize = f.takeRetainedBackup()
	return int(f.RestoreBackup(backup).MissingBackupSize), recordedSize
}

func TestListingReportsAMissingBackupThatIsDatedBeforeItsRecovery(t *testing.T) {
	f := startFixture(t, refereetest.Options{ProtocolVersion: protocol.LatestVersion})
	reportedSize, recordedSize := f.loseMisdatedBackup()
	f.RequireEqual("MissingBackupSize", reportedSize, recordedSize)
}
