// Package writeback puts a cache before a kv.Store, so that a commit with kv.NoSync never waits for the disk.
// Pebble alone syncs several files within such a commit when its memtable is full. See journal/operator-storage.md.
package writeback

import (
	"errors"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

const (
	// flushSize is the size of the queued commits from which a goroutine writes them without awaiting a sync.
	flushSize = 128 << 10
	// maxQueuedSize bounds the memory of a stalled disk: beyond it, a commit waits. It holds about 50,000 shares.
	maxQueuedSize = 16 << 20
)

// Store implements kv.Store. It merges unsynced commits in memory and writes them as one, so a crash still loses only a
// suffix of them.
type Store struct {
	base kv.Store
	// flushMutex orders the commits to base.
	flushMutex sync.Mutex
	flusher    sync.WaitGroup

	// mutex guards the remaining fields. It is never held during a write to base.
	mutex sync.Mutex
	// flushing holds the commits that are being written to base, and queued the later ones.
	flushing, queued layer
	isFlushScheduled bool
	// failure is the first error of a write to base.
	failure error
}

// New returns a store that owns base.
func New(base kv.Store) *Store { return &Store{base: base} }

// Get implements kv.Store.
func (s *Store) Get(key []byte) ([]byte, error) {
	s.mutex.Lock()
	value, isDecided := s.queued.findValue(key)
	if !isDecided {
		value, isDecided = s.flushing.findValue(key)
	}
	s.mutex.Unlock()
	if isDecided {
		return copyValue(value)
	}
	return s.base.Get(key)
}

// Scan implements kv.Store.
func (s *Store) Scan(start, end []byte, visit kv.Visitor) error {
	view := s.newSnapshot(keyRange{string(start), string(end)})
	defer view.Close()
	return view.Scan(start, end, visit)
}

// NewSnapshot implements kv.Store.
func (s *Store) NewSnapshot() kv.Snapshot { return s.newSnapshot(keyRange{}) }

type snapshot struct {
	layeredReader
	baseSnapshot kv.Snapshot
}

func (s snapshot) Close() { s.baseSnapshot.Close() }

// newSnapshot returns a view that is valid within bounds. Its base may already hold s.flushing, which is idempotent.
func (s *Store) newSnapshot(bounds keyRange) snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	top, base := new(layer), s.base.NewSnapshot()
	top.mergeLayer(&s.flushing, bounds)
	top.mergeLayer(&s.queued, bounds)
	return snapshot{layeredReader{top, base}, base}
}

// NewBatch implements kv.Store.
func (s *Store) NewBatch() kv.Batch {
	b := &batch{store: s}
	b.layeredReader = layeredReader{&b.layer, s}
	return b
}

type batch struct {
	layer
	layeredReader
	store *Store
}

func (b *batch) Commit(durability kv.Durability) error {
	queuedSize, err := b.store.queueCommit(&b.layer)
	if err == nil && (durability == kv.Sync || queuedSize >= maxQueuedSize) {
		return b.store.flushCommits(durability)
	}
	return err
}

func (b *batch) Close() {}

func (s *Store) queueCommit(mutations *layer) (queuedSize int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return 0, s.failure
	}
	s.queued.mergeLayer(mutations, keyRange{})
	if s.queued.size >= flushSize && !s.isFlushScheduled {
		s.isFlushScheduled = true
		s.flusher.Go(func() { _ = s.flushCommits(kv.NoSync) }) // The next call returns s.failure.
	}
	return s.queued.size, nil
}

// flushCommits writes all queued commits to base.
func (s *Store) flushCommits(durability kv.Durability) error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	if s.failure != nil { // Only a holder of both mutexes sets it, or s.flushing.
		return s.failure
	}
	s.mutex.Lock()
	s.flushing, s.queued, s.isFlushScheduled = s.queued, layer{}, false
	s.mutex.Unlock()

	baseBatch := s.base.NewBatch()
	s.flushing.writeMutations(baseBatch)
	err := baseBatch.Commit(durability)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure = err; err == nil {
		s.flushing = layer{}
	}
	return err
}

// Sync implements kv.Store.
func (s *Store) Sync() error { return s.flushCommits(kv.Sync) }

// Close implements kv.Store. It writes the queued commits.
func (s *Store) Close() error {
	s.flusher.Wait()
	return errors.Join(s.flushCommits(kv.NoSync), s.base.Close())
}
