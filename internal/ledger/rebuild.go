package ledger

import (
	"bytes"

	"github.com/fuller-keyforge/keyforge/internal/wire"
)

// RebuildTables calls correctRow for each stored row that differs from replayed, the result of replaying v's entries.
// A nil value stands for a deletion. Owners and recovery data are not in the entries, and stay as they are.
func (v *View) RebuildTables(replayed *View, correctRow func(key, value []byte) error) error {
	start, end := []byte{KeyPrefix, 0}, []byte{KeyPrefix + 1}
	if err := v.reader.Scan(start, end, func(key, _ []byte) (bool, error) {
		if t := table(key[1]); t == tableOwners || t == tableRecoveries {
			return true, nil
		}
		if expected, err := replayed.findValue(key); expected != nil || err != nil {
			return true, err
		}
		return true, correctRow(key, nil)
	}); err != nil {
		return err
	}
	return replayed.reader.Scan(start, end, func(key, expected []byte) (bool, error) {
		stored, err := v.findValue(key)
		if err == nil {
			expected, err = v.completeReplayedRow(key, expected, stored)
		}
		if err != nil || bytes.Equal(stored, expected) {
			return true, err
		}
		return true, correctRow(key, expected)
	})
}

// completeReplayedRow adds the fields that depend on owners and recovery data. stored may be nil.
func (v *View) completeReplayedRow(key, replayed, stored []byte) ([]byte, error) {
	switch table(key[1]) {
	case tableHead:
		var row head
		err := decodeRow(key, replayed, &row)
		row.Counters.StoredBytes = v.Counters.StoredBytes
		return wire.Encode(&row), err
	case tableVaults:
		var row, storedRow Vault
		err := decodeRow(key, replayed, &row)
		if wire.Decode(stored, &storedRow) == nil {
			row.Owner = storedRow.Owner
		}
		return wire.Encode(&row), err
	default:
		return replayed, nil
	}
}
