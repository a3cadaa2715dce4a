package pebblekv

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/writeback"
)

// An operator commits with kv.NoSync inside its event loop, so a sync in that call would delay its heartbeats and
// answers. The rows fill several memtables, and no sync ends before the last of them has been committed and read.
func TestUnsyncedCommitOfAnOperatorWaitsForNoSync(t *testing.T) {
	const rowSize, rowCount = 7 << 10, 250
	var isStalled atomic.Bool
	syncStarted, released := make(chan struct{}), make(chan struct{})
	reportSync := sync.OnceFunc(func() { close(syncStarted) })
	settings := buildPebbleSettings(ProfileSmall)
	settings.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isStalled.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
			reportSync()
			<-released
		}
		return nil
	}))
	db, err := pebble.Open("store", settings)
	if err != nil {
		t.Fatal(err)
	}
	store := writeback.New(&Store{pebbleReader: pebbleReader{source: db}, db: db, stopScrub: func() {}})
	isStalled.Store(true)
	finished := make(chan error, 1)
	go func() {
		var failure error
		for index := range byte(rowCount) {
			if index == rowCount/2 {
				<-syncStarted
			}
			batch := store.NewBatch()
			batch.Set([]byte{index}, make([]byte, rowSize))
			_, readErr := batch.Get([]byte{index / 2})
			failure = errors.Join(failure, readErr, batch.Commit(kv.NoSync),
				store.Scan(nil, nil, func(_, _ []byte) (bool, error) { return false, nil }))
		}
		finished <- failure
	}()
	select {
	case err = <-finished:
	case <-time.After(time.Minute):
		t.Fatal("a commit with kv.NoSync or a read waits for a sync")
	}
	close(released)
	if err := errors.Join(err, store.Close()); err != nil {
		t.Fatal(err)
	}
}
