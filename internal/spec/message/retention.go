package message

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// A page of RetainedRecords ends once it has reached either limit.
const (
	retainedPageCount = 64
	retainedPageSize  = 256 << 10
)

// RetentionNotice tells an operator that the last record to copy has the ledger index EndIndex - 1. Every replica sends
// it on a new link and after each such record.
type RetentionNotice struct {
	EndIndex uint64
}

// Transcode implements wire.Value.
func (m *RetentionNotice) Transcode(c *wire.Codec) { wire.Uint(c, &m.EndIndex) }

// RetainedRecordRequest asks a replica for the records that operators copy, from ledger index StartIndex on.
type RetainedRecordRequest struct{ StartIndex uint64 }

// Transcode implements wire.Value.
func (m *RetainedRecordRequest) Transcode(c *wire.Codec) { wire.Uint(c, &m.StartIndex) }

// RetainedRecords responds to a RetainedRecordRequest.
type RetainedRecords struct {
	StartIndex uint64
	// Entries has one checkpoint. It holds the latest recovery, if any, and then records in ascending order of indices.
	Entries []record.CertifiedEntry
}

// Transcode implements wire.Value.
func (m *RetainedRecords) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.StartIndex)
	wire.List(c, &m.Entries, retainedPageCount)
}

// AddEntry appends entry and returns true, unless the page is full.
func (m *RetainedRecords) AddEntry(entry *record.CertifiedEntry) bool {
	size := 0
	for index := range m.Entries {
		size += len(m.Entries[index].Entry)
	}
	if len(m.Entries) >= retainedPageCount || size >= retainedPageSize {
		return false
	}
	m.Entries = append(m.Entries, *entry)
	return true
}

// GetNextIndex returns the StartIndex of the next page.
func (m *RetainedRecords) GetNextIndex() uint64 {
	if len(m.Entries) == 0 {
		return m.StartIndex
	}
	return max(m.StartIndex, m.Entries[len(m.Entries)-1].Index+1)
}

// RecoveryNotice passes the authorization of a recovery to another replica, which then does not serve either
// until its ledger holds the record.
type RecoveryNotice struct {
	// Authorization is an encoded record.SignedAction.
	Authorization []byte
}

// Transcode implements wire.Value.
func (m *RecoveryNotice) Transcode(c *wire.Codec) { c.Bytes(&m.Authorization, record.MaxRecordSize) }
