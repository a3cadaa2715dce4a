package inventory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/tools/rescue"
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

// buildStaleNotice returns a notice of another sharing of the same key, whose polynomial is larger by delta * x.
func buildStaleNotice(
	g group.Group, notice message.TranscriptNotice, index protocol.Index, delta int,
) *message.TranscriptNotice {
	excerpt, size := &notice.Excerpt, g.GetPointSize()
	linear := protocoltest.Require(g.DecodePoint(excerpt.Commitments[size : 2*size]))
	linear.Add(linear, g.NewPoint().MultiplyBase(g.NewScalar().SetUint64(uint64(delta))))
	excerpt.Commitments = slices.Concat(excerpt.Commitments[:size], linear.Append(nil), excerpt.Commitments[2*size:])
	ciphertext := protocoltest.Require(g.DecodeScalar(excerpt.Ciphertext))
	excerpt.Ciphertext = ciphertext.Add(ciphertext, g.NewScalar().SetUint64(uint64(delta)*uint64(index))).Append(nil)
	excerpt.HeaderDigests = slices.Clone(excerpt.HeaderDigests)
	excerpt.HeaderDigests[0] ^= byte(delta)
	return &notice
}

// Exactly three of four members sync a disputed reshare. Two of them then receive notices of other transcripts.
func TestStaleNoticeKeepsTheShareOfAnAcknowledgedReshare(t *testing.T) {
	for name, test := range map[string]struct {
		noticeCount int
		isKeyLost   bool
	}{"recorded key": {1, false}, "lost key": {3, true}, "more notices than rows": {40, true}} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, refereetest.Options{})
			backup, publicKey := f.TakeBackup(), f.createKey("vault")
			if !test.isKeyLost {
				backup = f.TakeBackup()
			}
			f.Loop.Advance(10 * time.Second)
			notices := make(map[signature.PublicKey]message.TranscriptNotice)
			f.Intercept = func(m *refereetest.Message) {
				m.IsDropped = m.To == f.Genesis.Operators[3].SigningKey || protocol.ContainsParty(f.Genesis.Coordinators, m.To) ||
					refereetest.HasType[*message.CertifiedOutcomeBatch](m)
				if notice, isNotice := m.Content.(*message.TranscriptNotice); isNotice {
					notices[m.To] = *notice
				}
			}
			f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, "vault", 0), 10*time.Second))
			descriptor := protocoltest.Require(f.Leader.GetView().GetDescriptor(f.GetKey(f.Leader, "vault").Session))
			g := protocoltest.Require(group.Get(descriptor.Curve))
			for _, member := range f.Genesis.Operators[:2] {
				notice, index := notices[member.SigningKey], protocol.FindIndex(descriptor.Members, member.SigningKey)
				for delta := range test.noticeCount {
					f.SendMessage(f.Leader.GetIdentityKey(), member.SigningKey, buildStaleNotice(g, notice, index, delta+1))
				}
			}
			receiptCount := len(refereetest.ListSent[*message.TranscriptReceipt](f.Cluster))
			f.Loop.Advance(propagationTime)
			f.RequireEqual("the count of receipts for stale notices",
				len(refereetest.ListSent[*message.TranscriptReceipt](f.Cluster))-receiptCount, 2*test.noticeCount)
			f.Intercept = func(m *refereetest.Message) { m.IsDropped = true }
			f.CutOperatorPower()
			f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m) }
			f.RestoreBackup(backup)
			f.requireCombinedReshare(publicKey)

			f.Intercept = nil
			f.AcceptLoss()
			f.commitAction(new(record.RotatePool))
			f.Loop.Advance(30 * time.Second)
			f.TakeBackup()
			f.WaitUntil("epoch 1 is erased", 2*time.Minute, func() bool { return f.HasEpochs(2) })
			f.CutOperatorPower()
			if test.isKeyLost {
				f.requireCombinedReshare(publicKey)
			} else {
				f.RequireEqual("the share count after the next reshare", len(f.exportAllGenerations(publicKey)), 4)
			}
		})
	}
}

// requireCombinedReshare fails the test unless three exported shares of generation 1 yield publicKey.
func (f fixture) requireCombinedReshare(publicKey []byte) {
	f.Helper()
	var shares []control.Share
	for _, share := range f.exportAllGenerations(publicKey) {
		if share.Generation == 1 {
			shares = append(shares, share.ConvertToExport())
		}
	}
	result, err := rescue.CombineShares(publicKey, shares, nil, func(share control.Share) {
		f.Errorf("%v is reported as invalid", share)
	})
	f.RequireSuccess(err)
	f.RequireEqual("the combined share count", result.ShareCount, 3)
}
