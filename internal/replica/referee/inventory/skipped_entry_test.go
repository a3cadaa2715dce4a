package inventory_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// A record of an abandoned branch has no valid certificate once the replica keys that signed it are replaced.
func TestEntryWithoutAValidCertificateHidesNoLaterRecord(t *testing.T) {
	const auditorCount = 70
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	for index := range auditorCount {
		f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty(fmt.Sprint("former-", index))})
	}
	f.commitAction(&record.RevokeAuditor{Name: "former-1"})
	f.Intercept = func(m *refereetest.Message) {
		page, isPage := m.Content.(*message.RetainedRecords)
		if isPage && page.HasMore && protocol.ContainsParty(f.Genesis.Referees, m.To) {
			page.Entries = slices.Clone(page.Entries)
			page.Entries[0].Checkpoint.Approvals = page.Entries[0].Checkpoint.Approvals[:1]
		}
	}
	f.RequireEqual("the returned record count without the first addition", len(f.RestoreBackup(backup).Records),
		auditorCount)
	f.AcceptLoss()
	f.requireRevokedAuditor("former-1")
	f.createKey("later")
}
