package inventory_test

import (
	"fmt"
	"testing"
	"time"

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

// revokeAfterLostAddition returns the backup of the recovery. The lost addition is dated clockLead ahead.
func (f fixture) revokeAfterLostAddition(clockLead time.Duration) []byte {
	backup := f.TakeBackup()
	f.CreateKeys(f.Leader, 10)
	f.setWallClockOffset(clockLead)
	f.commitAction(&record.AddTenant{Party: newCertificate("abandoned")})
	f.setWallClockOffset(0)
	f.abandonRecords(backup)
	f.commitAction(&record.AddTenant{Party: newCertificate("revoked")})
	f.commitAction(&record.RevokeTenant{Name: "other"})
	return backup
}

func TestRevocationOutranksOnlyTheLostCertificatesBeforeIt(t *testing.T) {
	clockLeads := map[protocol.Version]time.Duration{protocol.Version4: 0, protocol.Version5: time.Hour}
	for version, clockLead := range clockLeads {
		for _, hasNewBackup := range []bool{false, true} {
			t.Run(fmt.Sprintf("version %d, new backup %t", version, hasNewBackup), func(t *testing.T) {
				f := startFixture(t, refereetest.Options{ProtocolVersion: version})
				backup := f.revokeAfterLostAddition(clockLead)
				if hasNewBackup {
					backup = f.TakeBackup()
				}
				for range 2 {
					f.recoverReferee(backup)
					f.RequireSuccess(f.checkCertificate("abandoned", false))
				}
				f.commitAction(&record.AddTenant{Party: newCertificate("later")})
				f.recoverReferee(backup)
				f.RequireSuccess(f.checkCertificate("later", true))
				f.RequireSuccess(f.checkCertificate("abandoned", false))
			})
		}
	}
}

func TestRevocationOutranksAPostdatedCertificateAtVersion4(t *testing.T) {
	f := startFixture(t, refereetest.Options{ProtocolVersion: protocol.Version4})
	f.recoverReferee(f.revokeAfterLostAddition(time.Hour))
	knownissue.Bug{Name: "abandoned-records-displace-confirmed-ones"}.ExpectFailure(t, func() error {
		return f.checkCertificate("abandoned", false)
	})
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

func TestKnownIssueRecoveryLosesACertificateThatDependsOnAVersion3Revocation(t *testing.T) {
	f := startFixture(t, refereetest.Options{ProtocolVersion: protocol.Version3})
	f.commitAction(&record.AddTenant{Party: newCertificate("revoked")})
	backup := f.TakeBackup()
	f.commitAction(&record.RevokeTenant{Name: "other"})
	f.commitAction(&record.SetProtocolVersion{Version: protocol.Version5})
	f.commitAction(&record.AddTenant{Party: newCertificate("confirmed")})
	f.RequireSuccess(f.checkCertificate("confirmed", true))
	f.recoverReferee(backup)
	f.RequireEqual("the protocol version", int(f.Leader.GetView().ProtocolVersion), int(protocol.Version5))
	knownissue.Bug{Name: "confirmed-certificate-depends-on-version-3-action"}.ExpectFailure(t, func() error {
		return f.checkCertificate("confirmed", true)
	})
}
