package sharestore

import (
	"bytes"
	"encoding/binary"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// A superseded share is one that a reshare has just replaced. Holders sync at different times, so a power loss can
// leave each of the two generations with fewer than t holders. If the ledger is lost too, only these copies complete
// the earlier one. They count toward no epoch, and are not re-encrypted before an erasure.

// supersededPrefixSize covers the prefix, the cursor and the generation, which precede the public key.
const supersededPrefixSize = 1 + 8 + 4

func buildSupersededPrefix(cursor uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixSuperseded}, cursor)
}

// supersedeEntry deletes entry, which a later generation of the ledger replaces, and keeps a copy of its share.
func (t *Transaction) supersedeEntry(entry *Entry) error {
	t.deleteEntry(entry)
	if entry.State == StateStored {
		prefix := binary.BigEndian.AppendUint32(buildSupersededPrefix(t.Progress.Cursor), entry.Generation)
		t.batch.Set(append(prefix, entry.PublicKey...), wire.Encode(entry))
	}
	if !t.restore.hasUnrecorded {
		return nil
	}
	t.batch.Delete(buildUnrecordedKey(entry)) // The replay may not have derived a share that RestoreSuperseded has moved.
	if isReplaying, err := t.isReplaying(); isReplaying || err != nil {
		return err
	}
	return t.deleteUnrecorded(entry.PublicKey)
}

// DropSuperseded deletes the shares that were superseded while the cursor was at most maxCursor.
func (s *Store) DropSuperseded(maxCursor uint64) error {
	start, end, hasRows := []byte{prefixSuperseded}, buildSupersededPrefix(maxCursor+1), false
	if err := s.database.Scan(start, end, func(_, _ []byte) (bool, error) {
		hasRows = true
		return false, nil
	}); err != nil || !hasRows {
		return err
	}
	return s.Update(func(t *Transaction) error {
		t.batch.DeleteRange(start, end)
		return nil
	})
}

// RestoreSuperseded makes the superseded shares unrecorded ones. The reconciliation that must follow deletes those
// whose generations the ledger holds.
func (s *Store) RestoreSuperseded() error {
	start, end := []byte{prefixSuperseded}, []byte{prefixSuperseded + 1}
	return s.Update(func(t *Transaction) error {
		t.batch.DeleteRange(start, end)
		return s.database.Scan(start, end, func(key, value []byte) (bool, error) {
			entry, err := decodeEntry(bytes.Clone(key[supersededPrefixSize:]), bytes.Clone(value))
			if err == nil {
				t.PutUnrecorded(entry)
			}
			return true, err
		})
	})
}
