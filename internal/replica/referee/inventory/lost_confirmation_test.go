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

func TestRecordIsConfirmedAfterMessageLossWithoutReconnection(t *testing.T) {
	for name, isDropped := range map[string]func(*refereetest.Message) bool{
		"notices":       refereetest.HasType[*message.RetentionNotice],
		"confirmations": refereetest.HasType[*message.RetentionConfirmation],
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, refereetest.Options{})
			f.Intercept = func(m *refereetest.Message) { m.IsDropped = isDropped(m) }
			f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("added")})
			if f.pollLeaderConfirmation() {
				t.Fatalf("the leader confirms the record although all %s are dropped", name)
			}
			f.Intercept = nil
			f.Loop.Advance(5 * time.Second)
			if !f.pollLeaderConfirmation() {
				t.Fatal("the leader does not confirm the record after the message loss has ended")
			}
		})
	}
}

func TestRetentionNoticeIsRepeatedWithBackoff(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	leader := f.Genesis.Referees[slices.Index(f.Replicas, f.Leader)].Key
	noticeCount := 0
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.RetentionConfirmation](m)
		if refereetest.HasType[*message.RetentionNotice](m) && m.From == leader && m.To == f.Genesis.Operators[0].SigningKey {
			noticeCount++
		}
	}
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("added")})
	f.Loop.Advance(time.Second)
	noticeCount = 0
	for range 10 {
		f.pollLeaderConfirmation()
	}
	f.RequireEqual("the number of the leader's repeated notices in 20 s", noticeCount, 2)
}
