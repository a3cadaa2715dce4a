package inventory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (f fixture) waitForConfirmation() {
	f.WaitUntil("a replica confirms the records", 5*time.Second, func() bool { return f.countConfirmingReplicas() > 0 })
}

// The first recovery hears of the record from no operator, as can one with --accept-responses.
func TestSecondRecoveryReinstatesAConfirmedSpendingKeyThatTheFirstLost(t *testing.T) {
	for name, isLink := range map[string]bool{"link": true, "enrollment": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, refereetest.Options{})
			backup := f.TakeBackup()
			if isLink {
				f.enrollKey("leaked")
				backup = f.TakeBackup()
			}
			for range 20 { // The lost record then follows the ledger index of the first recovery.
				f.TakeBackup()
			}
			if isLink {
				f.commitTenantRecord(ledgertest.NewLink(f.Leader.GetView(), f.tenant, deriveSigner("successor")))
			} else {
				f.enrollKey("successor")
			}
			f.waitForConfirmation()
			f.abandonRecords(backup)
			f.TakeBackup()
			f.recoverReferee(f.TakeBackup())
			f.RequireSuccess(f.checkActiveKey("successor"))
		})
	}
}

func TestReplacementFromAPageWithoutTheRecoveryIsReinstated(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.enrollKey("leaked")
	f.abandonRecords(f.TakeBackup())
	f.Intercept = func(m *refereetest.Message) {
		if page, isPage := m.Content.(*message.RetainedRecords); isPage {
			page.Entries = slices.DeleteFunc(page.Entries, func(entry record.CertifiedEntry) bool {
				return entry.Index < page.StartIndex
			})
		}
	}
	f.CreateKeys(f.Leader, 10)
	backup := f.TakeBackup()
	f.commitTenantRecord(ledgertest.NewLink(f.Leader.GetView(), f.tenant, deriveSigner("successor")))
	f.waitForConfirmation()
	f.Intercept = nil
	f.recoverReferee(backup)
	f.RequireSuccess(f.checkActiveKey("successor"))
}
