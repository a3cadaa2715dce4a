package inventory_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestLostVaultGetsNoSecondKeyAtVersion4(t *testing.T) {
	f := startFixture(t, refereetest.Options{ProtocolVersion: protocol.Version4})
	backup := f.TakeBackup()
	f.createKey("lost")
	f.recoverReferee(backup)
	f.RequireEqual("the restored key count", int(f.Leader.GetView().Counters.Keys), 0)
	knownissue.Bug{Name: "second-key-before-version-5"}.ExpectFailure(t, func() error {
		if f.WaitForCall(f.StartCreate(f.Leader, "lost"), 10*time.Second) == nil {
			return errors.New("the vault has a second key, although its tenant has not accepted the loss")
		}
		return nil
	})
}

func TestRevocationSurvivesARecoveryAtVersion3(t *testing.T) {
	f := startFixture(t, refereetest.Options{ProtocolVersion: protocol.Version3})
	backup, tenant := f.TakeBackup(), f.Genesis.Tenants[0]
	f.commitAction(&record.RevokeTenantKey{Party: tenant})
	f.recoverReferee(backup)
	knownissue.Bug{Name: "known-5-version-3-revocation-undone"}.ExpectFailure(t, func() error {
		if !f.Leader.GetView().Registry.FindTenantByKey(tenant.Key).IsRevoked {
			return errors.New("the revoked certificate is valid again")
		}
		return nil
	})
}
