package ledger

import (
	"bytes"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// MaxSegmentLength bounds the entries of a Segment.
	MaxSegmentLength = 1 << 14
	// MaxEntrySize bounds an encoded record, and encoded recovery data, in bytes.
	MaxEntrySize = 4 << 20
)

// Entry is a record with the private data that the ledger stores beside it. Entries determine every table.
type Entry struct {
	// Record is the encoded record.Record, which is a leaf of the Merkle log.
	Record []byte
	// Owner accompanies the first Open of a vault.
	Owner *Owner
	// Salt proves Owner to a reader without the vault hash key. It is zero if the source lacks that key too.
	Salt protocol.Digest
	// Recovery is the encoded protocol.Recovery of a disputed Issue. It is empty once the source has deleted it.
	Recovery []byte
}

// Transcode implements wire.Value.
func (e *Entry) Transcode(c *wire.Codec) {
	c.Bytes(&e.Record, MaxEntrySize)
	wire.Optional(c, &e.Owner)
	if e.Owner != nil {
		c.Fixed(e.Salt[:])
	}
	c.Bytes(&e.Recovery, MaxEntrySize)
}

// computeSize returns an upper bound of the encoded size.
func (e *Entry) computeSize() int {
	const maxOverheadSize = 16
	size := len(e.Record) + len(e.Recovery) + maxOverheadSize
	if e.Owner != nil {
		size += len(e.Owner.Tenant) + len(e.Owner.VaultID) + len(e.Salt)
	}
	return size
}

// Segment holds consecutive entries.
type Segment struct {
	// Start is the ledger index of the first entry. It is at least 1, because the genesis determines index 0.
	Start   uint64
	Entries []Entry
}

// Transcode implements wire.Value.
func (s *Segment) Transcode(c *wire.Codec) {
	wire.Uint(c, &s.Start)
	wire.List(c, &s.Entries, MaxSegmentLength)
}

// GetEnd returns the size of the ledger that ends with the segment.
func (s *Segment) GetEnd() uint64 { return s.Start + uint64(len(s.Entries)) }

// ReadSegment returns the entries from index start on that fit in maxBytes, but at least one unless the view has none.
// It may omit recovery data that an entry beyond the view has released.
func (v *View) ReadSegment(start uint64, maxBytes int) (*Segment, error) {
	segment, err := v.readEntries(start, v.Size, maxBytes)
	if err != nil {
		return nil, err
	}
	if len(segment.Entries) == 0 && start < v.Size {
		return nil, newMissingRowError(tableEntries.newIndexKey(start))
	}
	for index := range segment.Entries {
		if entry := &segment.Entries[index]; entry.Owner != nil {
			entry.Salt = v.deriveSalt(*entry.Owner)
		}
	}
	return segment, nil
}

// ReadStoredSegment is View.ReadSegment, without salts, for rows that may be forged. It reads only the rows of entries,
// vaults and recovery data. The segment is empty after the last entry.
func ReadStoredSegment(rows Reader, start uint64, maxBytes int) (*Segment, error) {
	return (&View{reader: rows}).readEntries(start, ^uint64(0), maxBytes)
}

// readEntries uses no field of the view except its reader.
func (v *View) readEntries(start, end uint64, maxBytes int) (*Segment, error) {
	if start == 0 {
		return nil, fmt.Errorf("a segment that starts at ledger index 0: %w", ErrNotFound)
	}
	segment, size := &Segment{Start: start}, 0
	var entryErr error
	startKey, endKey := tableEntries.newIndexKey(start), tableEntries.newIndexKey(end)
	err := v.reader.Scan(startKey, endKey, func(key, value []byte) (bool, error) {
		if expected := tableEntries.newIndexKey(segment.GetEnd()); !bytes.Equal(key, expected) {
			entryErr = newMissingRowError(expected)
			return false, nil
		}
		entry := Entry{Record: bytes.Clone(value)}
		entryErr = v.readPrivateData(&entry, segment.GetEnd())
		size += entry.computeSize()
		if entryErr != nil || size > maxBytes && len(segment.Entries) > 0 {
			return false, nil
		}
		segment.Entries = append(segment.Entries, entry)
		return len(segment.Entries) < MaxSegmentLength, nil
	})
	// The entries before a damaged one are returned first, so that they can be restored.
	if err == nil && len(segment.Entries) == 0 {
		err = entryErr
	}
	return segment, err
}

func (v *View) readPrivateData(entry *Entry, index uint64) (err error) {
	var decoded record.Record
	if err := decodeRow(tableEntries.newIndexKey(index), entry.Record, &decoded); err != nil {
		return err
	}
	switch body := decoded.Body.(type) {
	case *record.Open:
		if opensVault(body) {
			vault := new(Vault)
			entry.Owner, err = &vault.Owner, v.readRow(tableVaults.newKey(body.VaultHash[:]), vault)
		}
	case *record.Issue:
		if body.Key.Dispute != nil {
			entry.Recovery, err = v.findArchivedRecovery(index)
		}
	}
	return err
}

// opensVault reports whether open is the first session of its vault.
func opensVault(open *record.Open) bool { return open.Generation == 0 && open.Attempt == 0 }
