package inventory_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// loseKeysInTwoDisasters returns the keys of the second listing, by disaster.
func (f fixture) loseKeysInTwoDisasters() (first, second status.MissingKey) {
	backup := f.TakeBackup()
	firstKey := f.createKey("first")
	f.recoverReferee(backup)
	f.AcceptLossAsTenant()
	backup = f.TakeBackup()
	f.createKey("second")
	keys := f.RestoreBackup(backup).Keys
	f.RequireEqual("the missing key count", len(keys), 2)
	if keys[0].PublicKey != string(firstKey) {
		return keys[1], keys[0]
	}
	return keys[0], keys[1]
}

func TestListingMarksOnlyTheKeysOfAnEarlierRecoveryAsAbandoned(t *testing.T) {
	first, second := startFixture(t, refereetest.Options{}).loseKeysInTwoDisasters()
	if !first.IsAbandoned || second.IsAbandoned {
		t.Fatalf("IsAbandoned is %t and %t, expected true and false", first.IsAbandoned, second.IsAbandoned)
	}
}

func TestListingReportsTheSizeThatHonestOperatorsHaveSeen(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	f.requestClosing(publicKey, false)
	f.requestClosing(publicKey, true)
	f.Loop.Advance(5 * time.Second)
	lostSize, isForged := f.Leader.GetView().Size, false
	f.Intercept = func(m *refereetest.Message) {
		if inventory, isInventory := m.Content.(*message.Inventory); isInventory &&
			m.From == f.Genesis.Operators[0].SigningKey {
			inventory.Branch.PinnedSize, isForged = 1<<40, true
		}
	}
	if missing := f.RestoreBackup(backup); !isForged || missing.SeenLedgerSize != lostSize {
		t.Fatalf("SeenLedgerSize is %d, expected %d (forged: %t)", missing.SeenLedgerSize, lostSize, isForged)
	}
}

func TestListingRevealsALostReopeningThatNoOperatorHasSeen(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	publicKey := f.createKey("vault")
	f.requestClosing(publicKey, false)
	backup := f.TakeBackup()
	f.Loop.Advance(5 * time.Second)
	seenSize := f.Leader.GetView().Size
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m) }
	f.requestClosing(publicKey, true)
	missing := f.RestoreBackup(backup)
	knownissue.Bug{Name: "intact-recovery-loses-keys-silently"}.ExpectFailure(t, func() error {
		if missing.SeenLedgerSize <= seenSize {
			return errors.New("the listing does not show that a disk without the reopening has lost a write")
		}
		return nil
	})
}
