package pebblekv

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// The scheduler of ProfileSmall has no ticker that would start a missed compaction.
func TestSmallProfileCompactsWithoutATicker(t *testing.T) {
	store, err := Open(t.TempDir(), Options{Profile: ProfileSmall})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	for number := range 2000 {
		batch := store.NewBatch()
		batch.Set([]byte{byte(number * 37)}, make([]byte, 8<<10))
		if err := batch.Commit(kv.NoSync); err != nil {
			t.Fatal(err)
		}
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		metrics := store.db.Metrics()
		if metrics.Compact.Count > 0 && metrics.Levels[0].Sublevels < 4 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("level 0 has %d sublevels after %d compactions, expected fewer than 4", metrics.Levels[0].Sublevels,
				metrics.Compact.Count)
		}
	}
}
