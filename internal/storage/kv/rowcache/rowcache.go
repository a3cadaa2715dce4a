// Package rowcache keeps the recently used rows of a kv.Store in memory. A replica reads each row of a new key many
// times within a second, and often learns that one is absent. See journal/light-leader.md.
package rowcache

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

const (
	// rowOverheadBytes approximates the memory of a cached row beyond its key and value.
	rowOverheadBytes = 96
	// maxValueSize keeps records from displacing the small rows. The ledger has its own cache of recent records.
	maxValueSize = 1 << 10
)

// Store is a write-through cache. Each read has the result that the underlying store could give at that time.
type Store struct {
	kv.Store
	mapCapacityBytes int

	mutex sync.Mutex
	// current and previous map a key to its immutable value, which is nil for an absent key. Once current holds
	// mapCapacityBytes, it replaces previous.
	current, previous map[string][]byte
	currentBytes      int
	// startedCount and runningCount count the commits that change rows. The cache holds no key that a running one writes.
	startedCount uint64
	runningCount int
}

// New returns a cache of about capacityBytes for store, which nothing else may write.
func New(store kv.Store, capacityBytes int) *Store {
	return &Store{Store: store, mapCapacityBytes: capacityBytes / 2, current: make(map[string][]byte)}
}

// insertRow requires the mutex.
func (s *Store) insertRow(key string, value []byte) {
	if s.currentBytes >= s.mapCapacityBytes {
		s.previous, s.current, s.currentBytes = s.current, make(map[string][]byte, len(s.current)), 0
	}
	s.current[key] = value
	s.currentBytes += len(key) + len(value) + rowOverheadBytes
}

// Get implements kv.Reader.
func (s *Store) Get(key []byte) ([]byte, error) {
	s.mutex.Lock()
	value, isCached := s.current[string(key)]
	if !isCached {
		value, isCached = s.previous[string(key)]
	}
	startedCount, wasIdle := s.startedCount, s.runningCount == 0
	s.mutex.Unlock()
	if isCached {
		return copyValue(value)
	}
	value, err := s.Store.Get(key)
	if wasIdle && (err == nil && len(value) <= maxValueSize || errors.Is(err, kv.ErrNotFound)) {
		var cached []byte
		if err == nil {
			cached = append([]byte{}, value...)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.startedCount == startedCount { // No commit has overlapped the read.
			s.insertRow(string(key), cached)
		}
	}
	return value, err
}

func copyValue(value []byte) ([]byte, error) {
	if value == nil {
		return nil, kv.ErrNotFound
	}
	return bytes.Clone(value), nil
}

// NewBatch implements kv.Store.
func (s *Store) NewBatch() kv.Batch {
	return &batch{Batch: s.Store.NewBatch(), store: s, writes: make(map[string][]byte)}
}

// batch keeps its mutations for its own reads and for the cache. It passes the small ones to the underlying batch as
// late as it can, each key once and in key order, in which Pebble inserts them faster.
type batch struct {
	kv.Batch
	store *Store
	// writes holds the values as Store.current does. It is nil once the batch is too large or has deleted a range.
	writes     map[string][]byte
	writeBytes int
	// deferredKeys lists the keys of writes whose mutations the underlying batch may lack.
	deferredKeys []string
}

// oversizedValue stands in batch.writes for any value above maxValueSize, which only the underlying batch holds.
var oversizedValue = make([]byte, maxValueSize+1)

// addMutation takes nil for a deletion.
func (b *batch) addMutation(key, value []byte) {
	b.writeBytes += len(key) + min(len(value), maxValueSize) + rowOverheadBytes
	if b.writeBytes > b.store.mapCapacityBytes {
		b.discardWrites()
	}
	switch {
	case b.writes == nil:
		b.passMutation(key, value)
	case len(value) > maxValueSize:
		b.passMutation(key, value)
		b.writes[string(key)] = oversizedValue
	default:
		copiedKey := string(key)
		b.writes[copiedKey], b.deferredKeys = bytes.Clone(value), append(b.deferredKeys, copiedKey)
	}
}

func (b *batch) passMutation(key, value []byte) {
	if value == nil {
		b.Batch.Delete(key)
	} else {
		b.Batch.Set(key, value)
	}
}

func (b *batch) passDeferredMutations() {
	slices.Sort(b.deferredKeys)
	var buffer []byte
	for _, key := range slices.Compact(b.deferredKeys) {
		if value := b.writes[key]; len(value) <= maxValueSize {
			buffer = append(buffer[:0], key...)
			b.passMutation(buffer, value)
		}
	}
	b.deferredKeys = b.deferredKeys[:0]
}

func (b *batch) discardWrites() {
	b.passDeferredMutations()
	b.writes = nil
}

func (b *batch) Set(key, value []byte) {
	if value == nil {
		value = []byte{}
	}
	b.addMutation(key, value)
}

func (b *batch) Delete(key []byte) { b.addMutation(key, nil) }

func (b *batch) DeleteRange(start, end []byte) {
	b.discardWrites()
	b.Batch.DeleteRange(start, end)
}

func (b *batch) Scan(start, end []byte, visit kv.Visitor) error {
	b.passDeferredMutations()
	return b.Batch.Scan(start, end, visit)
}

func (b *batch) Get(key []byte) ([]byte, error) {
	switch value, isWritten := b.writes[string(key)]; {
	case b.writes == nil || len(value) > maxValueSize:
		return b.Batch.Get(key)
	case isWritten:
		return copyValue(value)
	default:
		return b.store.Get(key)
	}
}

func (b *batch) Commit(durability kv.Durability) error {
	if b.writes != nil && len(b.writes) == 0 {
		return b.Batch.Commit(durability)
	}
	b.passDeferredMutations()
	s := b.store
	s.mutex.Lock()
	if b.writes == nil {
		s.previous, s.current, s.currentBytes = nil, make(map[string][]byte), 0
	}
	for key := range b.writes {
		delete(s.current, key)
		delete(s.previous, key)
	}
	s.startedCount++
	s.runningCount++
	startedCount, wasAlone := s.startedCount, s.runningCount == 1
	s.mutex.Unlock()

	err := b.Batch.Commit(durability)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCount--
	if err == nil && wasAlone && s.startedCount == startedCount { // The order of overlapping commits is unknown.
		for key, value := range b.writes {
			if len(value) <= maxValueSize {
				s.insertRow(key, value)
			}
		}
	}
	return err
}
