package refereed

import (
	"context"
	"log/slog"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/cpuload"
	"github.com/fuller-keyforge/keyforge/internal/node/daemon"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
)

const addressIndexInterval = time.Second

// addressIndexPrefix follows the keys that a state transfer copies or deletes.
var addressIndexPrefix = []byte{replication.ReservedKeyPrefix, 'x'}

// addressIndexer extends the index with spare processor time, so that it does not lower the cluster's highest rate. A
// search indexes what it lacks.
type addressIndexer struct {
	index        *query.AddressIndex
	getView      func() *ledger.View
	hasSpareTime func() bool
	logger       *slog.Logger
}

// newSpareTimeCheck returns a function that reports whether the replica has had idle cores since its previous call.
func newSpareTimeCheck(process *daemon.Process) func() bool {
	meter := cpuload.NewMeter(process.Loop)
	return func() bool {
		percent := cpuload.Unknown
		process.Loop.Do(func() { percent = meter.MeasureLoad() })
		return percent != cpuload.Unknown && percent < scheduler.BusyPercent
	}
}

func (a addressIndexer) runIndexer(ctx context.Context) {
	indexedSize := uint64(1)
	for ticks := time.Tick(addressIndexInterval); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-ticks:
		}
		for view := a.getView(); view.Size > indexedSize && ctx.Err() == nil && a.hasSpareTime(); {
			if isComplete, err := a.index.ExtendIndex(&view.View); err != nil {
				a.logger.Debug("cannot extend the index of addresses", "error", err) // A search reports it.
				break
			} else if isComplete {
				indexedSize = view.Size
			}
		}
	}
}
