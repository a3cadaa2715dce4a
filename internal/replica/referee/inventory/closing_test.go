package inventory_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const testClosingDelay = 7 * time.Second

func startClosingFixture(t *testing.T, version protocol.Version) fixture {
	return startFixture(t, refereetest.Options{ProtocolVersion: version,
		Settings: machine.Settings{ClosingDelay: testClosingDelay}})
}

func (f fixture) closeVault(publicKey []byte) {
	f.Helper()
	f.requestClosing(publicKey, false)
	f.Loop.Advance(2 * testClosingDelay)
	f.requireVaultState(publicKey, ledger.VaultClosed)
}

func (f fixture) requireVaultState(publicKey []byte, expected ledger.VaultState) {
	f.Helper()
	for index, n := range f.Replicas {
		if state := protocoltest.Require(n.GetView().FindVaultByPublicKey(publicKey)).Closing.State; state != expected {
			f.Fatalf("the vault of key %x is %s at replica %d, expected %s", publicKey, state, index, expected)
		}
	}
}

func (f fixture) requireListedClosing(missing *status.MissingKeys, publicKey []byte) {
	f.Helper()
	if len(missing.Closings) != 1 || missing.Closings[0].PublicKey != string(publicKey) {
		f.Fatalf("the missing closings are %+v, expected that of %x", missing.Closings, publicKey)
	}
}

// requireReinstatedClosing restores backup, which lacks the closing of publicKey.
func (f fixture) requireReinstatedClosing(backup, publicKey []byte) {
	f.Helper()
	f.requireListedClosing(f.RestoreBackup(backup), publicKey)
	f.AcceptLoss()
	f.requireVaultState(publicKey, ledger.VaultClosed)
	missing := f.ListMissingKeys(f.Leader)
	f.RequireEqual("the count of closings and records that were not reinstated",
		len(missing.Closings)+len(missing.Records), 0)
}

func (f fixture) emptyOperatorDisks() {
	for id := range f.Operators {
		// The retained records precede the outcomes, as in a long ledger.
		f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m) }
		f.RestoreOperator(protocol.OperatorID(id))
		f.Loop.Advance(2 * time.Second)
		f.Intercept = nil
		f.Loop.Advance(15 * time.Second)
	}
}

func TestClosedVaultStaysClosedAcrossRecoveries(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	reopened, closed, later := f.createKey("reopened"), f.createKey("closed"), f.createKey("later")
	f.requestClosing(reopened, false)
	backup := f.TakeBackup()
	f.requestClosing(reopened, true)
	f.closeVault(closed)
	f.CutOperatorPower()
	f.requireReinstatedClosing(backup, closed)
	f.closeVault(later)

	f.RequireEqual("the missing closing count of the second restore", len(f.RestoreBackup(backup).Closings), 2)
	f.AcceptLoss()
	f.requireVaultState(closed, ledger.VaultClosed)
	f.requireVaultState(later, ledger.VaultClosed)
	f.requireVaultState(reopened, ledger.VaultOpen)

	f.commitAction(new(record.RotatePool))
	f.Loop.Advance(30 * time.Second)
	f.TakeBackup()
	f.WaitUntil("epoch 1 is erased", 2*time.Minute, func() bool { return f.HasEpochs(2) })
	f.createKey("new")
}

func TestSeveralPagesOfClosingsAndOtherRecordsAreReinstated(t *testing.T) {
	const closingCount = 70
	f := startClosingFixture(t, protocol.LatestVersion)
	var publicKeys [][]byte
	for index := range closingCount {
		publicKeys = append(publicKeys, f.createKey(fmt.Sprint("vault-", index)))
	}
	backup := f.TakeBackup()
	for _, publicKey := range publicKeys {
		f.requestClosing(publicKey, false)
	}
	for index := range 2 * closingCount { // The closings complete between these actions.
		f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty(fmt.Sprint("auditor-", index))})
	}
	f.Loop.Advance(2 * testClosingDelay)
	f.RequireEqual("the returned record count", len(f.RestoreBackup(backup).Records), 2*closingCount)
	f.AcceptLoss()
	for _, publicKey := range publicKeys {
		f.requireVaultState(publicKey, ledger.VaultClosed)
	}
	f.RequireEqual("the count of records that were not reinstated", len(f.ListMissingKeys(f.Leader).Records), 0)
}

