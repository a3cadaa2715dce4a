package inventory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// Exactly three of four members sync a disputed key. One then receives notices of other transcripts of that session.
func TestStaleNoticeKeepsTheShareOfAnAcknowledgedKey(t *testing.T) {
	for name, test := range map[string]struct{ noticeCount, expectedPendingCount int }{
		"one notice": {1, 2 + 2}, "more notices than rows": {40, 2 + 17},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, refereetest.Options{})
			backup, absent, member := f.TakeBackup(), f.Genesis.Operators[3].SigningKey, f.Genesis.Operators[0].SigningKey
			f.Loop.Advance(10 * time.Second)
			var notice *message.TranscriptNotice
			f.Intercept = func(m *refereetest.Message) {
				m.IsDropped = m.To == absent || refereetest.HasType[*message.CertifiedOutcomeBatch](m)
				if content, isNotice := m.Content.(*message.TranscriptNotice); isNotice && m.To == member {
					notice = content
				}
			}
			f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, "vault"), 10*time.Second))
			f.RequireEqual("the disputed session count", int(f.Leader.GetView().Counters.DisputedSessions), 1)
			publicKey, original := f.GetKey(f.Leader, "vault").Record.PublicKey, *notice
			for index := range test.noticeCount {
				stale := original // Other header digests yield another offset, and so another key.
				stale.Excerpt.HeaderDigests = slices.Clone(original.Excerpt.HeaderDigests)
				stale.Excerpt.HeaderDigests[0] ^= byte(index + 1)
				f.SendMessage(f.Leader.GetIdentityKey(), member, &stale)
			}
			f.Loop.Advance(100 * time.Millisecond)
			pendingCount := f.CountPendingShares()
			f.Intercept = func(m *refereetest.Message) { m.IsDropped = true }
			f.CutOperatorPower()
			f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m) }
			f.RestoreBackup(backup)
			f.RequireSharing(f.ExportShares(publicKey), publicKey, 0, 3)
			f.RequireEqual("the pending share count before the power loss", pendingCount, test.expectedPendingCount)
			f.RequireEqual("the pending share count after the listing", f.CountPendingShares(), 0)
			f.Intercept = nil
			f.AcceptLoss()
			f.createKey("later")
		})
	}
}
