// Package sharestore keeps an operator's encrypted shares and its progress in the outcome stream.
//
// Entries can be recomputed from the key file and the ledger, so commits are not
// synced. They are atomic and ordered: after a crash the cursor never exceeds the stored shares.
package sharestore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

var metadataKey = []byte{prefixMetadata}

// Store is not safe for concurrent use, except where a method says so.
type Store struct {
	database kv.Store
	metadata metadata
	tables   tableState
}

// tableState caches which of the usually empty tables may have rows, so that other writes skip them.
type tableState struct{ hasUnrecorded, hasDetachedRecoveries, hasPending bool }

func hasRows(reader kv.Reader, prefix byte) (found bool, err error) {
	err = reader.Scan([]byte{prefix}, []byte{prefix + 1}, func(_, _ []byte) (bool, error) {
		found = true
		return false, nil
	})
	return found, err
}

// Open reads or initializes the store in database. It refuses a store of another owner.
func Open(database kv.Store, owner Owner) (*Store, error) {
	s := &Store{database: database, metadata: metadata{owner: owner}}
	encoded, err := database.Get(metadataKey)
	if errors.Is(err, kv.ErrNotFound) {
		return s, s.Update(func(*Transaction) error { return nil })
	}
	if err == nil {
		err = wire.Decode(encoded, &s.metadata)
	}
	if err == nil {
		s.tables.hasUnrecorded, err = hasRows(database, prefixUnrecorded)
	}
	if err == nil {
		s.tables.hasDetachedRecoveries, err = hasRows(database, prefixDetachedRecovery)
		s.tables.hasUnrecorded = s.tables.hasUnrecorded || s.tables.hasDetachedRecoveries
	}
	if err == nil {
		s.tables.hasPending, err = hasRows(database, prefixPending)
	}
	if err != nil {
		return nil, fmt.Errorf("read the share store: %w", err)
	}
	if stored := s.metadata.owner; stored != owner {
		return nil, fmt.Errorf("the share store belongs to signing key %s in cluster %s, expected %s in cluster %s: check "+
			"data_directory, key_file and genesis",
			stored.SigningKey, stored.ClusterID, owner.SigningKey, owner.ClusterID)
	}
	return s, s.finishSwitch()
}

// GetProgress returns the committed progress.
func (s *Store) GetProgress() Progress { return s.metadata.progress }

// ListEpochUsage returns the epochs that have entries, in ascending order. The caller must not modify the result.
func (s *Store) ListEpochUsage() []EpochUsage { return s.metadata.epochs }

// GetEntry returns the entry of publicKey, or nil if there is none.
func (s *Store) GetEntry(publicKey []byte) (*Entry, error) { return readEntry(s.database, publicKey) }

// PrefetchEntry loads the disk blocks that a later access to the entry of publicKey reads. That access reports any
// error. It is safe for concurrent use.
func (s *Store) PrefetchEntry(publicKey []byte) {
	_, _ = s.database.Get(buildKey(prefixEntry, publicKey))
}

// ScanEntries calls visit for each entry in the order of public keys, until visit fails. It is safe for concurrent use.
func (s *Store) ScanEntries(visit func(*Entry) error) error {
	return s.database.Scan([]byte{prefixEntry}, []byte{prefixEntry + 1}, func(key, value []byte) (bool, error) {
		entry, err := decodeEntry(bytes.Clone(key[1:]), bytes.Clone(value))
		if err != nil {
			return false, err
		}
		return true, visit(entry)
	})
}

// FindRecovery returns the outcome of an entry in StateRecovering, or else a detached recovery, or else nil.
func (s *Store) FindRecovery() (outcome *protocol.Outcome, err error) {
	for _, prefix := range []byte{prefixRecovery, prefixDetachedRecovery} {
		err = s.database.Scan([]byte{prefix}, []byte{prefix + 1}, func(_, value []byte) (bool, error) {
			outcome = new(protocol.Outcome)
			return false, wire.Decode(bytes.Clone(value), outcome)
		})
		if outcome != nil || err != nil {
			break
		}
	}
	return outcome, err
}

// HasRecovery reports whether outcome is that of an entry in StateRecovering.
func (s *Store) HasRecovery(outcome *protocol.Outcome) (bool, error) {
	return hasOutcome(s.database, buildKey(prefixRecovery, outcome.Record.PublicKey), outcome)
}

