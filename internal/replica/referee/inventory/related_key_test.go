package inventory_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
)

func TestSessionAtTheIndexOfALostOneIssuesAnotherKey(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	for range 10 {
		f.TakeBackup()
	}
	lost := f.createKey("vault")
	openIndex := f.GetKey(f.Leader, "vault").Session.OpenIndex
	f.RestoreBackup(backup)
	f.AcceptLoss()
	for f.Leader.GetView().Size < openIndex {
		f.TakeBackup()
	}
	publicKey := f.createKey("vault")
	f.RequireEqual("the open index", int(f.GetKey(f.Leader, "vault").Session.OpenIndex), int(openIndex))
	if bytes.Equal(publicKey, lost) {
		t.Fatalf("the vault has the lost key %x, expected another", lost)
	}
	f.RequireSharing(f.ExportShares(lost), lost, 0, len(f.Operators))
}

func TestRecoveryAbortsTheOpenSessionsOfTheBackup(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup, lost := createKeyDuringBackup(f.Cluster)
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.Loop.Advance(time.Minute)
	if counters := f.Leader.GetView().Counters; counters.Keys != 0 || counters.AbortedSessions != 1 {
		t.Fatalf("the counters are %+v, expected no key and 1 aborted session", counters)
	}
	if publicKey := f.createKey("late"); bytes.Equal(publicKey, lost) {
		t.Fatalf("the vault has the lost key %x, expected another", lost)
	}
	f.RequireSharing(f.ExportShares(lost), lost, 0, len(f.Operators))
}
