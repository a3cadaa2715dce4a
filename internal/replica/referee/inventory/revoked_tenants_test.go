package inventory_test

import (
	"fmt"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func newCertificate(keyName string) protocol.Party {
	return protocol.Party{Name: "other", Key: ledgertest.NewParty(keyName).Key}
}

func (f fixture) checkCertificate(keyName string, expectsValid bool) error {
	tenant := f.Leader.GetView().Registry.FindTenantByKey(newCertificate(keyName).Key)
	if isValid := tenant != nil && !tenant.IsRevoked; isValid != expectsValid {
		return fmt.Errorf("the validity of certificate %q is %t, expected %t", keyName, isValid, expectsValid)
	}
	return nil
}

func TestKnownIssueRevocationWithoutAnActiveCertificateDoesNotOutrankALostOne(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.commitAction(&record.AddTenant{Party: newCertificate("revoked")})
	f.commitAction(&record.RevokeTenant{Name: "other"})
	backup := f.TakeBackup()
	f.CreateKeys(f.Leader, 10)
	f.commitAction(&record.AddTenant{Party: newCertificate("abandoned")})
	f.abandonRecords(backup)
	f.RequireSuccess(f.checkCertificate("abandoned", false))
	f.commitAction(&record.RevokeTenant{Name: "other"})
	f.recoverReferee(backup)
	knownissue.Bug{Name: "unrecorded-revocation-admits-lost-certificate"}.ExpectFailure(t, func() error {
		return f.checkCertificate("abandoned", false)
	})
}
