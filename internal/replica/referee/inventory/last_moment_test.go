package inventory_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestHolderThatWasRetiredBeforeAnyListingCompletesItsShare(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup, late := f.TakeBackup(), f.Genesis.Operators[3]
	publicKey := createLateKey(f.Cluster, false)
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == late.SigningKey && refereetest.HasType[*message.InventoryRequest](m)
	}
	f.RequireEqual("the holder count in step 2", int(f.RestoreBackup(backup).Keys[0].HolderCount), 3)
	f.AcceptLoss()
	f.admitOperator("successor")
	f.commitAction(&record.Retire{Operator: late.Name})
	f.WaitUntil("the retirement completes", time.Minute, func() bool {
		return f.Leader.GetView().Registry.FindOperatorByKey(late.SigningKey).IsRemoved()
	})
	f.Loop.Advance(time.Minute)
	f.RequireEqual("the pending share count", f.CountPendingShares(), 1)

	f.Intercept = nil
	missing := f.ListMissingKeys(f.Leader)
	f.RequireEqual("the holder count after the retirement", int(missing.Keys[0].HolderCount), 4)
	f.RequireEqual("the responding operator count", int(missing.RespondingOperatorCount), 4)
	f.RequireSharing(f.ExportShares(publicKey), publicKey, 0, 4)
	f.createKey("later")
}

// checkLastReshareIsListed loses a disputed reshare that no outcome has reported, and restores the backup before it.
func (f fixture) checkLastReshareIsListed() error {
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	f.Loop.Advance(10 * time.Second)
	noticeCount, coordinators := 0, f.Genesis.Coordinators
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == f.Genesis.Operators[3].SigningKey || refereetest.HasType[*message.CertifiedOutcomeBatch](m)
		m.IsDropped = m.IsDropped || protocol.ContainsParty(coordinators, m.To) // No member endorses.
		if refereetest.HasType[*message.TranscriptNotice](m) && noticeCount < len(f.Operators) {
			noticeCount, m.IsDropped = noticeCount+1, true
		}
	}
	f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, "vault", 0), 10*time.Second))
	f.RequireEqual("the disputed session count", int(f.Leader.GetView().Counters.DisputedSessions), 1)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = true }
	f.CutOperatorPower()
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m) }
	if keys := f.RestoreBackup(backup).Keys; len(keys) != 1 || keys[0].PublicKey != string(publicKey) ||
		keys[0].Generation != 1 {
		return fmt.Errorf("the missing keys are %+v, expected generation 1 of %x", keys, publicKey)
	}
	return nil
}

func TestDisputedReshareOfTheLastMomentIsListed(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.RequireSuccess(f.checkLastReshareIsListed())
	f.Intercept = nil
	f.AcceptLoss()
	f.createKey("later")
}

func TestAbsentMemberSyncsItsShareOfADisputedKeyAtOnce(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup, absent := f.TakeBackup(), f.Genesis.Operators[3].SigningKey
	f.Loop.Advance(10 * time.Second)
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == absent && !refereetest.HasType[*message.CertifiedOutcomeBatch](m)
	}
	f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, "vault"), 10*time.Second))
	f.RequireEqual("the disputed session count", int(f.Leader.GetView().Counters.DisputedSessions), 1)
	publicKey := f.GetKey(f.Leader, "vault").Record.PublicKey
	f.Loop.Advance(100 * time.Millisecond)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = true }
	f.CutOperatorPower()
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m) }
	f.RestoreBackup(backup)
	f.RequireSharing(f.ExportShares(publicKey), publicKey, 0, 4)
}

// One member is absent. Of the three that have acknowledged the key, one lies, and exports nothing.
func TestDisputedKeyOfTheLastMomentIsExportedDespiteALiar(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup, absent := f.TakeBackup(), f.Genesis.Operators[3].SigningKey
	f.Loop.Advance(10 * time.Second)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = m.To == absent }
	f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, "vault"), 10*time.Second))
	f.RequireEqual("the disputed session count", int(f.Leader.GetView().Counters.DisputedSessions), 1)
	publicKey := f.GetKey(f.Leader, "vault").Record.PublicKey
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = true }
	f.CutOperatorPower()
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m) }
	f.RequireEqual("the missing key count", len(f.RestoreBackup(backup).Keys), 1)
	knownissue.Bug{Name: "liar-withholds-lost-disputed-key"}.ExpectFailure(t, func() error {
		if honestCount := len(f.ExportShares(publicKey)) - 1; honestCount < int(f.Genesis.Threshold) {
			return fmt.Errorf("%d honest members export a share, and the threshold is %d", honestCount, f.Genesis.Threshold)
		}
		return nil
	})
}

// One member of a unanimous key loses its disk in the disaster. Another one lies, and exports nothing.
func TestKnownIssueLiarAndLostDiskLeaveALostKeyWithTooFewShares(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	publicKey := createLateKey(f.Cluster, false)
	f.RestoreOperator(0)
	f.RequireEqual("the missing key count", len(f.RestoreBackup(backup).Keys), 1)
	shares := f.ExportShares(publicKey)
	f.RequireSharing(shares, publicKey, 0, 3)
	knownissue.Bug{Name: "liar-withholds-lost-disputed-key"}.ExpectFailure(t, func() error {
		if honestCount := len(shares) - 1; honestCount < int(f.Genesis.Threshold) {
			return fmt.Errorf("%d honest members export a share, and the threshold is %d", honestCount, f.Genesis.Threshold)
		}
		return nil
	})
}
