package sharestore

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// An unrecorded share is one whose generation the ledger lacks, after a recovery with a loss. Nothing can recompute
// it, so it is kept apart from the entries: it counts toward no epoch, and is re-encrypted before its epoch is erased.
// journal/unrecorded-shares.md has the rule for its deletion.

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

// AddUnrecorded stores an unrecorded share, and replaces none. Two branches can close a reshare with the same session
// ID at the same ledger index, so it may set entry.TranscriptDigest.
func (t *Transaction) AddUnrecorded(entry *Entry) error {
	existing, err := readOptional(t.batch, buildUnrecordedKey(entry))
	if existing != nil {
		digest := sha256.Sum256(entry.sealedShare)
		entry.TranscriptDigest = digest[:]
	}
	t.PutUnrecorded(entry)
	return err
}

// PutUnrecorded stores or replaces an unrecorded share.
func (t *Transaction) PutUnrecorded(entry *Entry) {
	t.batch.Set(buildUnrecordedKey(entry), wire.Encode(entry))
	t.tables.hasUnrecorded = true
}

// DeleteUnrecorded deletes the unrecorded shares of publicKey for which isRedundant returns true.
func (s *Store) DeleteUnrecorded(t *Transaction, publicKey []byte, isRedundant func(*Entry) bool) error {
	if !t.tables.hasUnrecorded {
		return nil
	}
	return s.ScanUnrecorded(publicKey, func(entry *Entry) error {
		if isRedundant(entry) {
			t.batch.Delete(buildUnrecordedKey(entry))
			t.batch.Delete(buildCopyKey(prefixDetachedSuccessor, entry))
		}
		return nil
	})
}

// DeleteIfReshared deletes all unrecorded shares of publicKey if the pinned ledger's reshare at ledgerIndex follows the
// last resort, or else the index of SetBaseline. A threshold of that ledger's holders has then dealt since the switch.
func (t *Transaction) DeleteIfReshared(publicKey []byte, ledgerIndex uint64) error {
	if !t.tables.hasUnrecorded {
		return nil
	}
	if baseline, err := t.readBaseline(publicKey); err != nil || baseline == 0 || ledgerIndex <= baseline {
		return err
	}
	var keys [][]byte
	for _, table := range []byte{prefixUnrecorded, prefixDetachedRecovery, prefixDetachedSuccessor} {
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

// SetBaseline takes the place of a last resort's index if the switch had none, and has no effect after its first call
// for publicKey. ledgerIndex is at least that of the key's current generation.
func (t *Transaction) SetBaseline(publicKey []byte, ledgerIndex uint64) error {
	baseline, err := t.readBaseline(publicKey)
	if baseline == 0 && err == nil {
		t.putRecordedIndex(publicKey, max(ledgerIndex+1, t.Progress.PinnedSize)-1)
	}
	return err
}

// readBaseline returns 0 if no reshare of publicKey is known to follow the switch.
func (t *Transaction) readBaseline(publicKey []byte) (uint64, error) {
	keyIndex, keyErr := readRecordedIndex(t.batch, publicKey)
	branchIndex, err := readRecordedIndex(t.batch, branchIndexKey)
	return cmp.Or(branchIndex, keyIndex), cmp.Or(keyErr, err)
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
