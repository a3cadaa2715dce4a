package witness

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// storageDelay lets the witnessed sizes of that time share one sync. highRateStorageDelay replaces it from
// machine.HighSessionRate.
const (
	storageDelay         = 80 * time.Millisecond
	highRateStorageDelay = 500 * time.Millisecond
)

var prefixKey = []byte("WitnessedPrefix")

// Prefix is the part of a ledger that is witnessed.
type Prefix struct {
	// Term is the RestartTerm of that ledger's latest recovery, or 0.
	Term uint64
	segment.Boundary
}

// Transcode implements wire.Value.
func (p *Prefix) Transcode(c *wire.Codec) {
	wire.Uint(c, &p.Term)
	p.Boundary.Transcode(c)
}

// ReadStoredPrefix returns the prefix in a replica's Context.Store, or the zero value if it holds none. The replica had
// synced those entries before it stored the prefix.
func ReadStoredPrefix(store kv.Reader) (prefix Prefix, err error) {
	encoded, err := store.Get(prefixKey)
	if errors.Is(err, kv.ErrNotFound) {
		return prefix, nil
	}
	if err == nil {
		err = wire.Decode(encoded, &prefix)
	}
	if err != nil {
		return Prefix{}, fmt.Errorf("read the witnessed prefix: %w", err)
	}
	return prefix, nil
}

// storageState is the writer's part that makes the witnessed prefix durable.
type storageState struct {
	stored       Prefix
	isStoring    bool
	storageTimer eventloop.Timer
}

// findStorageLimit returns the largest size that includes no set change beyond the stored prefix.
func (w *writer) findStorageLimit() uint64 {
	view := w.GetView()
	durableSize := getBaseSize(view)
	if w.stored.Term == w.witnessed.Term && w.stored.Size <= w.witnessed.Size {
		durableSize = max(durableSize, w.stored.Size)
	}
	if set, endIndex := view.GetWitnessSetAt(durableSize); set != nil {
		return endIndex - 1
	}
	return math.MaxUint64
}

func (w *writer) scheduleStorage() {
	size := min(w.witnessed.Size, w.syncedSize)
	switch {
	case w.isStoring || size == 0 || size == w.stored.Size && w.stored.Term == w.witnessed.Term || !w.isWitnessing():
	case size > w.findStorageLimit():
		w.storePrefix()
	case w.storageTimer != nil:
	case w.GetSessionRate() >= machine.HighSessionRate:
		w.storageTimer = w.Schedule(highRateStorageDelay, w.storePrefix)
	default:
		w.storageTimer = w.Schedule(storageDelay, w.storePrefix)
	}
}

func (w *writer) storePrefix() {
	eventloop.StopTimer(w.storageTimer)
	w.storageTimer = nil
	boundary, found := w.findBoundary(min(w.witnessed.Size, w.syncedSize))
	if !found {
		return
	}
	w.isStoring = true
	prefix := Prefix{w.witnessed.Term, boundary}
	var err error
	w.Offload(func() {
		batch := w.Store.NewBatch()
		batch.Set(prefixKey, wire.Encode(&prefix))
		err = batch.Commit(kv.Sync)
	}, func() {
		if err != nil {
			w.ReportFailure(fmt.Errorf("%w: write the witnessed prefix: %w", ledger.ErrStorage, err))
			return
		}
		w.isStoring, w.stored = false, prefix
		w.publishSignableSize()
		w.scheduleStorage()
	})
}
