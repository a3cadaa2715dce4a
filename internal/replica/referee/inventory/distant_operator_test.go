package inventory_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestOperatorsStoreRetainedRecordsThatArriveLate(t *testing.T) {
	for _, delay := range []time.Duration{600 * time.Millisecond, 4 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			f, pageCount := startFixture(t, refereetest.Options{}), 0
			f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")})
			backup := f.TakeBackup()
			f.Intercept = func(m *refereetest.Message) {
				if refereetest.HasType[*message.RetainedRecords](m) {
					m.Delay = delay
					pageCount++
				}
			}
			f.commitAction(&record.RevokeAuditor{Name: "auditor"})
			f.Loop.Advance(3 * delay)
			finalPageCount := pageCount
			f.Loop.Advance(time.Minute)
			if pageCount == 0 || pageCount != finalPageCount {
				t.Fatalf("%d pages were sent within three delays and %d later, expected some and none", finalPageCount,
					pageCount-finalPageCount)
			}
			f.Intercept = nil
			f.RestoreBackup(backup)
			f.AcceptLoss()
			f.requireRevokedAuditor("auditor")
		})
	}
}
