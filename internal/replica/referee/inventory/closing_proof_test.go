package inventory_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// The operators copy the restored ledger's backup record before the replicas have collected the closing.
func TestBackupRecordOfAnotherBranchDeletesNoClosing(t *testing.T) {
	f := startClosingFixture(t, protocol.Version5)
	publicKey, shortBackup := f.createKey("vault"), f.TakeBackup()
	f.CreateKeys(f.Leader, 15)
	_, recordedSize := f.takeRetainedBackup()
	longBackup, _ := f.takeRetainedBackup()
	f.recoverReferee(shortBackup)
	f.closeVault(publicKey)
	if size := int(f.Leader.GetView().Size); size >= recordedSize {
		t.Fatalf("the second branch has %d entries, expected fewer than %d", size, recordedSize)
	}
	f.requireListedClosing(f.RestoreBackup(longBackup), publicKey)
	deadline := f.Loop.Now() + 3*time.Second
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = f.Loop.Now() < deadline && refereetest.HasType[*message.RetainedRecords](m) &&
			protocol.ContainsParty(f.Genesis.Referees, m.To)
	}
	f.RestartAllReplicas()
	f.AcceptLoss()
	f.requireVaultState(publicKey, ledger.VaultClosed)
	f.requireReinstatedClosing(longBackup, publicKey)
	f.requireReinstatedClosing(shortBackup, publicKey)
}
