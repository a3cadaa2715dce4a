package inventory_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// A leader can be the only replica with a certified checkpoint for a while, so that every operator asks it for a page.
func TestOneReplicaCannotHideARevocationFromAllOperators(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("former")})
	backup, faulty, areOthersSilent := f.TakeBackup(), f.Genesis.Referees[0].Key, true
	f.Loop.Advance(5 * time.Second)
	f.Intercept = func(m *refereetest.Message) {
		page, isPage := m.Content.(*message.RetainedRecords)
		switch {
		case !isPage || !protocol.ContainsParty(f.Genesis.Referees, m.From):
		case m.From != faulty:
			m.IsDropped = areOthersSilent
		case len(page.Entries) < 2:
			m.IsDropped = true
		default:
			page.Entries = page.Entries[1:]
		}
	}
	f.commitAction(&record.RevokeAuditor{Name: "former"})
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("later")})
	f.Loop.Advance(5 * time.Second)
	areOthersSilent = false
	f.Loop.Advance(5 * time.Second)
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.requireRevokedAuditor("former")
}
