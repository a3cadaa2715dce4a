package inventory_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func dropOutcomeBatch(m *refereetest.Message) {
	m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m)
}

// losePendingReshare redraws the key of "vault", and recovers from backup. It returns a member of the lost committee
// that has only a pending share, and is still disconnected. isHolder is whether it also held the previous generation.
func (f fixture) losePendingReshare(backup []byte, isHolder bool) (absent protocol.OperatorID) {
	holders := make(map[protocol.OperatorID]bool)
	for _, holder := range f.GetKey(f.Leader, "vault").Session.Members {
		holders[holder.Operator] = true
	}
	f.Intercept = dropOutcomeBatch
	members := f.redrawKey("vault")
	for !members[absent] || holders[absent] != isHolder {
		if absent++; int(absent) == len(f.Operators) {
			f.Fatalf("the redraw has no member for isHolder=%t", isHolder)
		}
	}
	f.disconnectWithPendingShare(absent)
	f.RestoreBackup(backup)
	f.AcceptLoss()
	return absent
}

func (f fixture) disconnectWithPendingShare(id protocol.OperatorID) {
	key := f.Genesis.Operators[id].SigningKey
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = m.To == key || m.From == key }
	f.RestartOperator(id)
	f.Loop.Advance(3 * time.Second)
	f.RequireEqual("the pending share count before the recovery", f.CountPendingShares(), 1)
}

func (f fixture) reconnectOperator(id protocol.OperatorID) {
	f.Intercept = nil
	f.RestartOperator(id)
	f.Loop.Advance(time.Minute)
}

func (f fixture) requireNoLostShare(id protocol.OperatorID, publicKey []byte) {
	f.Helper()
	f.RequireEqual("the pending share count", f.CountPendingShares(), 0)
	f.RequireEqual("the unconfirmed share count", f.countUnconfirmedShares(id, publicKey), 0)
}

func TestAbsentOperatorKeepsTheShareOfALostReshareUntilTheNextReshare(t *testing.T) {
	for name, test := range map[string]struct{ isHolder, isListed bool }{
		"new member": {false, false}, "new member, listed": {false, true},
		"holder": {true, false}, "holder, listed": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, refereetest.Options{OperatorCount: 7})
			publicKey := f.createKey("vault")
			absent := f.losePendingReshare(f.TakeBackup(), test.isHolder)
			f.reconnectOperator(absent)
			if test.isListed {
				f.ListMissingKeys(f.Leader)
			}
			f.RequireSharing(f.exportAllGenerations(publicKey), publicKey, 1, 4)
			f.rotatePoolAndErase()
			f.Loop.Advance(time.Minute)
			f.requireNoLostShare(absent, publicKey)
		})
	}
}

func TestAbsentOperatorDropsTheShareOfALostReshareThatTheLedgerHasRepeated(t *testing.T) {
	f := startFixture(t, refereetest.Options{OperatorCount: 7})
	publicKey := f.createKey("vault")
	absent := f.losePendingReshare(f.TakeBackup(), false)
	f.redrawKey("vault")
	f.reconnectOperator(absent)
	f.requireNoLostShare(absent, publicKey)
}

func TestAbsentOperatorKeepsThePendingReshareOfALostKey(t *testing.T) {
	f := startFixture(t, refereetest.Options{OperatorCount: 7})
	backup, publicKey := f.TakeBackup(), f.createKey("vault")
	f.reconnectOperator(f.losePendingReshare(backup, false))
	f.createKey("vault")
	f.redrawKey("vault")
	f.rotatePoolAndErase()
	f.Loop.Advance(time.Minute)
	f.CutOperatorPower()
	f.RequireSharing(f.exportAllGenerations(publicKey), publicKey, 1, 4)
}

// The key follows the recovery, so its record would make the review drop a completed share of the open session.
func TestReconciliationKeepsThePendingShareOfASessionOfTheRestoredLedger(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.RestoreBackup(f.TakeBackup())
	f.Intercept = dropOutcomeBatch
	f.AcceptLoss()
	f.createKey("vault")
	f.RequireEqual("the pending share count of generation 0", f.CountPendingShares(), 4)
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m) || refereetest.HasType[*message.Endorsement](m)
	}
	f.StartReshare(f.Leader, "vault", 0)
	f.WaitUntil("all members store a share", time.Second, func() bool { return f.CountPendingShares() == 4+4 })
	f.Loop.Advance(time.Millisecond)
	f.Intercept = func(m *refereetest.Message) { // The members must not store their shares again.
		m.IsDropped = protocol.ContainsParty(f.Genesis.Coordinators, m.From) ||
			refereetest.HasType[*message.AcknowledgementSubmission](m)
	}
	f.CutOperatorPower()
	f.Loop.Advance(time.Second)
	f.RequireEqual("the stored share count", int(f.Operators[0].GetStatus().ShareCount), 1)
	f.RequireEqual("the open session count", int(f.Leader.GetView().Counters.OpenSessions), 1)
	f.RequireEqual("the pending share count after the reconciliation", f.CountPendingShares(), 4+4)
}

// The operator ends its reconciliation before it has the record of the first recovery, so the abort looks ordinary.
func TestKnownIssueAbsentOperatorKeepsTheShareOfAReshareThatAnEarlierRecoveryHasAborted(t *testing.T) {
	f := startFixture(t, refereetest.Options{OperatorCount: 7})
	f.createKey("vault")
	absent := f.GetKey(f.Leader, "vault").Session.Members[0].Operator
	f.Intercept = func(m *refereetest.Message) {
		if dropOutcomeBatch(m); refereetest.HasType[*message.Endorsement](m) {
			m.Delay = 100 * time.Millisecond
		}
	}
	call := f.StartReshare(f.Leader, "vault", 0)
	f.WaitUntil("the session opens", time.Second, func() bool { return f.Leader.GetView().Counters.OpenSessions == 1 })
	backup := f.TakeBackup()
	f.RequireSuccess(f.WaitForCall(call, 10*time.Second))
	f.disconnectWithPendingShare(absent)
	for range 2 {
		f.RestoreBackup(backup)
		f.AcceptLoss()
		f.Loop.Advance(time.Minute)
		backup = f.TakeBackup()
	}
	f.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.RetainedRecords](m) {
			m.Delay = 300 * time.Millisecond
		}
	}
	f.RestartOperator(absent)
	f.Loop.Advance(time.Minute)
	f.rotatePoolAndErase()
	f.Loop.Advance(time.Minute)
	knownissue.Bug{Name: "absent-operator-keeps-lost-share"}.ExpectFailure(t, func() error {
		if f.CountPendingShares() > 0 {
			return errors.New("the operator stores its pending share of the lost reshare after the erasure")
		}
		return nil
	})
}
