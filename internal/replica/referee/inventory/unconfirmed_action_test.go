package inventory_test

import (
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestUnconfirmedActionIsReinstatedOrListed(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup, tenant := f.TakeBackup(), f.Genesis.Tenants[0]
	f.withholdRecords(len(f.Operators))
	f.commitAction(&record.RevokeTenantKey{Party: tenant})
	f.RequireEqual("the confirming replica count", f.countConfirmingReplicas(), 0)
	missing := f.RestoreBackup(backup)
	f.Intercept = nil
	f.AcceptLoss()
	knownissue.Bug{Name: "known-5-last-action-lost-unlisted"}.ExpectFailure(t, func() error {
		if missing.IsComplete() && len(missing.Records) == 0 &&
			!f.Leader.GetView().Registry.FindTenantByKey(tenant.Key).IsRevoked {
			return errors.New("the certificate is valid again, and a complete list omits its revocation")
		}
		return nil
	})
}
