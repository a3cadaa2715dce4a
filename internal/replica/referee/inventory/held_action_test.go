package inventory_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// The recovery learns the change from the authority chain, and records it with another time than the lost ledger.
func TestAuthorityChangeThatTheLedgerHoldsIsNotListed(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	f.commitAction(ledgertest.NewAdministratorChange(f.Leader.GetView().GetAuthority(), "dana"))
	f.Intercept = func(m *refereetest.Message) {
		if page, isPage := m.Content.(*message.RetainedRecords); isPage {
			page.Entries = nil
		}
	}
	f.RequireEqual("the returned record count", len(f.RestoreBackup(backup).Records), 0)
	f.AcceptLossAsAdministrators()
	f.RequireEqual("the authority number", int(f.Leader.GetView().GetAuthority().Number), 1)
	f.Intercept = nil
	f.RequireEqual("the count of records that were not reinstated", len(f.ListMissingKeys(f.Leader).Records), 0)
}
