package inventory_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// abandonRecords recovers from backup while the operators keep their records, but return none. They report no link
// until Intercept changes.
func (f fixture) abandonRecords(backup []byte) {
	registry := f.Leader.GetView().Registry
	f.Intercept = func(m *refereetest.Message) {
		if page, isPage := m.Content.(*message.RetainedRecords); isPage && registry.FindOperatorByKey(m.From) != nil {
			page.Entries = nil
		}
		dropLinkReport(m)
	}
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.Intercept = dropLinkReport
}

func dropLinkReport(m *refereetest.Message) {
	m.IsDropped = refereetest.HasType[*message.LinkReport](m)
}

func (f fixture) checkActiveKey(name string) error {
	active := protocoltest.Require(f.Leader.GetView().GetEnrollment(f.tenant)).Active
	if expected := ledgertest.EncodeKey(deriveSigner(name)); active == nil || !bytes.Equal(active.Key, expected) {
		return fmt.Errorf("the active credential is %+v, expected key %x", active, expected)
	}
	return nil
}

func TestAbandonedEnrollmentDoesNotDisplaceALaterOne(t *testing.T) {
	for _, version := range []protocol.Version{protocol.LatestVersion} {
		for _, hasNewBackup := range []bool{false, true} {
			t.Run(fmt.Sprintf("version %d, new backup %t", version, hasNewBackup), func(t *testing.T) {
				f := startFixture(t, refereetest.Options{ProtocolVersion: version})
				backup := f.TakeBackup()
				for index := 0; hasNewBackup && index < 4; index++ { // The enrollment then follows the new backup's size.
					f.TakeBackup()
				}
				f.enrollKey("abandoned")
				f.abandonRecords(backup)
				if hasNewBackup {
					backup = f.TakeBackup()
				}
				for range 8 {
					f.TakeBackup()
				}
				f.enrollKey("confirmed")
				f.recoverReferee(backup)
				f.RequireSuccess(f.checkActiveKey("confirmed"))
				f.recoverReferee(backup)
				f.RequireSuccess(f.checkActiveKey("confirmed"))
			})
		}
	}
}

func TestAbandonedClosingDoesNotCloseAReopenedVault(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKey, firstBackup := f.createKey("vault"), f.TakeBackup()
	f.closeVault(publicKey)
	for index := range 20 { // These move the first recovery beyond the closing's ledger index.
		f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty(fmt.Sprint("auditor-", index))})
	}
	registry := f.Leader.GetView().Registry
	f.Intercept = func(m *refereetest.Message) {
		if page, isPage := m.Content.(*message.RetainedRecords); isPage && registry.FindOperatorByKey(m.From) != nil {
			page.Entries = page.Entries[1:]
		}
	}
	f.recoverReferee(firstBackup)
	f.requireVaultState(publicKey, ledger.VaultOpen)
	f.Intercept = nil
	f.recoverReferee(firstBackup)
	f.requireVaultState(publicKey, ledger.VaultOpen)
}

// abandonReplacement leaves the spending key "kept" active, and returns the backup of the first recovery.
func (f fixture) abandonReplacement() []byte {
	f.enrollKey("kept")
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("former")})
	backup := f.TakeBackup()
	f.CreateKeys(f.Leader, 10)
	f.commitTenantRecord(ledgertest.NewLink(f.Leader.GetView(), f.tenant, deriveSigner("abandoned")))
	f.commitAction(&record.RevokeAuditor{Name: "former"})
	f.abandonRecords(backup)
	return backup
}

// confirmKey commits the link that Client.ReplaceSpendingKey signs for the active key after a recovery.
func (f fixture) confirmKey(name string) {
	link := ledgertest.NewLink(f.Leader.GetView(), f.tenant, deriveSigner(name)) // It has the lost link's sequence.
	link.Chain = ledgertest.ExtendChain(f.Genesis.ClusterID, link.Chain, deriveSigner(name),
		ledgertest.GetRecoveryKey(f.tenant))
	f.commitTenantRecord(link)
}

func TestConfirmationOutranksAnAbandonedReplacement(t *testing.T) {
	for _, hasNewBackup := range []bool{false, true} {
		t.Run(fmt.Sprint("new backup ", hasNewBackup), func(t *testing.T) {
			f := startFixture(t, refereetest.Options{})
			backup := f.abandonReplacement()
			f.confirmKey("kept")
			f.RequireSuccess(f.signMessage(f.createKey("vault"), "kept"))
			if hasNewBackup {
				backup = f.TakeBackup()
			}
			f.recoverReferee(backup)
			f.RequireSuccess(f.checkActiveKey("kept"))
			f.requireRevokedAuditor("former")
			f.RequireEqual("the count of records that were not reinstated", len(f.ListMissingKeys(f.Leader).Records), 1)
		})
	}
}

func TestAbandonedCertificateDoesNotUndoALaterRevocation(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup, abandoned := f.TakeBackup(), protocol.Party{Name: "other", Key: ledgertest.NewParty("abandoned").Key}
	f.CreateKeys(f.Leader, 10)
	f.commitAction(&record.AddTenant{Party: abandoned})
	f.abandonRecords(backup)
	backup = f.TakeBackup()
	f.commitAction(&record.AddTenant{Party: ledgertest.NewParty("other")})
	f.commitAction(&record.RevokeTenant{Name: "other"})
	f.recoverReferee(backup)
	if f.Leader.GetView().Registry.FindTenantByKey(abandoned.Key) != nil {
		t.Fatal("the revoked tenant has the certificate of the abandoned branch")
	}
}

func TestListingMarksAbandonedRecordsWhateverTheirTime(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.enrollKey("leaked")
	backup := f.TakeBackup()
	f.CreateKeys(f.Leader, 10)
	f.setWallClockOffset(2 * time.Hour)
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("abandoned")})
	f.setWallClockOffset(time.Hour)
	f.abandonRecords(backup)
	f.setWallClockOffset(0)
	backup = f.TakeBackup()
	linkIndex := f.Leader.GetView().Size
	f.commitTenantRecord(ledgertest.NewLink(f.Leader.GetView(), f.tenant, deriveSigner("successor")))
	records := f.RestoreBackup(backup).Records
	f.RequireEqual("the missing record count", len(records), 2)
	for _, missing := range records {
		if expected := missing.LedgerIndex != linkIndex; missing.IsAbandoned != expected {
			t.Errorf("IsAbandoned of %q is %t, expected %t", missing.Description, missing.IsAbandoned, expected)
		}
	}
}

// A tenant that polls the audit log by time has seen no such link between the recoveries.
func TestAbandonedLinkIsDatedWhenItIsReinstated(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.abandonReplacement()
	f.Loop.Advance(time.Minute)
	firstRecovery := protocoltest.Require(f.Leader.GetView().GetRecord(f.Leader.GetView().GetLatestRecovery().Index))
	f.recoverReferee(backup)
	f.RequireSuccess(f.checkActiveKey("abandoned"))
	view, linkCount := f.Leader.GetView(), 0
	for index := range view.Size {
		entry := protocoltest.Require(view.GetRecord(index))
		if _, isLink := entry.Body.(*record.ExtendChain); !isLink {
			continue
		}
		linkCount++
		if age := entry.Time.ToTime().Sub(firstRecovery.Time.ToTime()); age < time.Minute {
			t.Errorf("the link is dated %v after the first recovery, expected at least a minute", age)
		}
	}
	f.RequireEqual("the link count", linkCount, 1)
	f.RequireEqual("the count of records that were not reinstated", len(f.ListMissingKeys(f.Leader).Records), 0)
}
