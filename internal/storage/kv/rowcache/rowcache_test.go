package rowcache_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/rowcache"
)

// hookedStore counts reads, and calls afterOperation once, after the next read or commit has taken effect.
type hookedStore struct {
	kv.Store
	readCount      int
	afterOperation func()
}

func (s *hookedStore) runHook() {
	if hook := s.afterOperation; hook != nil {
		s.afterOperation = nil
		hook()
	}
}

func (s *hookedStore) Get(key []byte) ([]byte, error) {
	s.readCount++
	defer s.runHook()
	return s.Store.Get(key)
}

func (s *hookedStore) NewBatch() kv.Batch { return hookedBatch{s.Store.NewBatch(), s} }

type hookedBatch struct {
	kv.Batch
	store *hookedStore
}

func (b hookedBatch) Commit(durability kv.Durability) error {
	defer b.store.runHook()
	return b.Batch.Commit(durability)
}

func newStores() (*hookedStore, kv.Store) {
	source := &hookedStore{Store: kvtest.NewMemory()}
	return source, rowcache.New(source, 1<<20)
}

func commitValue(t *testing.T, store kv.Store, value string) {
	t.Helper()
	batch := store.NewBatch()
	batch.Set([]byte("key"), []byte(value))
	if err := batch.Commit(kv.NoSync); err != nil {
		t.Fatal(err)
	}
}

func requireValue(t *testing.T, store kv.Reader, expected string) {
	t.Helper()
	if value, err := store.Get([]byte("key")); err != nil || string(value) != expected {
		t.Fatalf("Get returned %q and %v, expected %q", value, err, expected)
	}
}

func TestWrittenAndAbsentRowsAreReadFromMemory(t *testing.T) {
	source, store := newStores()
	commitValue(t, store, "first")
	for range 3 {
		requireValue(t, store, "first")
		if _, err := store.Get([]byte("absent")); !errors.Is(err, kv.ErrNotFound) {
			t.Fatalf("Get returned %v for an absent key", err)
		}
	}
	if source.readCount != 1 {
		t.Errorf("the store was read %d times, expected once", source.readCount)
	}
}

func TestLargeValueReplacesCachedRowAndStaysInTheStore(t *testing.T) {
	source, store := newStores()
	commitValue(t, store, "small")
	large, batch := strings.Repeat("large", 1000), store.NewBatch()
	batch.Set([]byte("key"), []byte(large))
	requireValue(t, batch, large)
	if err := batch.Commit(kv.NoSync); err != nil {
		t.Fatal(err)
	}
	requireValue(t, store, large)
	if source.readCount != 1 {
		t.Errorf("the store was read %d times, expected once", source.readCount)
	}
}

func TestReadThatOverlapsCommitIsNotCached(t *testing.T) {
	source, store := newStores()
	commitValue(t, source, "first")
	source.afterOperation = func() { commitValue(t, store, "second") }
	requireValue(t, store, "first")
	requireValue(t, store, "second")
}

func TestRunningCommitHidesCachedRow(t *testing.T) {
	source, store := newStores()
	commitValue(t, store, "first")
	source.afterOperation = func() { requireValue(t, store, "second") }
	commitValue(t, store, "second")
}

func TestOverlappingCommitsLeaveTheLastValue(t *testing.T) {
	source, store := newStores()
	source.afterOperation = func() { commitValue(t, store, "second") }
	commitValue(t, store, "first")
	requireValue(t, store, "second")
}
