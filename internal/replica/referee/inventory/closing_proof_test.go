package inventory_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// recoverFirstBranch closes a vault on a second branch, and returns to the first, whose backups were recorded with wall
// clocks ahead by clockOffset. The operators copy those records before the replicas have collected the closing.
func (f fixture) recoverFirstBranch(clockOffset time.Duration) (publicKey, shortBackup, longBackup []byte) {
	publicKey, shortBackup = f.createKey("vault"), f.TakeBackup()
	f.CreateKeys(f.Leader, 15)
	f.setWallClockOffset(clockOffset)
	_, recordedSize := f.takeRetainedBackup()
	longBackup, _ = f.takeRetainedBackup()
	f.setWallClockOffset(0)
	f.recoverReferee(shortBackup)
	f.closeVault(publicKey)
	if size := int(f.Leader.GetView().Size); size >= recordedSize {
		f.Fatalf("the second branch has %d entries, expected fewer than %d", size, recordedSize)
	}
	f.requireListedClosing(f.RestoreBackup(longBackup), publicKey)
	deadline := f.Loop.Now() + 3*time.Second
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = f.Loop.Now() < deadline && refereetest.HasType[*message.RetainedRecords](m) &&
			protocol.ContainsParty(f.Genesis.Referees, m.To)
	}
	f.RestartAllReplicas()
	f.AcceptLoss()
	return publicKey, shortBackup, longBackup
}

func TestBackupRecordOfAnotherBranchDeletesNoClosing(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKey, shortBackup, longBackup := f.recoverFirstBranch(0)
	f.requireVaultState(publicKey, ledger.VaultClosed)
	f.requireReinstatedClosing(longBackup, publicKey)
	f.requireReinstatedClosing(shortBackup, publicKey)
}

func TestBackupRecordOfABranchWithFastClocksDeletesNoClosing(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKey, shortBackup, longBackup := f.recoverFirstBranch(time.Hour)
	f.requireVaultState(publicKey, ledger.VaultClosed)
	f.requireReinstatedClosing(longBackup, publicKey)
	f.requireReinstatedClosing(shortBackup, publicKey)
}

func TestRecordedBackupDeletesTheProofOfAClosingThatIsDatedAfterIt(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKeys, backup := [][]byte{f.createKey("first"), f.createKey("second")}, f.TakeBackup()
	for _, publicKey := range publicKeys {
		f.closeVault(publicKey)
	}
	f.setWallClockOffset(-time.Hour)
	f.takeRetainedBackup()
	f.setWallClockOffset(0)
	f.Loop.Advance(5 * time.Second)
	f.recoverReferee(backup)
	for _, publicKey := range publicKeys {
		f.requireVaultState(publicKey, ledger.VaultOpen)
	}
}
