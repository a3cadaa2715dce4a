package inventory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// eraseClosedKey closes the vault of publicKey, and returns once no operator has a share of it.
func (f fixture) eraseClosedKey(publicKey []byte) {
	f.Helper()
	f.closeVault(publicKey)
	f.rotatePoolAndErase()
	f.RequireEqual("the share count after the erasure", len(f.exportAllGenerations(publicKey)), 0)
}

func TestVaultWithoutSharesStaysClosedAcrossRecoveriesFromAnOutdatedBackup(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	closed, open, backup := f.createKey("closed"), f.createKey("open"), f.TakeBackup()
	f.eraseClosedKey(closed)
	f.commitAction(ledgertest.NewAdministratorChange(f.Leader.GetView().GetAuthority(), "dana"))
	f.CutOperatorPower()
	for range 2 {
		f.requireReinstatedClosing(backup, closed)
		f.requireVaultState(open, ledger.VaultOpen)
	}
	f.createKey("later")
}

// After each later backup, operators delete their ordinary copy of the reinstated closing. The next disaster precedes
// their next erasure.
func TestReinstatedErasedClosingOutlastsLaterBackups(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	f.eraseClosedKey(publicKey)
	for range 3 {
		f.requireReinstatedClosing(backup, publicKey)
		f.TakeBackup()
		f.Loop.Advance(200 * time.Millisecond)
	}
}

func TestSeveralPagesOfErasedClosingsAreReinstated(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	var publicKeys [][]byte
	for index := range 70 {
		publicKeys = append(publicKeys, f.createKey(fmt.Sprint("vault-", index)))
	}
	backup := f.TakeBackup()
	for _, publicKey := range publicKeys[1:] {
		f.requestClosing(publicKey, false)
	}
	f.eraseClosedKey(publicKeys[0])
	f.recoverFromOutdatedBackup(backup)
	for _, publicKey := range publicKeys {
		f.requireVaultState(publicKey, ledger.VaultClosed)
	}
}

// For five seconds, each response is one to the earlier request, as if it had been in transit during the restart.
func TestLatePageWithoutErasedClosingsDoesNotCompleteTheCollection(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	f.eraseClosedKey(publicKey)
	f.RestoreBackup(backup)
	deadline := f.Loop.Now() + 5*time.Second
	f.Intercept = func(m *refereetest.Message) {
		if request, isRequest := m.Content.(*message.RetainedRecordRequest); isRequest && f.Loop.Now() < deadline {
			m.Content = &message.RetainedRecordRequest{StartIndex: request.StartIndex}
		}
	}
	f.AcceptLoss()
	f.requireVaultState(publicKey, ledger.VaultClosed)
}

// restoreWithOneHolder restores backup. Only one operator returns erased closings, and intercept gets its pages.
func (f fixture) restoreWithOneHolder(backup []byte, intercept func(*refereetest.Message)) {
	var holder signature.PublicKey
	isClosing := func(entry record.CertifiedEntry) bool {
		var decoded record.Record
		f.RequireSuccess(wire.Decode(entry.Entry, &decoded))
		return record.GetClosedKey(decoded.Body) != nil
	}
	f.Intercept = func(m *refereetest.Message) {
		page, isPage := m.Content.(*message.RetainedRecords)
		if !isPage || !page.IncludesErasedClosings || !slices.ContainsFunc(page.Entries, isClosing) {
			return
		}
		if holder == (signature.PublicKey{}) || holder == m.From {
			holder = m.From
			intercept(m)
		} else {
			page.Entries = slices.DeleteFunc(page.Entries, isClosing)
		}
	}
	f.RestoreBackup(backup)
}

func TestRecoveryWaitsForASlowHolderOfErasedClosings(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	f.eraseClosedKey(publicKey)
	f.restoreWithOneHolder(backup, func(m *refereetest.Message) { m.Delay = 30 * time.Second })
	f.AuthorizeRecovery(f.Replicas[0].GetView().ComputeCheckpoint())
	f.Loop.Advance(90 * time.Second)
	f.requireVaultState(publicKey, ledger.VaultClosed)
}

