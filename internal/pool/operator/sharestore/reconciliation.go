package sharestore

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// A reconciliation finds the entries that a restored ledger lacks, by mark and sweep: the replay of that ledger marks
// each entry that it writes, and the sweep makes the others unrecorded shares. It continues after a restart.

// sweepPageSize bounds the duration of one SweepUnmarked call.
const sweepPageSize = 1024

// reconciliationKey exists during a reconciliation. Its value is 1 and the argument of SetBranchIndex, if any.
// The marks follow it.
var reconciliationKey = []byte{prefixMark}

// restoreState caches which of the tables that only a lost referee fills have rows, so that other writes skip them.
type restoreState struct{ isReconciling, hasUnrecorded, hasPending bool }

func readRestoreState(database kv.Reader) (state restoreState, err error) {
	findRow := func(prefix byte, found *bool) error {
		return database.Scan([]byte{prefix}, []byte{prefix + 1}, func(_, _ []byte) (bool, error) {
			*found = true
			return false, nil
		})
	}
	err = errors.Join(findRow(prefixMark, &state.isReconciling), findRow(prefixUnrecorded, &state.hasUnrecorded),
		findRow(prefixPending, &state.hasPending))
	return state, err
}

// StartReconciliation unmarks every entry. The same transaction must rewind the cursor to 0.
func (t *Transaction) StartReconciliation() {
	t.batch.DeleteRange(reconciliationKey, []byte{prefixMark + 1})
	t.batch.DeleteRange([]byte{prefixRecorded}, []byte{prefixRecorded + 1})
	t.batch.Set(reconciliationKey, []byte{1})
	t.restore.isReconciling = true
}

// SetBranchIndex notes a ledger index after which every outcome follows the restore that t is reconciling with.
func (t *Transaction) SetBranchIndex(ledgerIndex uint64) {
	if t.restore.isReconciling {
		t.batch.Set(reconciliationKey, binary.AppendUvarint([]byte{1}, ledgerIndex))
	}
}

// MarkSession records that the session with context has stored a pending share during the current reconciliation.
func (t *Transaction) MarkSession(context protocol.Digest) {
	if t.restore.isReconciling {
		t.batch.Set(buildKey(prefixMark, context[:]), []byte{1})
	}
}

// IsSessionUnmarked reports whether a reconciliation is running, and has had no MarkSession call for context.
func (s *Store) IsSessionUnmarked(context protocol.Digest) (bool, error) {
	return s.IsUnmarked(context[:])
}

// IsUnmarked reports whether a reconciliation has yet to find the entry of publicKey in the ledger.
func (s *Store) IsUnmarked(publicKey []byte) (bool, error) {
	if !s.restore.isReconciling {
		return false, nil
	}
	_, err := s.database.Get(buildKey(prefixMark, publicKey))
	if errors.Is(err, kv.ErrNotFound) {
		return true, nil
	}
	return false, err
}

// UnmarkEntry reverts the mark of a PutEntry whose outcome did not come from the replay.
func (t *Transaction) UnmarkEntry(publicKey []byte) { t.batch.Delete(buildKey(prefixMark, publicKey)) }

// IsReconciling reports whether a sweep is due once the outcome stream has caught up.
func (s *Store) IsReconciling() bool { return s.restore.isReconciling }

// readCurrentEntry returns the entry of publicKey, or nil. It detaches an entry that a reconciliation has not marked.
func (t *Transaction) readCurrentEntry(publicKey []byte) (*Entry, error) {
	entry, err := readEntry(t.batch, publicKey)
	if entry == nil || !t.restore.isReconciling {
		return entry, err
	}
	if _, err := t.batch.Get(buildKey(prefixMark, publicKey)); !errors.Is(err, kv.ErrNotFound) {
		return entry, err
	}
	t.deleteEntry(entry)
	if entry.State == StateStored {
		t.PutUnrecorded(entry)
	}
	return nil, nil
}

// markEntry records that the ledger holds entry's generation.
func (t *Transaction) markEntry(entry *Entry) {
	if t.restore.isReconciling {
		t.batch.Set(buildKey(prefixMark, entry.PublicKey), []byte{1})
	}
	if t.restore.hasUnrecorded && entry.State == StateStored {
		t.batch.Delete(buildUnrecordedKey(entry))
	}
}

// SweepUnmarked detaches the unmarked entries of one page, from the public key start on. It returns the start of the
// next page, or nil once it has ended the reconciliation.
func (s *Store) SweepUnmarked(start []byte) (next []byte, err error) {
	var publicKeys [][]byte
	err = s.database.Scan(buildKey(prefixEntry, start), []byte{prefixEntry + 1}, func(key, _ []byte) (bool, error) {
		publicKeys = append(publicKeys, bytes.Clone(key[1:]))
		return len(publicKeys) < sweepPageSize, nil
	})
	if err != nil {
		return nil, err
	}
	if len(publicKeys) == sweepPageSize {
		next = append(bytes.Clone(publicKeys[sweepPageSize-1]), 0)
	}
	err = s.Update(func(t *Transaction) error {
		for _, publicKey := range publicKeys {
			if _, err := t.readCurrentEntry(publicKey); err != nil {
				return err
			}
		}
		return nil
	})
	if next == nil && err == nil {
		err = s.Update(s.endReconciliation)
	}
	return next, err
}

// endReconciliation makes the branch index the recorded index of each key with an unrecorded reshare, because the
// ledger may have reshared that key during the replay.
func (s *Store) endReconciliation(t *Transaction) error {
	encoded, err := s.database.Get(reconciliationKey)
	if err != nil {
		return err
	}
	t.batch.DeleteRange(reconciliationKey, []byte{prefixMark + 1})
	t.restore.isReconciling = false
	branchIndex, _ := binary.Uvarint(encoded[1:])
	return s.ScanUnrecorded(nil, func(entry *Entry) error {
		if entry.Generation > 0 {
			t.putRecordedIndex(entry.PublicKey, branchIndex)
		}
		return nil
	})
}
