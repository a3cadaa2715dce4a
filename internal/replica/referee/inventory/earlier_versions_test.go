package inventory_test

import (
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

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
