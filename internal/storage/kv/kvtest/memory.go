// Package kvtest is a deterministic in-memory kv.Store with crashes and write failures, for tests and simulations.
package kvtest

import (
	"bytes"
	"errors"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// ErrWriteFailed is returned by the writes of a Memory after FailAfter.
var ErrWriteFailed = errors.New("kv: simulated write failure")

// Memory is a deterministic Store that models a disk with a volatile write cache.
// Create it with NewMemory.
type Memory struct {
	memoryReader
	mutex sync.Mutex
	// synced is the durable state; unsynced holds the state after each later commit.
	synced       *treap
	unsynced     []*treap
	writeCount   int
	failingWrite int // Ordinal of the first write that fails; 0 if none does.
}

// NewMemory returns an empty store.
func NewMemory() *Memory {
	return newMemoryAt(nil)
}

func newMemoryAt(root *treap) *Memory {
	m := &Memory{synced: root}
	m.memoryReader = m.loadRoot
	return m
}

// Clone returns an independent store whose durable contents are all commits of m so
// far, like a copy of a disk.
func (m *Memory) Clone() *Memory {
	return newMemoryAt(m.loadRoot())
}

// Crash simulates a power loss. It returns the store that the next boot finds: the
// synced commits and the first keptCount unsynced ones. Later writes to m fail.
func (m *Memory) Crash(keptCount int) *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.failingWrite = m.writeCount + 1
	keptCount = min(keptCount, len(m.unsynced))
	if keptCount > 0 {
		return newMemoryAt(m.unsynced[keptCount-1])
	}
	return newMemoryAt(m.synced)
}

// CountUnsynced returns the number of commits that a crash can lose.
func (m *Memory) CountUnsynced() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.unsynced)
}

// CountWrites returns the number of commits and syncs attempted so far.
func (m *Memory) CountWrites() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.writeCount
}

// FailAfter lets successCount more commits or syncs succeed. All later ones have no
// effect and return ErrWriteFailed.
func (m *Memory) FailAfter(successCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.failingWrite = m.writeCount + successCount + 1
}

// NewBatch implements Store.
func (m *Memory) NewBatch() kv.Batch {
	batch := &memoryBatch{store: m}
	batch.memoryReader = func() *treap { return batch.applyTo(m.loadRoot()) }
	return batch
}

// NewSnapshot implements Store.
func (m *Memory) NewSnapshot() kv.Snapshot {
	root := m.loadRoot()
	return memorySnapshot{func() *treap { return root }}
}

// Sync implements Store.
func (m *Memory) Sync() error {
	return m.NewBatch().Commit(kv.Sync)
}

// Close implements Store. The contents remain readable.
func (m *Memory) Close() error {
	return nil
}

func (m *Memory) loadRoot() *treap {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getRootLocked()
}

func (m *Memory) getRootLocked() *treap {
	if len(m.unsynced) > 0 {
		return m.unsynced[len(m.unsynced)-1]
	}
	return m.synced
}

// memoryReader implements Reader over the treap that the function returns.
type memoryReader func() *treap

func (r memoryReader) Get(key []byte) ([]byte, error) {
	value, found := r().get(string(key))
	if !found {
		return nil, kv.ErrNotFound
	}
	return bytes.Clone(value), nil
}

func (r memoryReader) Scan(start, end []byte, visit kv.Visitor) error {
	_, err := r().traverseRange(start, end, visit)
	return err
}

type memorySnapshot struct {
	memoryReader
}

func (memorySnapshot) Close() {}

type memoryBatch struct {
	memoryReader
	store     *Memory
	mutations []func(*treap) *treap
	// result caches base with the first appliedCount mutations applied.
	base, result *treap
	appliedCount int
}

func (b *memoryBatch) Set(key, value []byte) {
	ownedKey, ownedValue := string(key), append([]byte{}, value...)
	b.mutations = append(b.mutations, func(t *treap) *treap { return t.set(ownedKey, ownedValue) })
}

func (b *memoryBatch) Delete(key []byte) {
	b.DeleteRange(key, append(bytes.Clone(key), 0))
}

func (b *memoryBatch) DeleteRange(start, end []byte) {
	ownedStart, ownedEnd := string(start), string(end)
	b.mutations = append(b.mutations, func(t *treap) *treap { return t.deleteRange(ownedStart, ownedEnd) })
}

func (b *memoryBatch) applyTo(base *treap) *treap {
	if base != b.base {
		b.base, b.result, b.appliedCount = base, base, 0
	}
	for ; b.appliedCount < len(b.mutations); b.appliedCount++ {
		b.result = b.mutations[b.appliedCount](b.result)
	}
	return b.result
}

func (b *memoryBatch) Commit(durability kv.Durability) error {
	m := b.store
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.writeCount++
	if m.failingWrite != 0 && m.writeCount >= m.failingWrite {
		return ErrWriteFailed
	}
	root := b.applyTo(m.getRootLocked())
	if durability == kv.Sync {
		m.synced, m.unsynced = root, nil
	} else {
		m.unsynced = append(m.unsynced, root)
	}
	return nil
}

func (b *memoryBatch) Close() {}
