package inventory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// loseKeyOfRetiredHolders loses a disputed key of operators 0 to 2, whose outcome none of them has received. Operator 0
// loses its disk, and retired leave the pool after the recovery.
func (f fixture) loseKeyOfRetiredHolders(retired []protocol.Admission) (publicKey []byte) {
	backup := f.TakeBackup()
	publicKey = createLateKey(f.Cluster, true)
	f.RestoreOperator(0)
	keys := f.RestoreBackup(backup).Keys
	if len(keys) != 1 || keys[0].HolderCount != 2 || keys[0].LedgerIndex != 0 {
		f.Fatalf("the missing keys are %+v, expected one with 2 holders and ledger index 0", keys)
	}
	f.AcceptLoss()
	for _, holder := range retired {
		f.admitOperator("successor-of-" + holder.Name)
		f.commitAction(&record.Retire{Operator: holder.Name})
		f.WaitUntil("the retirement completes", time.Minute, func() bool {
			return f.Leader.GetView().Registry.FindOperatorByKey(holder.SigningKey).IsRemoved()
		})
	}
	return publicKey
}

func (f fixture) dropMessagesTo(operators []protocol.Admission) {
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = slices.ContainsFunc(operators, func(o protocol.Admission) bool { return o.SigningKey == m.To })
	}
}

func TestListingIsIncompleteWhileARetiredHolderCouldConfirmAKey(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	retired := f.Genesis.Operators[1:2]
	publicKey := f.loseKeyOfRetiredHolders(retired)
	f.dropMessagesTo(retired)
	if missing := f.ListMissingKeys(f.Leader); len(missing.Keys) != 0 || len(missing.SilentOperators) != 0 ||
		missing.UnconfirmedKeyCount != 1 || missing.IsComplete() {
		t.Fatalf("the listing is %+v, expected 1 unconfirmed key and no silent operator", missing)
	}
	f.Intercept = nil
	if missing := f.ListMissingKeys(f.Leader); len(missing.Keys) != 1 || missing.Keys[0].PublicKey != string(publicKey) ||
		!missing.IsComplete() {
		t.Fatalf("the listing is %+v, expected a complete one with %x", missing, publicKey)
	}
}

func TestReportBelowTheLimitIsUnconfirmedOnlyIfAnOperatorHasNotResponded(t *testing.T) {
	f := startFixture(t, refereetest.Options{OperatorCount: 5})
	publicKey, retired := f.createKey("vault"), f.Genesis.Operators[4]
	f.commitAction(&record.Retire{Operator: retired.Name, Immediate: true})
	f.Loop.Advance(time.Minute)
	for name, entries := range map[string][]message.InventoryEntry{
		"no report": nil,
		"a key":     {{PublicKey: "another key"}},
		"a reshare": {{PublicKey: string(publicKey), Generation: 9}},
	} {
		for _, isStopped := range []bool{false, true} {
			f.Intercept = func(m *refereetest.Message) {
				m.IsDropped = isStopped && m.To == retired.SigningKey
				inventory, isInventory := m.Content.(*message.Inventory)
				if isInventory && m.From == f.Genesis.Operators[0].SigningKey {
					inventory.Entries = append(inventory.Entries, entries...)
				}
			}
			missing := f.ListMissingKeys(f.Leader)
			if expected := !isStopped || entries == nil; missing.IsComplete() != expected || len(missing.Keys) != 0 {
				t.Errorf("with %s and isStopped=%t, the listing is %+v, expected no key and IsComplete=%t", name, isStopped,
					missing, expected)
			}
		}
	}
}

func TestKnownIssueListingOmitsAKeyThatOnlyStoppedRetiredOperatorsHold(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	retired := f.Genesis.Operators[1:3]
	f.loseKeyOfRetiredHolders(retired)
	f.dropMessagesTo(retired)
	missing := f.ListMissingKeys(f.Leader)
	knownissue.Bug{Name: "later-listing-omits-a-disputed-key"}.ExpectFailure(t, func() error {
		if len(missing.Keys) == 0 && missing.IsComplete() {
			return fmt.Errorf("the listing is complete without the lost key: %+v", missing)
		}
		return nil
	})
}
