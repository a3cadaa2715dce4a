package inventory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// retireLostMember loses a redraw of the key of "vault" by recovering from backup, and retires an operator that only
// the lost committee has. The operator has a single epoch, so no erasure precedes that of its last secret.
func (f fixture) retireLostMember(backup []byte) (retired protocol.OperatorID) {
	f.Helper()
	holders := f.GetKey(f.Leader, "vault").Session.Members
	members := f.redrawKey("vault")
	for _, holder := range holders {
		delete(members, holder.Operator)
	}
	for !members[retired] {
		if retired++; int(retired) == len(f.Operators) {
			f.Fatal("the redraw has no new member")
		}
	}
	f.Loop.Advance(time.Minute)
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.Loop.Advance(time.Minute)
	f.retireMember(record.EpochID{Operator: retired})
	f.Loop.Advance(time.Minute)
	f.TakeBackup()
	return retired
}

func (f fixture) requireRetiredShare(id protocol.OperatorID, publicKey []byte, expectedEpochs ...uint32) {
	f.Helper()
	f.Loop.Advance(3 * time.Minute)
	if status := f.Operators[id].GetStatus(); status.Membership != "retired" ||
		!slices.Equal(status.StoredEpochs, expectedEpochs) {
		f.Fatalf("the status is %+v, expected a retired operator with the epochs %v", status, expectedEpochs)
	}
	f.RequireEqual("the unconfirmed share count", f.countUnconfirmedShares(id, publicKey), len(expectedEpochs))
}

func TestRetiredOperatorKeepsTheShareOfALostReshareUntilTheNextReshare(t *testing.T) {
	for _, version := range []protocol.Version{protocol.LatestVersion} {
		t.Run(fmt.Sprint("version-", version), func(t *testing.T) {
			f := startFixture(t, refereetest.Options{OperatorCount: 7, ProtocolVersion: version})
			publicKey := f.createKey("vault")
			retired := f.retireLostMember(f.TakeBackup())
			f.requireRetiredShare(retired, publicKey, 1)
			f.RestartOperator(retired)
			f.requireRetiredShare(retired, publicKey, 1)

			f.redrawKey("vault")
			f.requireRetiredShare(retired, publicKey)
			if isNeeded := f.Operators[retired].GetStatus().KeyFileNeeded; isNeeded != (version < protocol.LatestVersion) {
				t.Fatalf("KeyFileNeeded is %t at version %d", isNeeded, version)
			}
		})
	}
}

func TestRetiredOperatorKeepsTheReshareOfALostKey(t *testing.T) {
	f := startFixture(t, refereetest.Options{OperatorCount: 7})
	backup, publicKey := f.TakeBackup(), f.createKey("vault")
	retired := f.retireLostMember(backup)
	f.createKey("vault")
	f.redrawKey("vault")
	f.requireRetiredShare(retired, publicKey, 1)
	if status := f.Operators[retired].GetStatus(); !status.FinalErasureCertified || !status.KeyFileNeeded {
		t.Fatalf("the status is %+v, expected FinalErasureCertified and KeyFileNeeded", status)
	}
}
