package pebblekv

import (
	"bytes"
	"errors"
	"runtime/debug"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// An operator commits with kv.NoSync inside its event loop, so a sync in that call delays its heartbeats and answers.
func TestKnownIssueUnsyncedCommitWaitsForASync(t *testing.T) {
	const pendingShareSize, pendingShareCount = 7 << 10, 100
	var hasCommitSynced atomic.Bool
	settings := buildPebbleSettings(ProfileSmall)
	settings.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if isSync && bytes.Contains(debug.Stack(), []byte("(*pebbleBatch).Commit")) {
			hasCommitSynced.Store(true)
		}
		return nil
	}))
	db, err := pebble.Open("store", settings)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	store := &Store{db: db}
	knownissue.Bug{Name: "log-rotation-stalls-operator"}.ExpectFailure(t, func() error {
		for index := range byte(pendingShareCount) {
			batch := store.NewBatch()
			batch.Set([]byte{index}, make([]byte, pendingShareSize))
			if err := batch.Commit(kv.NoSync); err != nil {
				t.Fatal(err)
			}
		}
		if hasCommitSynced.Load() {
			return errors.New("a commit with kv.NoSync has synced a file in the calling goroutine")
		}
		return nil
	})
}