func TestClosingThatRunsInTheBackupIsCompletedBeforeItsCertificateIsRevoked(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKey := f.createKey("vault")
	f.requestClosing(publicKey, false)
	f.Loop.Advance(testClosingDelay / 2)
	backup := f.TakeBackup()
	f.requireVaultState(publicKey, ledger.VaultClosing)
	f.Loop.Advance(testClosingDelay)
	f.commitAction(&record.RevokeTenant{Name: f.tenant})
	f.requireReinstatedClosing(backup, publicKey)
}

func TestClosingIsReinstatedAlthoughTheBackupHasAnOpenReshare(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKey := f.createKey("vault")
	f.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.Endorsement](m) {
			m.Delay = propagationTime
		}
	}
	call := f.StartReshare(f.Leader, "vault", 0)
	f.WaitUntil("the session opens", time.Second, func() bool { return f.Leader.GetView().Counters.OpenSessions == 1 })
	backup := f.TakeBackup()
	f.RequireSuccess(f.WaitForCall(call, 5*time.Second))
	f.closeVault(publicKey)
	f.requireReinstatedClosing(backup, publicKey)
	f.RequireEqual("the aborted session count", int(f.Leader.GetView().Counters.AbortedSessions), 1)
	f.createKey("new")
}

func TestOperatorsWithEmptiedDisksReturnAClosing(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	f.closeVault(publicKey)
	f.emptyOperatorDisks()
	f.requireReinstatedClosing(backup, publicKey)
}

func TestClosingThatARecordedBackupCoversIsOnlyListed(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKey, earlierBackup := f.createKey("vault"), f.TakeBackup()
	f.closeVault(publicKey)
	f.takeRetainedBackup()
	f.emptyOperatorDisks()
	f.requireListedClosing(f.RestoreBackup(earlierBackup), publicKey)
	f.AcceptLoss()
	f.requireVaultState(publicKey, ledger.VaultOpen)
}

func TestClosingThatOneOperatorReportsIsNeverOmittedFromACompleteListing(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	f.closeVault(publicKey)
	returnsRecords := true
	f.Intercept = func(m *refereetest.Message) {
		isFirstOperator := m.From == f.Genesis.Operators[0].SigningKey
		switch content := m.Content.(type) {
		case *message.Inventory:
			if !isFirstOperator {
				content.Entries = nil
			}
		case *message.RetainedRecords:
			if !isFirstOperator || !returnsRecords {
				content.Entries = nil
			}
		}
	}
	f.requireListedClosing(f.RestoreBackup(backup), publicKey)
	returnsRecords = false
	missing := f.RestoreBackup(backup)
	f.RequireEqual("the closing count without the certified record", len(missing.Closings), 0)
	f.RequireEqual("UnconfirmedKeyCount", int(missing.UnconfirmedKeyCount), 1)
}

// The API shows a vault as closed only once operators or a recorded backup hold its closing.
func TestOneCompletedClosingCallsForABackup(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	requireNeedsBackup := func(description string, expected bool) {
		f.Helper()
		actual := protocoltest.Require(f.Leader.GetView().NeedsBackup(f.Genesis.Administrators[0].Key))
		if actual != expected {
			t.Fatalf("NeedsBackup is %t %s, expected %t", actual, description, expected)
		}
	}
	f.requestClosing(f.createKey("vault"), false)
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")})
	requireNeedsBackup("during the delay", false)
	f.Loop.Advance(2 * testClosingDelay)
	requireNeedsBackup("after the closing", true)
	f.takeRetainedBackup()
	requireNeedsBackup("after a backup of the closing", false)
}