func TestHolderThatWithholdsErasedClosingsDoesNotBlockTheRecovery(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	f.eraseClosedKey(publicKey)
	f.restoreWithOneHolder(backup, func(m *refereetest.Message) { m.IsDropped = true })
	f.AuthorizeRecovery(f.Replicas[0].GetView().ComputeCheckpoint())
	f.WaitUntil("the ledger records the recovery", 150*time.Second, func() bool {
		return f.Replicas[0].GetView().GetLatestRecovery().Index > 0
	})
	knownissue.Bug{Name: "slow-holders-reopen-erased-vaults"}.ExpectFailure(t, func() error {
		vault := protocoltest.Require(f.Replicas[0].GetView().FindVaultByPublicKey(publicKey))
		if vault.Closing.State != ledger.VaultClosed {
			return fmt.Errorf("the vault without shares is %s, expected closed", vault.Closing.State)
		}
		return nil
	})
}

func TestRecoveryFromTheLatestBackupRequestsNoErasedClosing(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKey := f.createKey("vault")
	f.eraseClosedKey(publicKey)
	backup := f.TakeBackup()
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")})
	f.Intercept = func(m *refereetest.Message) {
		if request, isRequest := m.Content.(*message.RetainedRecordRequest); isRequest && request.IncludesErasedClosings {
			t.Errorf("the request is %+v, expected one without IncludesErasedClosings", request)
		}
	}
	f.RequireEqual("the returned record count", len(f.RestoreBackup(backup).Records), 1)
	f.AcceptLoss()
	f.requireVaultState(publicKey, ledger.VaultClosed)
}

// The leader's collection has started on an empty disk, and the closing follows an earlier recovery.
func TestLeaderThatCopiedTheOutdatedLedgerReinstatesAnErasedClosing(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.eraseClosedKey(publicKey)
	f.RestoreBackup(backup)
	restored := f.Genesis.Referees[0].Key
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == restored && refereetest.HasType[*message.RetainedRecords](m)
	}
	f.AuthorizeRecovery(f.Replicas[0].GetView().ComputeCheckpoint())
	f.Loop.Advance(10 * time.Second)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = m.To == restored || m.From == restored }
	f.Loop.Advance(20 * time.Second)
	f.Intercept = nil
	f.Loop.Advance(10 * time.Second)
	f.requireVaultState(publicKey, ledger.VaultClosed)
}

// An empty replica asks every operator of the genesis, and no longer asks a retired one once it has copied the ledger.
func TestRecoveryDoesNotAwaitErasedClosingsOfARetiredOperator(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	f.admitOperator("successor")
	f.commitAction(&record.Retire{Operator: f.Genesis.Operators[0].Name, Immediate: true})
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	f.eraseClosedKey(publicKey)
	f.RestoreBackup(backup)
	restored := f.Genesis.Referees[0].Key
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == restored && refereetest.HasType[*message.RetainedRecords](m)
	}
	f.AuthorizeRecovery(f.Replicas[0].GetView().ComputeCheckpoint())
	f.Loop.Advance(10 * time.Second)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = m.To == restored || m.From == restored }
	f.Loop.Advance(20 * time.Second)
	f.Intercept = nil
	f.Loop.Advance(10 * time.Second)
	f.requireVaultState(publicKey, ledger.VaultClosed)
}

func TestRecoveryWaitsForAHolderOfErasedClosingsThatReconnects(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	f.eraseClosedKey(publicKey)
	var holder signature.PublicKey
	isCutOff := true
	f.restoreWithOneHolder(backup, func(m *refereetest.Message) { holder, m.IsDropped = m.From, isCutOff })
	f.AuthorizeRecovery(f.Replicas[0].GetView().ComputeCheckpoint())
	f.Loop.Advance(10 * time.Second)
	for _, n := range f.Replicas {
		n.HandleDisconnect(holder)
	}
	f.Loop.Advance(10 * time.Second)
	isCutOff = false
	for _, n := range f.Replicas {
		n.HandleConnect(holder)
	}
	f.Loop.Advance(30 * time.Second)
	f.requireVaultState(publicKey, ledger.VaultClosed)
}
