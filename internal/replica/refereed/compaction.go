package refereed

import (
	"context"
	"log/slog"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

const (
	minCompactionInterval = time.Minute
	// compactionPauseFactor limits compactions to 2% of the time.
	compactionPauseFactor = 50
)

// compactPrunedEntries frees the disk space of pruned entries until ctx ends.
func compactPrunedEntries(ctx context.Context, getView func() *ledger.View, store kv.Compactor, logger *slog.Logger) {
	compactedIndex, _ := getView().GetLatestPruneIndex() // After an error, the first compaction is only earlier.
	for pause := minCompactionInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		view, start := getView(), time.Now()
		pruneIndex, err := view.GetLatestPruneIndex()
		if err == nil && pruneIndex != compactedIndex {
			compactedIndex, err = pruneIndex, view.CompactEntries(ctx, store)
		}
		if err != nil && ctx.Err() == nil {
			logger.Warn("cannot free the disk space of pruned entries", "error", err)
		}
		pause = max(minCompactionInterval, compactionPauseFactor*time.Since(start))
	}
}
