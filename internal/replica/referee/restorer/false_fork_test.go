package restorer_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// The announcements of the last resort and the outcome batches are built concurrently, so either can leave first.
func TestLateAnnouncementOfALastResortLeavesNoProofOfAFork(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	f.createKey("lost")
	f.Loop.Advance(time.Second)
	late, lateKey := f.Operators[3], f.Genesis.Operators[3].SigningKey
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = m.To == lateKey || m.From == lateKey }
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.CreateKeys(f.Leader, 3)

	// Only an announcement that directly precedes a batch arrives, as if all others were still being built.
	var previous *refereetest.Message
	var previousTime time.Duration
	batchCount := 0
	f.Intercept = func(m *refereetest.Message) {
		announcement, isAdjacent := previous, previousTime == f.Loop.Now()
		previous, previousTime = nil, f.Loop.Now()
		if m.To == lateKey && refereetest.HasType[*message.CertifiedAction](m) {
			previous, m.IsDropped = m, true
		} else if m.To == lateKey && refereetest.HasType[*message.CertifiedOutcomeBatch](m) {
			batchCount++
			if announcement != nil && isAdjacent && announcement.From == m.From && len(f.Sent) > 2 &&
				f.Sent[len(f.Sent)-2] == announcement {
				late.HandleMessage(m.From, announcement.Content)
			}
		}
	}
	f.WaitUntil("a batch is sent", time.Minute, func() bool { return batchCount > 0 })
	f.Loop.Advance(time.Second)
	if status := late.GetStatus(); len(status.Forks) > 0 || !status.NeedsReset {
		t.Fatalf("the operator has %d proofs of a fork, and NeedsReset is %t; expected none and true", len(status.Forks),
			status.NeedsReset)
	}
	f.Intercept = nil
	f.ResetOperators()
	f.RequireSuccess(late.CheckReadiness())
}
