package inventory_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// checkLossIsReported restores backup, and returns an error unless the listing makes `recover --intact` refuse it.
func (f fixture) checkLossIsReported(backup []byte) error {
	missing := f.RestoreBackup(backup)
	f.RequireEqual("the silent operator count", len(missing.SilentOperators), 0)
	if size := f.Replicas[0].GetView().Size; missing.SeenLedgerSize <= size &&
		len(missing.Keys)+len(missing.Closings)+len(missing.Records) == 0 {
		return fmt.Errorf("the listing reports nothing beyond ledger size %d", size)
	}
	return nil
}

func TestListingReportsLostRequests(t *testing.T) {
	for _, version := range []protocol.Version{protocol.LatestVersion} {
		for _, kind := range []string{"signature", "closing request", "reopening"} {
			t.Run(fmt.Sprintf("%s at version %d", kind, version), func(t *testing.T) {
				f := startFixture(t, refereetest.Options{ProtocolVersion: version})
				f.enrollKey("spending")
				publicKey := f.createKey("vault")
				if kind == "reopening" {
					f.requestClosing(publicKey, false)
				}
				backup := f.TakeBackup()
				if kind == "signature" {
					f.RequireSuccess(f.signMessage(publicKey, "spending"))
				} else {
					f.requestClosing(publicKey, kind == "reopening")
				}
				f.Loop.Advance(5 * time.Second)
				if err := f.checkLossIsReported(backup); version == protocol.LatestVersion {
					f.RequireSuccess(err)
				} else {
					knownissue.Bug{Name: "intact-recovery-loses-keys-silently"}.ExpectFailure(t, func() error { return err })
				}
			})
		}
	}
}

// The fault limit of this cluster is 1.
func TestListingReportsALostRequestThatFewOperatorsHaveSeen(t *testing.T) {
	for _, witnessCount := range []int{1, 2} {
		t.Run(fmt.Sprint(witnessCount), func(t *testing.T) {
			f := startFixture(t, refereetest.Options{})
			publicKey := f.createKey("vault")
			f.Intercept = func(m *refereetest.Message) {
				for _, other := range f.Genesis.Operators[witnessCount:] {
					m.IsDropped = m.IsDropped || m.To == other.SigningKey && refereetest.HasType[*message.CertifiedOutcomeBatch](m)
				}
			}
			backup := f.TakeBackup()
			f.requestClosing(publicKey, false)
			f.Loop.Advance(5 * time.Second)
			if err := f.checkLossIsReported(backup); witnessCount > 1 {
				f.RequireSuccess(err)
			} else {
				knownissue.Bug{Name: "intact-recovery-loses-keys-silently"}.ExpectFailure(t, func() error { return err })
			}
		})
	}
}

func TestRecoveryKeepsAKeyThatItsBackupLacks(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup, publicKey := f.TakeBackup(), f.createKey("vault")
	f.recoverReferee(backup)
	f.RequireSharing(f.ExportShares(publicKey), publicKey, 0, 4)
	knownissue.Bug{Name: "key-after-the-backup-is-lost"}.ExpectFailure(t, func() error {
		_, err := f.Leader.GetView().FindVaultByPublicKey(publicKey)
		if !errors.Is(err, ledger.ErrNotFound) {
			f.RequireSuccess(err)
		}
		return err
	})
}
