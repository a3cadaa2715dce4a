package inventory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// dropOutcomeBatches keeps every operator's cursor and pinned checkpoint, so that no reconciliation ends.
func (f fixture) dropOutcomeBatches() {
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m) }
}

// findMissingKey restores backup, and returns the entry of publicKey in the listing.
func (f fixture) findMissingKey(backup, publicKey []byte) status.MissingKey {
	f.Helper()
	keys := f.RestoreBackup(backup).Keys
	index := slices.IndexFunc(keys, func(key status.MissingKey) bool { return key.PublicKey == string(publicKey) })
	if index < 0 {
		f.Fatalf("the listing of %d keys lacks key %x", len(keys), publicKey)
	}
	return keys[index]
}

func TestListingMarksAnAbandonedKeyDuringAReconciliation(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup, publicKey := f.TakeBackup(), f.createKey("lost")
	f.dropOutcomeBatches()
	f.recoverReferee(backup)
	key := f.findMissingKey(f.TakeBackup(), publicKey)
	knownissue.Bug{Name: "intact-refuses-during-replay"}.ExpectFailure(t, func() error {
		if !key.IsAbandoned {
			return fmt.Errorf("ledger index %d of an abandoned branch counts as one of the current branch", key.LedgerIndex)
		}
		return nil
	})
}

// requireCurrentKey fails the test unless `recover --intact --accept-loss` would refuse backup because of publicKey,
// both before and after a restart of the operators.
func (f fixture) requireCurrentKey(backup, publicKey []byte) {
	f.Helper()
	for restartCount := range 2 {
		key := f.findMissingKey(backup, publicKey)
		if size := f.Replicas[0].GetView().Size; key.IsAbandoned || key.LedgerIndex < size {
			f.Errorf("after %d restarts, IsAbandoned is %t and LedgerIndex is %d, expected false and at least %d",
				restartCount, key.IsAbandoned, key.LedgerIndex, size)
		}
		for id := range f.Operators {
			f.RestartOperator(protocol.OperatorID(id))
		}
	}
}

func TestCheckpointResetDoesNotAbandonAKeyOfTheRecoveredBranch(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.recoverReferee(f.TakeBackup())
	f.AcceptLossAsTenant()
	backup, publicKey := f.TakeBackup(), f.createKey("current")
	f.dropOutcomeBatches()
	for _, n := range f.Operators {
		n.ReplayOutcomes(true)
	}
	f.requireCurrentKey(backup, publicKey)
}

func TestDelayedRecoveryNoticeDoesNotAbandonAKeyOfTheRecoveredBranch(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.dropOutcomeBatches() // The recovered branch then extends every pinned checkpoint.
	f.RestoreBackup(f.TakeBackup())
	var notices []*refereetest.Message
	f.Intercept = func(m *refereetest.Message) {
		if m.IsDropped = refereetest.HasType[*message.CertifiedAction](m); m.IsDropped {
			notices = append(notices, m)
		}
	}
	f.AcceptLoss()
	backup, publicKey := f.TakeBackup(), f.createKey("current")
	f.dropOutcomeBatches()
	for _, notice := range notices {
		f.SendMessage(notice.From, notice.To, notice.Content)
	}
	f.Loop.Advance(time.Second)
	f.requireCurrentKey(backup, publicKey)
}
