package refereed

import (
	"context"
	"log/slog"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/pebblekv"
)

const (
	pruneCheckInterval = 5 * time.Second
	// compactionPauseFactor limits compactions to 2% of the time.
	compactionPauseFactor = 50
)

// compactPrunedRows frees the disk space of pruned entries until ctx ends.
func compactPrunedRows(ctx context.Context, getView func() *ledger.View, store kv.Compactor, logger *slog.Logger) {
	compactedIndex, _ := getView().GetLatestPruneIndex() // After an error, the first compaction is only earlier.
	for ctx.Err() == nil {
		eventloop.SleepUnlessDone(ctx, pruneCheckInterval)
		pruneIndex, err := getView().GetLatestPruneIndex()
		if err != nil || pruneIndex == compactedIndex {
			continue
		}
		// An idle store would not return to the files that were too new at its last compaction.
		eventloop.SleepUnlessDone(ctx, pebblekv.MinRewriteAge+time.Second)
		compactedIndex = pruneIndex
		start := time.Now()
		if err := getView().CompactPrunedRows(ctx, store); err != nil && ctx.Err() == nil {
			logger.Warn("cannot free the disk space of pruned entries", "error", err)
		}
		eventloop.SleepUnlessDone(ctx, compactionPauseFactor*time.Since(start))
	}
}
