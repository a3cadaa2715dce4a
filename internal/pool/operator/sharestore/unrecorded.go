package sharestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// An unrecorded share is one whose generation the ledger lacks, after a recovery with a loss. Nothing can recompute
// it, so it is kept apart from the entries: it counts toward no epoch, and is re-encrypted before its epoch is erased.

func buildCopyPrefix(table byte, publicKey []byte) []byte {
	return append([]byte{table, byte(len(publicKey))}, publicKey...)
}

// buildCopyKey returns the key of entry in a table with several shares per key.
func buildCopyKey(table byte, entry *Entry) []byte {
	key := binary.BigEndian.AppendUint32(buildCopyPrefix(table, entry.PublicKey), entry.Generation)
	return slices.Concat(binary.BigEndian.AppendUint64(key, entry.LedgerIndex), entry.SessionID[:], entry.TranscriptDigest)
}

func buildUnrecordedKey(entry *Entry) []byte { return buildCopyKey(prefixUnrecorded, entry) }

// ScanUnrecorded visits the unrecorded shares of publicKey by ascending generation, or all if publicKey is nil,
// until visit fails. It is safe for concurrent use.
func (s *Store) ScanUnrecorded(publicKey []byte, visit func(*Entry) error) error {
	return s.scanCopies(prefixUnrecorded, publicKey, visit)
}

func (s *Store) scanCopies(table byte, publicKey []byte, visit func(*Entry) error) error {
	prefix := []byte{table}
	if publicKey != nil {
		prefix = buildCopyPrefix(table, publicKey)
	}
	return s.database.Scan(prefix, kv.ComputePrefixEnd(prefix), func(key, value []byte) (bool, error) {
		entry, err := decodeEntry(bytes.Clone(key[2:][:key[1]]), bytes.Clone(value))
		if err != nil {
			return false, err
		}
		entry.TranscriptDigest = append(entry.TranscriptDigest, key[len(buildUnrecordedKey(entry)):]...)
		return true, visit(entry)
	})
}

// PutUnrecorded stores an unrecorded share.
func (t *Transaction) PutUnrecorded(entry *Entry) {
	t.batch.Set(buildUnrecordedKey(entry), wire.Encode(entry))
	t.tables.hasUnrecorded = true
}

// DeleteEarlierUnrecorded drops the key's unrecorded shares below ledgerIndex, a lower bound of the index of its
// current generation in the pinned ledger. That has reshared the key since, and a replay meets no pruned generation.
func (s *Store) DeleteEarlierUnrecorded(t *Transaction, publicKey []byte, ledgerIndex uint64) error {
	return s.ScanUnrecorded(publicKey, func(entry *Entry) error {
		if entry.LedgerIndex < ledgerIndex {
			t.batch.Delete(buildUnrecordedKey(entry))
		}
		return nil
	})
}

// deleteUnrecorded drops a key's unrecorded shares. Callers have seen the ledger's own generation deal a reshare.
func (t *Transaction) deleteUnrecorded(publicKey []byte) error {
	if !t.tables.hasUnrecorded {
		return nil
	}
	var keys [][]byte
	for _, table := range []byte{prefixUnrecorded, prefixDetachedRecovery} {
		prefix := buildCopyPrefix(table, publicKey)
		if err := t.batch.Scan(prefix, kv.ComputePrefixEnd(prefix), func(key, _ []byte) (bool, error) {
			keys = append(keys, bytes.Clone(key))
			return true, nil
		}); err != nil {
			return err
		}
	}
	for _, key := range keys {
		t.batch.Delete(key)
	}
	return nil
}

// ResealUnrecorded replaces each unrecorded share for which reseal reports a change. It does not sync.
func (s *Store) ResealUnrecorded(reseal func(*Entry) (isChanged bool, err error)) error {
	return s.Update(func(t *Transaction) error {
		return s.ScanUnrecorded(nil, func(entry *Entry) error {
			isChanged, err := reseal(entry)
			if isChanged {
				t.PutUnrecorded(entry)
			}
			return err
		})
	})
}

// HasUnrecordedShares reports whether the store holds a share that the ledger cannot reproduce. It also returns true
// after a read error.
func (s *Store) HasUnrecordedShares() bool {
	if !s.tables.hasUnrecorded {
		return false
	}
	found, err := hasRows(s.database, prefixUnrecorded) // The cached flag stays set after the last row is deleted.
	return found || err != nil || s.HasDetachedRecoveries()
}

// SetRecordedIndex notes a lower bound of the ledger index of the current generation of a key that also has unrecorded
// shares. An increase shows that the ledger's sharing was usable, so it drops them.
func (t *Transaction) SetRecordedIndex(publicKey []byte, ledgerIndex uint64) error {
	previous, err := readRecordedIndex(t.batch, publicKey)
	if previous == 0 && err == nil {
		previous, err = readRecordedIndex(t.batch, branchIndexKey)
	}
	switch {
	case err != nil || ledgerIndex <= previous:
		return err
	case previous == 0: // The pinned ledger holds the generation that the restore returned to.
		t.putRecordedIndex(publicKey, max(ledgerIndex+1, t.Progress.PinnedSize)-1)
		return nil
	}
	t.putRecordedIndex(publicKey, ledgerIndex)
	return t.deleteUnrecorded(publicKey)
}

func (t *Transaction) putRecordedIndex(publicKey []byte, ledgerIndex uint64) {
	t.batch.Set(buildKey(prefixRecorded, publicKey), binary.AppendUvarint(nil, ledgerIndex))
}

func readRecordedIndex(reader kv.Reader, publicKey []byte) (uint64, error) {
	encoded, err := reader.Get(buildKey(prefixRecorded, publicKey))
	if errors.Is(err, kv.ErrNotFound) {
		return 0, nil
	}
	ledgerIndex, _ := binary.Uvarint(encoded)
	return ledgerIndex, err
}
