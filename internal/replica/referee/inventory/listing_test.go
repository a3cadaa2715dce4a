package inventory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// loseKeysOfNewOperators replaces three of four operators after a backup, and then issues two keys.
func (f fixture) loseKeysOfNewOperators() (backup []byte) {
	backup = f.TakeBackup()
	for index := range 3 {
		f.admitOperator(fmt.Sprint("added-", index))
		f.commitAction(&record.Retire{Operator: f.Genesis.Operators[index].Name})
	}
	f.createKey("first")
	f.createKey("second")
	return backup
}

func TestOperatorsThatWereAdmittedAfterTheBackupListTheirKeysAndReturnToThePool(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	missing := f.RestoreBackup(f.loseKeysOfNewOperators())
	if len(missing.Keys) != 2 || missing.OperatorCount != 7 || !missing.IsComplete() {
		t.Fatalf("the listing is %+v, expected 2 keys from all 7 operators", missing)
	}
	f.AcceptLoss()
	for id, operator := range f.Leader.GetView().Registry.Operators {
		if isActive := operator.Status == ledger.StatusActive; isActive != (id >= 3) {
			t.Errorf("operator %s is %s", operator.Name, operator.Status)
		}
	}
	f.createKey("later")
}

func TestOtherGenerationOfAListedKeyLeavesTheListingComplete(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	f.createKey("lost")
	isAdded := false
	f.Intercept = func(m *refereetest.Message) {
		inventory, isInventory := m.Content.(*message.Inventory)
		if isInventory && m.From == f.Genesis.Operators[0].SigningKey && len(inventory.Entries) > 0 {
			other := inventory.Entries[0]
			other.Generation++
			inventory.Entries, isAdded = append(inventory.Entries, other), true
		}
	}
	if missing := f.RestoreBackup(backup); !isAdded || len(missing.Keys) != 1 || !missing.IsComplete() {
		t.Fatalf("with isAdded=%t, the listing is %+v, expected a complete one with 1 key", isAdded, missing)
	}
}

func TestListingNamesASilentOperator(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	silent := f.Genesis.Operators[1]
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == silent.SigningKey }
	missing := f.ListMissingKeys(f.Leader)
	if !slices.Equal(missing.SilentOperators, []string{silent.Name}) || missing.IsComplete() {
		t.Fatalf("the listing is %+v, expected it to lack %s", missing, silent.Name)
	}
}

func TestLostKeyIsListedAndExportableAtEveryStep(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	other := protocol.Party{Name: "other", Key: ledgertest.NewParty("other").Key}
	f.commitAction(&record.AddTenant{Party: other})
	f.commitTenantRecord(ledgertest.NewEnroll(f.Leader.GetView(), other.Name, deriveSigner("other"),
		deriveSigner("credential"), nil)) // Every export now needs the referee.
	recorded, backup, lost := f.createKey("recorded"), f.TakeBackup(), f.createKey("lost")
	requireLostKey := func(step string) {
		t.Helper()
		if keys := f.ListMissingKeys(f.Replicas[0]).Keys; len(keys) != 1 || keys[0].PublicKey != string(lost) {
			t.Fatalf("the missing keys %s are %+v, expected %x", step, keys, lost)
		}
		f.RequireEqual("the export count "+step, f.countAuthorizedExports(lost), len(f.Operators))
	}
	f.RestoreBackup(backup)
	requireLostKey("before the recovery")
	f.RequireEqual("the export count of a key that one replica holds", f.countAuthorizedExports(recorded), 0)

	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.CertifiedAction](m) }
	f.AcceptLoss()
	requireLostKey("before the operators follow the recovery")

	f.Intercept = nil
	f.Loop.Advance(15 * time.Second)
	f.CreateKeys(f.Leader, 5)
	requireLostKey("after the recovery")
}

func TestPinnedLostKeyIsNotExportedOnTheWordOfStoppedReplicas(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.enrollKey("credential")
	backup, lost := f.TakeBackup(), f.createKey("lost")
	f.RestoreBackup(backup)
	f.RequireEqual("the export count", f.countAuthorizedExports(lost), 0)
}

func TestLastKeySurvivesAVRFKeyChangeAfterTheBackup(t *testing.T) {
	for _, version := range []protocol.Version{protocol.LatestVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			f := startFixture(t, refereetest.Options{ProtocolVersion: version})
			backup := f.TakeBackup()
			f.commitAction(ledgertest.NewVRFKeyChange(f.Genesis.GetAuthority(), "vrf-2"))
			publicKey := createLateKey(f.Cluster, false)
			f.RestoreBackup(backup)
			f.RequireSharing(f.ExportShares(publicKey), publicKey, 0, len(f.Operators))
		})
	}
}
