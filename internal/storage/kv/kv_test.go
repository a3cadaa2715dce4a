package kv_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/pebblekv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/rowcache"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/writeback"
)

func listPairs(
	t rapid.TB, scan func(start, end []byte, visit kv.Visitor) error, start, end []byte, limit int,
) (pairs []string) {
	err := scan(start, end, func(key, value []byte) (bool, error) {
		pairs = append(pairs, fmt.Sprintf("%s=%s", key, value))
		return len(pairs) < limit, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return pairs
}

var keyGenerator = rapid.StringMatching(`[a-c]{1,3}`)

func checkReader(t *rapid.T, reader kv.Reader, model map[string]string) {
	key := keyGenerator.Draw(t, "key")
	value, err := reader.Get([]byte(key))
	if expected, found := model[key]; string(value) != expected || found != (err == nil) ||
		!found && !errors.Is(err, kv.ErrNotFound) {
		t.Fatalf("Get(%q) = %q, %v; expected %q", key, value, err, expected)
	}
	var start, end []byte
	if rapid.Bool().Draw(t, "bounded") {
		start, end = []byte(keyGenerator.Draw(t, "start")), []byte(keyGenerator.Draw(t, "end"))
	}
	var expected []string
	for _, key := range slices.Sorted(maps.Keys(model)) {
		if key >= string(start) && (end == nil || key < string(end)) {
			expected = append(expected, key+"="+model[key])
		}
	}
	limit := rapid.IntRange(1, 40).Draw(t, "limit")
	if actual := listPairs(t, reader.Scan, start, end, limit); !slices.Equal(actual,
		expected[:min(limit, len(expected))]) {
		t.Fatalf("scan of [%q, %q) returned %q, expected a prefix of %q", start, end, actual, expected)
	}
}

func mutateBatch(t *rapid.T, batch kv.Batch, model map[string]string) {
	switch key := keyGenerator.Draw(t, "key"); rapid.IntRange(0, 5).Draw(t, "operation") {
	case 0:
		batch.Delete([]byte(key))
		delete(model, key)
	case 1:
		end := keyGenerator.Draw(t, "end")
		batch.DeleteRange([]byte(key), []byte(end))
		maps.DeleteFunc(model, func(other, _ string) bool { return other >= key && other < end })
	default:
		// A row cache keeps only values of up to 1 KiB.
		model[key] = strings.Repeat(rapid.StringMatching(`[x-z]{0,2}`).Draw(t, "value"),
			rapid.SampledFrom([]int{1, 1, 1, 1, 1, 600}).Draw(t, "repetitions"))
		batch.Set([]byte(key), []byte(model[key]))
	}
}

func openTestPebble(t *testing.T, directory string, options pebblekv.Options) *pebblekv.Store {
	store, err := pebblekv.Open(directory, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := store.Close(); err != nil {
			t.Error(err)
		}
	})
	return store
}

func TestStoresMatchModel(t *testing.T) {
	for name, store := range map[string]kv.Store{
		"memory":       kvtest.NewMemory(),
		"write-back":   writeback.New(kvtest.NewMemory()),
		"row cache":    rowcache.New(kvtest.NewMemory(), 2<<10),
		"large cache":  rowcache.New(kvtest.NewMemory(), 1<<20),
		"small pebble": openTestPebble(t, t.TempDir(), pebblekv.Options{Profile: pebblekv.ProfileSmall}),
		"large pebble": openTestPebble(t, t.TempDir(), pebblekv.Options{Profile: pebblekv.ProfileLarge}),
	} {
		t.Run(name, func(t *testing.T) {
			model := map[string]string{}
			rapid.Check(t, func(t *rapid.T) {
				snapshot, before, pending := store.NewSnapshot(), model, maps.Clone(model)
				defer snapshot.Close()
				batch := store.NewBatch()
				defer batch.Close()
				for range rapid.IntRange(0, 20).Draw(t, "count") {
					if mutateBatch(t, batch, pending); rapid.IntRange(0, 3).Draw(t, "read") > 0 { // A scan flushes a row cache.
						checkReader(t, batch, pending)
					}
				}
				checkReader(t, store, model)
				if rapid.Bool().Draw(t, "commit") {
					if err := batch.Commit(kv.Durability(rapid.Bool().Draw(t, "sync"))); err != nil {
						t.Fatal(err)
					}
					model = pending
				}
				checkReader(t, store, model)
				checkReader(t, snapshot, before)
			})
		})
	}
}

func commitKey(store kv.Store, key string, durability kv.Durability) error {
	batch := store.NewBatch()
	batch.Set([]byte(key), nil)
	return batch.Commit(durability)
}

func TestMemoryCrashKeepsPrefixOfUnsyncedCommits(t *testing.T) {
	store := kvtest.NewMemory()
	if err := errors.Join(commitKey(store, "a", kv.NoSync), store.Sync(), commitKey(store, "b", kv.NoSync),
		commitKey(store, "c", kv.NoSync)); err != nil {
		t.Fatal(err)
	}
	all := []string{"a=", "b=", "c="}
	if actual := listPairs(t, store.Clone().Crash(0).Scan, nil, nil, 9); !slices.Equal(actual, all) {
		t.Errorf("a clone holds %q after a crash", actual)
	}
	for keptCount := range store.CountUnsynced() + 1 {
		if actual := listPairs(t, store.Crash(keptCount).Scan, nil, nil, 9); !slices.Equal(actual, all[:1+keptCount]) {
			t.Errorf("Crash(%d) holds %q", keptCount, actual)
		}
	}
	if err := store.Sync(); !errors.Is(err, kvtest.ErrWriteFailed) {
		t.Errorf("Sync after Crash returned %v", err)
	}
}

func TestMemoryFailsAtChosenWrite(t *testing.T) {
	store := kvtest.NewMemory()
	store.FailAfter(1)
	first, second := commitKey(store, "a", kv.Sync), commitKey(store, "b", kv.Sync)
	if actual := listPairs(t, store.Scan, nil, nil, 9); first != nil || !errors.Is(second, kvtest.ErrWriteFailed) ||
		len(actual) != 1 || store.CountWrites() != 2 {
		t.Fatalf("the writes returned %v and %v, and left %q", first, second, actual)
	}
}

func TestPebbleReopens(t *testing.T) {
	directory := t.TempDir()
	store, err := pebblekv.Open(directory, pebblekv.Options{Profile: pebblekv.ProfileLog})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := pebblekv.Open(directory, pebblekv.Options{}); err == nil || !strings.Contains(err.Error(), directory) {
		t.Errorf("a second open returned %v", err)
	}
	if err := errors.Join(commitKey(store, "a", kv.Sync), store.Close()); err != nil {
		t.Fatal(err)
	}
	reopened := openTestPebble(t, directory, pebblekv.Options{})
	if _, err := reopened.Get([]byte("a")); err != nil {
		t.Error(err)
	}
}

func TestComputePrefixEnd(t *testing.T) {
	for prefix, expected := range map[string]string{"a": "b", "a\xff": "b", "ab": "ac", "\xff\xff": "", "": ""} {
		if actual := kv.ComputePrefixEnd([]byte(prefix)); string(actual) != expected {
			t.Errorf("ComputePrefixEnd(%q) = %q, expected %q", prefix, actual, expected)
		}
	}
}