func hasOutcome(reader kv.Reader, key []byte, outcome *protocol.Outcome) (bool, error) {
	encoded, err := reader.Get(key)
	if errors.Is(err, kv.ErrNotFound) {
		return false, nil
	}
	var stored protocol.Outcome
	if err == nil {
		err = wire.Decode(encoded, &stored)
	}
	return err == nil && bytes.Equal(wire.Encode(&stored), wire.Encode(outcome)), err
}

// Update commits the changes that update makes, atomically and without a sync, unless update fails.
func (s *Store) Update(update func(*Transaction) error) error {
	t := &Transaction{Progress: s.metadata.progress, batch: s.database.NewBatch(), epochs: slices.Clone(s.metadata.epochs),
		tables: s.tables}
	defer t.batch.Close()
	if err := update(t); err != nil {
		return err
	}
	if t.Progress.Cursor < s.metadata.progress.Cursor {
		t.disableReplayDeletions()
	}
	updated := metadata{owner: s.metadata.owner, progress: t.Progress}
	updated.epochs = slices.DeleteFunc(t.epochs, func(usage EpochUsage) bool {
		return usage.EntryCounts == [stateCount]uint64{}
	})
	t.batch.Set(metadataKey, wire.Encode(&updated))
	if err := t.batch.Commit(kv.NoSync); err != nil {
		return fmt.Errorf("write the share store: %w", err)
	}
	s.metadata, s.tables = updated, t.tables
	return nil
}

// Transaction is an uncommitted change of a Store.
type Transaction struct {
	// Progress is committed with the entries.
	Progress Progress
	batch    kv.Batch
	epochs   []EpochUsage
	tables   tableState
}

// GetEpochUsage returns the modifiable usage of epoch. It is valid until the next call on t.
func (t *Transaction) GetEpochUsage(epoch uint32) *EpochUsage {
	index, found := slices.BinarySearchFunc(t.epochs, epoch, func(usage EpochUsage, epoch uint32) int {
		return cmp.Compare(usage.Epoch, epoch)
	})
	if !found {
		t.epochs = slices.Insert(t.epochs, index, EpochUsage{Epoch: epoch})
	}
	return &t.epochs[index]
}

// PutEntry stores entry, unless the store has a later generation of its key or already holds its share.
// outcome is kept for FindRecovery if entry is in StateRecovering.
func (t *Transaction) PutEntry(entry *Entry, outcome *protocol.Outcome) error {
	existing, err := readEntry(t.batch, entry.PublicKey)
	if err != nil {
		return err
	}
	if existing != nil {
		if existing.Generation > entry.Generation || existing.SessionID == entry.SessionID && existing.State == StateStored &&
			entry.State != StateStored {
			return nil
		}
		t.deleteEntry(existing)
	}
	t.GetEpochUsage(entry.Epoch).EntryCounts[entry.State]++
	t.batch.Set(buildKey(prefixEntry, entry.PublicKey), wire.Encode(entry))
	if entry.State == StateRecovering {
		t.batch.Set(buildKey(prefixRecovery, entry.PublicKey), wire.Encode(outcome))
	}
	return nil
}

// DeleteSuperseded deletes the entry of publicKey if it is older than the committed generation.
func (t *Transaction) DeleteSuperseded(publicKey []byte, generation uint32) error {
	existing, err := readEntry(t.batch, publicKey)
	if existing != nil && existing.Generation < generation {
		t.deleteEntry(existing)
	}
	return err
}

func (t *Transaction) deleteTable(prefix byte) {
	t.batch.DeleteRange([]byte{prefix}, []byte{prefix + 1})
}

func (t *Transaction) deleteEntry(entry *Entry) {
	t.GetEpochUsage(entry.Epoch).EntryCounts[entry.State]--
	t.batch.Delete(buildKey(prefixEntry, entry.PublicKey))
	if entry.State == StateRecovering {
		t.batch.Delete(buildKey(prefixRecovery, entry.PublicKey))
	}
}

func buildKey(prefix byte, publicKey []byte) []byte { return append([]byte{prefix}, publicKey...) }

func readEntry(reader kv.Reader, publicKey []byte) (*Entry, error) {
	encoded, err := reader.Get(buildKey(prefixEntry, publicKey))
	if errors.Is(err, kv.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read the share of key %x: %w", publicKey, err)
	}
	return decodeEntry(publicKey, encoded)
}

func decodeEntry(publicKey, encoded []byte) (*Entry, error) {
	entry := &Entry{PublicKey: publicKey}
	if err := wire.Decode(encoded, entry); err != nil {
		return nil, fmt.Errorf("the share store entry of key %x is corrupt: %w", publicKey, err)
	}
	return entry, nil
}
