package query

import (
	"bytes"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// ReadSegment returns the entries from index start on that fit in maxBytes, but at least one unless the view has none.
// It may omit recovery data that an entry beyond the view has released.
func (v *View) ReadSegment(start uint64, maxBytes int) (*log.Segment, error) {
	segment, err := readEntries(v.Rows, start, v.Size, maxBytes)
	if err != nil {
		return nil, err
	}
	if len(segment.Entries) == 0 && start < v.Size {
		return nil, table.NewMissingRowError(table.Entries.NewIndexKey(start))
	}
	for index := range segment.Entries {
		if entry := &segment.Entries[index]; entry.Owner != nil {
			entry.Salt = v.DeriveSalt(*entry.Owner)
		}
	}
	return segment, nil
}

// ReadStoredSegment is View.ReadSegment, without salts, for rows that may be forged. It reads only the rows of entries,
// vaults and recovery data. The segment is empty after the last entry, and ends at index end at the latest.
func ReadStoredSegment(rows table.Reader, start, end uint64, maxBytes int) (*log.Segment, error) {
	return readEntries(table.Rows{Reader: rows}, start, end, maxBytes)
}

func readEntries(rows table.Rows, start, end uint64, maxBytes int) (*log.Segment, error) {
	if start == 0 {
		return nil, fmt.Errorf("a segment that starts at ledger index 0: %w", table.ErrNotFound)
	}
	segment, size := &log.Segment{Start: start}, 0
	var entryErr error
	startKey, endKey := table.Entries.NewIndexKey(start), table.Entries.NewIndexKey(end)
	err := rows.Scan(startKey, endKey, func(key, value []byte) (bool, error) {
		if expected := table.Entries.NewIndexKey(segment.GetEnd()); !bytes.Equal(key, expected) {
			entryErr = table.NewMissingRowError(expected)
			return false, nil
		}
		entry := log.Entry{Record: bytes.Clone(value)}
		entryErr = readPrivateData(rows, &entry, segment.GetEnd())
		size += entry.ComputeSize()
		if entryErr != nil || size > maxBytes && len(segment.Entries) > 0 {
			return false, nil
		}
		segment.Entries = append(segment.Entries, entry)
		return len(segment.Entries) < log.MaxSegmentLength, nil
	})
	// The entries before a damaged one are returned first, so that they can be restored.
	if err == nil && len(segment.Entries) == 0 {
		err = entryErr
	}
	return segment, err
}

func readPrivateData(rows table.Rows, entry *log.Entry, index uint64) (err error) {
	var decoded record.Record
	if err := table.DecodeRow(table.Entries.NewIndexKey(index), entry.Record, &decoded); err != nil {
		return err
	}
	switch body := decoded.Body.(type) {
	case *record.Open:
		if log.OpensVault(body) {
			vault := new(state.Vault)
			entry.Owner, err = &vault.Owner, rows.ReadRow(table.Vaults.NewKey(body.VaultHash[:]), vault)
		}
	case *record.Issue:
		if log.GetRecoveryDigest(&body.Key) != (protocol.Digest{}) {
			entry.Recovery, err = findArchivedRecovery(rows, index)
		}
	}
	return err
}

// findArchivedRecovery is FindEncodedRecovery, but also returns released data that is still kept.
func findArchivedRecovery(rows table.Rows, issueIndex uint64) ([]byte, error) {
	if encoded, err := FindStoredRecovery(rows, issueIndex); encoded != nil || err != nil {
		return encoded, err
	}
	return rows.FindValue(table.KeptRecoveries.NewIndexKey(issueIndex))
}
