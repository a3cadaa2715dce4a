package refereed

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/pebblekv"
)

type countingCompactor struct{ callCount atomic.Int32 }

func (c *countingCompactor) CompactRange(context.Context, []byte, []byte) error {
	c.callCount.Add(1)
	return nil
}

func TestStoreIsCompactedOnceAfterAPrune(t *testing.T) {
	cluster := ledgertest.NewCluster(4, 4, 3)
	cluster.Genesis.ProtocolVersion = protocol.Version6
	f, store := ledgertest.NewFixture(cluster, kvtest.NewMemory()), new(countingCompactor)
	f.IssueKey("vault", group.Ed25519)
	f.ReshareKey("vault", 2)
	synctest.Test(t, func(t *testing.T) {
		go compactPrunedRows(t.Context(), f.GetView, store, slog.New(slog.DiscardHandler))
		requireCompaction := func(duration time.Duration, expected bool) {
			t.Helper()
			time.Sleep(duration)
			synctest.Wait()
			if count := store.callCount.Swap(0); count > 0 != expected {
				t.Errorf("%d ranges are compacted within %v, expected a compaction: %t", count, duration, expected)
			}
		}
		requireCompaction(time.Hour, false)
		f.PruneEntries()
		requireCompaction(pebblekv.MinRewriteAge, false)
		requireCompaction(2*pruneCheckInterval, true)
		requireCompaction(time.Hour, false)
	})
}
