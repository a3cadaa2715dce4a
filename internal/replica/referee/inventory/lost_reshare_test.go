package inventory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// loseHolderReplacements restores a key whose lost reshares replaced two of its four holders, at a threshold of three.
func (f fixture) loseHolderReplacements() (publicKey []byte, lostGeneration uint32) {
	f.enrollKey("spending")
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	for _, holder := range f.Genesis.Operators[:2] {
		f.admitOperator("successor-of-" + holder.Name)
		f.commitAction(&record.Retire{Operator: holder.Name, Immediate: true})
		f.Loop.Advance(time.Minute)
	}
	f.RequireSuccess(f.signMessage(publicKey, "spending"))
	for _, key := range f.RestoreBackup(backup).Keys {
		lostGeneration = max(lostGeneration, key.Generation)
	}
	f.RequireEqual("the latest lost generation", int(lostGeneration), 2)
	f.AcceptLoss()
	return publicKey, lostGeneration
}

func TestHoldersThatJoinedInALostReshareExportIt(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	publicKey, lostGeneration := f.loseHolderReplacements()
	f.createKey("later")
	for _, isRefereeDown := range []bool{false, true} {
		f.Intercept = func(m *refereetest.Message) { m.IsDropped = isRefereeDown }
		var shares []*operator.Share
		for _, share := range f.ExportShares(publicKey) {
			shares = append(append(shares, share), share.OtherGenerations...)
		}
		f.RequireSharing(shares, publicKey, lostGeneration, 4)
		if slices.ContainsFunc(shares, func(s *operator.Share) bool { return s.Generation > 0 && !s.IsUnconfirmed }) {
			t.Error("IsUnconfirmed is false for a share of a lost generation")
		}
	}
}

func TestKeySignsAfterTheLossOfItsHolderReplacements(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	publicKey, _ := f.loseHolderReplacements()
	knownissue.Bug{Name: "replaced-holders-block-signing"}.ExpectFailure(t, func() error {
		return f.signMessage(publicKey, "spending")
	})
}
