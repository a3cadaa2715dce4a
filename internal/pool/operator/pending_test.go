package operator

import (
	"crypto/rand"
	"log/slog"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// BenchmarkPendingShare measures, for one of 31 members, each way to preserve a share before its outcome arrives.
func BenchmarkPendingShare(b *testing.B) {
	cluster := protocoltest.NewCluster(31, 31, 21)
	session := cluster.NewSession(group.Secp256k1)
	keyRecord, keyring := session.IssueUnanimous(), cluster.Operators[0].Keyring
	transcript := protocoltest.Require(session.RemoveOffset(keyRecord))
	receiver := protocoltest.Require(keyring.NewReceiver(session.Session))
	excerpt := session.ListExcerpts(&transcript)[0]
	for name, isSynced := range map[string]bool{"Write": false, "WriteAndSync": true} {
		b.Run(name, func(b *testing.B) {
			storage := protocoltest.Require(replication.OpenStorage(b.TempDir(), slog.New(slog.DiscardHandler)))
			defer storage.Close()
			store := protocoltest.Require(sharestore.Open(storage.Log, sharestore.Owner{}))
			for b.Loop() {
				err := store.Update(func(t *sharestore.Transaction) error {
					row, share := derivePending(receiver, &excerpt)
					defer t.PutPending(row)
					return row.SealShare(keyring, share, rand.Reader)
				})
				if protocoltest.Require(isSynced, err) {
					protocoltest.Require(0, storage.Log.Sync())
				}
			}
		})
	}
	notice := &message.TranscriptNotice{Excerpt: excerpt}
	encoded := message.Append(nil, notice)
	b.Run("CreateNotices", func(b *testing.B) {
		for b.Loop() {
			protocoltest.Require(protocoltest.Require(protocol.NewSession(session.Descriptor)).RemoveOffset(keyRecord))
			for _, notice.Excerpt = range session.ListExcerpts(&transcript) {
				encoded = message.Append(encoded[:0], notice)
			}
		}
	})
	b.Run("DecodeNotice", func(b *testing.B) {
		for b.Loop() {
			protocoltest.Require(message.Decode(encoded))
		}
		b.ReportMetric(float64(len(encoded)), "bytes")
	})
}
