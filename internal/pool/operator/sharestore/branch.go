package sharestore

import (
	"bytes"
	"encoding/binary"
	"math"
)

// detachPageSize bounds the size of one commit of finishSwitch.
const detachPageSize = 1024

var (
	// switchKey exists from the start of SwitchBranch to its end. Its value is 1 and the branch index. Before protocol
	// version 6 a switch lasted for the whole replay, which marked each entry that it had written with a following row.
	switchKey = []byte{prefixMark}
	// branchIndexKey is the public key in the table prefixRecorded that holds the argument of the last SwitchBranch.
	branchIndexKey = []byte{0}
)

// SwitchBranch prepares the replay of a ledger that lacks the pinned checkpoint. It rewinds the cursor, forgets the
// pins of reshares, and makes every share an unrecorded one until the replay derives it again. Outcomes after
// branchIndex follow the recovery, which is unknown if that is math.MaxUint64. pin sets the new checkpoint.
//
// Open finishes an interrupted call.
func (s *Store) SwitchBranch(branchIndex uint64, pin func(*Transaction)) error {
	if err := s.Update(func(t *Transaction) error {
		t.Progress = Progress{}
		pin(t)
		t.deleteTable(prefixPin)
		t.deleteTable(prefixVaultPin)
		t.batch.Set(switchKey, binary.AppendUvarint([]byte{1}, branchIndex))
		return s.detachSuperseded(t)
	}); err != nil {
		return err
	}
	return s.finishSwitch()
}

// finishSwitch does nothing unless a switch has started.
func (s *Store) finishSwitch() error {
	encoded, err := readOptional(s.database, switchKey)
	if len(encoded) == 0 {
		return err
	}
	for start := []byte{prefixEntry}; start != nil; {
		if start, err = s.detachPage(start); err != nil {
			return err
		}
	}
	return s.Update(func(t *Transaction) error {
		t.batch.DeleteRange(switchKey, []byte{prefixMark + 1})
		t.deleteTable(prefixRecorded)
		t.disableReplayDeletions()
		if branchIndex, size := binary.Uvarint(encoded[1:]); size > 0 && branchIndex < math.MaxUint64 {
			t.putRecordedIndex(branchIndexKey, branchIndex)
		}
		return nil
	})
}

// detachPage makes unrecorded shares of the unmarked entries from the row key start on. It returns the start of the
// next page, or nil.
func (s *Store) detachPage(start []byte) (next []byte, err error) {
	err = s.Update(func(t *Transaction) error {
		count := 0
		return s.database.Scan(start, []byte{prefixEntry + 1}, func(key, value []byte) (bool, error) {
			if count++; count > detachPageSize {
				next = bytes.Clone(key)
				return false, nil
			}
			if mark, err := readOptional(s.database, buildKey(prefixMark, key[1:])); mark != nil || err != nil {
				return true, err
			}
			entry, err := decodeEntry(bytes.Clone(key[1:]), bytes.Clone(value))
			if err != nil {
				return false, err
			}
			if entry.State == StateRecovering {
				if err := t.detachRecovery(entry); err != nil {
					return false, err
				}
			}
			t.deleteEntry(entry)
			if entry.State == StateStored {
				err = t.AddUnrecorded(entry)
			}
			return true, err
		})
	})
	return next, err
}
