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
	segment, err := readEntries(v.Rows, v.FindRecentIssue, start, v.Size, maxBytes)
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
// stubs, vaults and recovery data. The segment is empty after the last entry, and ends at index end at
// the latest.
func ReadStoredSegment(rows table.Reader, start, end uint64, maxBytes int) (*log.Segment, error) {
	return readEntries(table.Rows{Reader: rows}, func(uint64) *log.RecentIssue { return nil }, start, end, maxBytes)
}

func readEntries(
	rows table.Rows, findRecent func(index uint64) *log.RecentIssue, start, end uint64, maxBytes int,
) (*log.Segment, error) {
	if start == 0 {
		return nil, fmt.Errorf("a segment that starts at ledger index 0: %w", table.ErrNotFound)
	}
	reader := segmentReader{rows: rows, segment: log.Segment{Start: start}, remainingBytes: maxBytes}
	startKey := table.Entries.NewIndexKey(start)
	err := rows.Scan(startKey, table.Entries.NewIndexKey(end), func(key, value []byte) (bool, error) {
		if len(key) != len(startKey) || !reader.appendStubs(table.ParseIndexKey(key)) && !reader.isDone {
			reader.isDone, reader.err = true, table.NewMissingRowError(table.Entries.NewIndexKey(reader.segment.GetEnd()))
		}
		if reader.isDone {
			return false, nil
		}
		if issue := findRecent(reader.segment.GetEnd()); issue != nil {
			reader.appendEntry(issue.Entry, &issue.Key)
		} else {
			reader.appendEntry(bytes.Clone(value), nil)
		}
		return !reader.isDone, nil
	})
	if err == nil {
		reader.appendStubs(end)
	}
	// The entries before a damaged one are returned first, so that they can be restored.
	if err == nil && len(reader.segment.Entries) == 0 {
		err = reader.err
	}
	return &reader.segment, err
}

// segmentReader collects entries until isDone, which err implies.
type segmentReader struct {
	rows           table.Rows
	segment        log.Segment
	remainingBytes int
	isDone         bool
	err            error
}

// appendEntry takes the key record of a recent Issue, which saves decoding the entry, or nil.
func (r *segmentReader) appendEntry(encoded []byte, key *protocol.KeyRecord) {
	entry := log.Entry{Record: encoded}
	if key == nil || log.GetRecoveryDataDigest(key) != (protocol.Digest{}) {
		r.err = readPrivateData(r.rows, &entry, r.segment.GetEnd())
	}
	r.remainingBytes -= entry.ComputeSize()
	if r.isDone = r.err != nil || r.remainingBytes < 0 && len(r.segment.Entries) > 0; !r.isDone {
		r.segment.Entries = append(r.segment.Entries, entry)
		r.isDone = len(r.segment.Entries) == log.MaxSegmentLength
	}
}

// appendStubs appends the pruned entries before index end, and reports whether the segment reaches that.
func (r *segmentReader) appendStubs(end uint64) bool {
	for !r.isDone && r.segment.GetEnd() < end {
		var pruned *record.PrunedEntry
		if pruned, r.err = log.FindPrunedEntry(r.rows, r.segment.GetEnd()); pruned == nil {
			r.isDone = r.err != nil
			return false
		}
		r.appendEntry(pruned.EncodeRecord(), nil)
	}
	return r.segment.GetEnd() == end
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
		if log.GetRecoveryDataDigest(&body.Key) != (protocol.Digest{}) {
			entry.RecoveryData, err = findArchivedRecoveryData(rows, index)
		}
	}
	return err
}

// findArchivedRecoveryData is FindEncodedRecoveryData, but also returns released data that is still kept.
func findArchivedRecoveryData(rows table.Rows, issueIndex uint64) ([]byte, error) {
	if encoded, err := FindStoredRecoveryData(rows, issueIndex); encoded != nil || err != nil {
		return encoded, err
	}
	return rows.FindValue(table.KeptRecoveryData.NewIndexKey(issueIndex))
}
