// Package kv defines the ordered key-value store that every Keyforge node persists
// its state in. Package pebblekv has the production implementation, and kvtest one for tests.
//
// Commits are atomic and ordered: a crash loses a suffix of the unsynced commits
// and nothing else.
package kv

import (
	"context"
	"errors"
)

// ErrNotFound is returned by Reader.Get for a key that has no value.
var ErrNotFound = errors.New("kv: key not found")

// Visitor receives one pair of a scan and reports whether the scan continues. key
// and value are valid only during the call and must not be modified. A Visitor
// must not write to the Batch that is being scanned.
type Visitor func(key, value []byte) (more bool, err error)

// Reader reads keys in bytewise order. Keys must not be empty.
type Reader interface {
	// Get returns a copy of the value of key, or ErrNotFound.
	Get(key []byte) ([]byte, error)
	// Scan visits the keys in [start, end) in ascending order and returns the first
	// error of visit. A nil bound is unbounded.
	Scan(start, end []byte, visit Visitor) error
}

// Writer buffers mutations. It copies its arguments. Errors are reported by
// Batch.Commit.
type Writer interface {
	// Set stores value under key.
	Set(key, value []byte)
	// Delete removes key if it exists.
	Delete(key []byte)
	// DeleteRange removes every key in [start, end). Both bounds are required.
	DeleteRange(start, end []byte)
}

// ReadWriter is a Writer whose reads include its own uncommitted mutations.
type ReadWriter interface {
	Reader
	Writer
}

// Durability selects whether Batch.Commit waits for stable storage.
type Durability bool

const (
	// NoSync makes a commit visible at once and durable at the next sync.
	NoSync Durability = false
	// Sync makes a commit and all earlier commits durable before it returns.
	Sync Durability = true
)

// Batch is an atomic group of mutations over the current contents of a Store. It
// is not safe for concurrent use.
type Batch interface {
	ReadWriter
	// Commit applies the mutations atomically and releases the batch. After an
	// error the owner of the store must stop.
	Commit(durability Durability) error
	// Close discards the batch. It does nothing after Commit, so it can be deferred.
	Close()
}

// Snapshot is an immutable view of a Store. It is safe for concurrent use.
type Snapshot interface {
	Reader
	// Close releases the view. It must be called exactly once.
	Close()
}

// Store is an ordered key-value store. It is safe for concurrent use.
type Store interface {
	Reader
	// NewBatch returns an empty batch.
	NewBatch() Batch
	// NewSnapshot returns a view of all commits so far.
	NewSnapshot() Snapshot
	// Sync makes all earlier commits durable.
	Sync() error
	// Close releases the store. All batches and snapshots must be closed first.
	Close() error
}

// ComputePrefixEnd returns the exclusive upper bound of the keys that start with
// prefix, or nil if there is none.
func ComputePrefixEnd(prefix []byte) []byte {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			return append(prefix[:i:i], prefix[i]+1)
		}
	}
	return nil
}

// Compactor is a store on disk, which otherwise frees the space of deleted rows only as later writes arrive.
type Compactor interface {
	// CompactRange frees the space of the deleted rows from start to end, or schedules that.
	CompactRange(ctx context.Context, start, end []byte) error
}
