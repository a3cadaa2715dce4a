package pebblekv

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

func TestSmallProfileCachesBlocksBesideItsMemtables(t *testing.T) {
	store, err := Open(t.TempDir(), Options{Profile: ProfileSmall})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	for index := range uint32(5000) {
		batch := store.NewBatch()
		batch.Set(binary.BigEndian.AppendUint32(nil, index), make([]byte, 300))
		err = errors.Join(err, batch.Commit(kv.NoSync))
	}
	err = errors.Join(err, store.db.Flush())
	before := store.db.Metrics().BlockCache
	for index := range uint32(20000) {
		_, readErr := store.Get(binary.BigEndian.AppendUint32(nil, index%500))
		err = errors.Join(err, readErr)
	}
	after := store.db.Metrics().BlockCache
	hitCount, missCount := after.Hits-before.Hits, after.Misses-before.Misses
	t.Logf("%d hits and %d misses", hitCount, missCount)
	if err != nil || hitCount < 9*missCount {
		t.Fatalf("expected a hit rate of at least 90%% and no error, got error %v", err)
	}
}
