package inventory_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// losePendingReshare recovers from a backup before a redraw. It returns a new member of the lost committee, which has
// only a pending share, and reconnects after the recovery.
func (f fixture) losePendingReshare() (publicKey []byte, absent protocol.OperatorID) {
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	holders := f.GetKey(f.Leader, "vault").Session.Members
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m) }
	newMembers := f.redrawKey("vault")
	for _, holder := range holders {
		delete(newMembers, holder.Operator)
	}
	if len(newMembers) == 0 {
		f.Fatal("the redraw has no new member")
	}
	for id := range newMembers {
		absent = max(absent, id)
	}
	key := f.Genesis.Operators[absent].SigningKey
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = m.To == key || m.From == key }
	f.RestartOperator(absent)
	f.Loop.Advance(3 * time.Second)
	f.RequireEqual("the pending share count before the recovery", f.CountPendingShares(), 1)
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.Intercept = nil
	f.RestartOperator(absent)
	f.Loop.Advance(time.Minute)
	return publicKey, absent
}

func TestKnownIssueAbsentOperatorKeepsTheShareOfALostReshare(t *testing.T) {
	for _, isListed := range []bool{false, true} {
		t.Run(fmt.Sprint("isListed=", isListed), func(t *testing.T) {
			f := startFixture(t, refereetest.Options{OperatorCount: 7})
			publicKey, absent := f.losePendingReshare()
			if isListed { // The listing completes the pending share.
				f.ListMissingKeys(f.Leader)
			}
			f.rotatePoolAndErase()
			f.Loop.Advance(time.Minute)
			knownissue.Bug{Name: "absent-operator-keeps-lost-share"}.ExpectFailure(t, func() error {
				switch {
				case isListed && f.countUnconfirmedShares(absent, publicKey) > 0:
					return errors.New("the operator exports its share of the lost reshare after the erasure")
				case !isListed && f.CountPendingShares() > 0:
					return errors.New("the operator stores its pending share of the lost reshare after the erasure")
				}
				return nil
			})
		})
	}
}
