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

// RetentionNotice tells an operator that the last record to retain has the ledger index EndIndex - 1. Every replica
// sends it on a new link and after each such record, so never before protocol version 4, and repeats it while it needs
// a missing confirmation. Sent to another replica, it requests a RetentionConfirmation.
type RetentionNotice struct {
	EndIndex uint64
}

// Transcode implements wire.Value.
func (m *RetentionNotice) Transcode(c *wire.Codec) { wire.Uint(c, &m.EndIndex) }

// RetentionConfirmation tells a replica that the operator has synced the retained records before ledger index EndIndex.
// Only a replica that has sent a RetentionNotice gets it. From a replica, it says that a quorum of operators has.
type RetentionConfirmation struct {
	EndIndex uint64
	// RestartTerm is that of the last lossy recovery that the operator has followed, or 0. Each repeats ledger indices.
	RestartTerm uint64
}

// Transcode implements wire.Value.
func (m *RetentionConfirmation) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.EndIndex)
	wire.Uint(c, &m.RestartTerm)
}

// RetainedRecordRequest asks for the retained records from ledger index StartIndex on. An operator sends it to copy
// them from a replica, and a restored replica to get them back.
type RetainedRecordRequest struct {
	StartIndex uint64
	// IncludesErasedClosings also asks an operator for the closings of the keys whose shares it has erased, from protocol
	// version 5.
	IncludesErasedClosings bool
}

// Transcode implements wire.Value.
func (m *RetainedRecordRequest) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.StartIndex)
	transcodeSuffixFlag(c, &m.IncludesErasedClosings)
}

// RetainedRecords responds to a RetainedRecordRequest.
type RetainedRecords struct {
	StartIndex uint64
	// Entries is in ascending order of ledger indices. An operator can hold one entry per branch for an index.
	// A replica's page starts with its latest lossy recovery if that precedes StartIndex.
	// An operator's last page continues with the latest record.Backup and the lossy recoveries, whatever their indices.
	Entries []record.CertifiedEntry
	HasMore bool
	// IncludesErasedClosings is that of the request.
	IncludesErasedClosings bool
}

// Transcode implements wire.Value.
func (m *RetainedRecords) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.StartIndex)
	wire.List(c, &m.Entries, 2*retainedPageCount)
	c.Bool(&m.HasMore)
	transcodeSuffixFlag(c, &m.IncludesErasedClosings)
}

// AddEntry appends entry and returns true, or sets HasMore if the page is full. It keeps the entries of one ledger
// index on one page.
func (m *RetainedRecords) AddEntry(entry *record.CertifiedEntry) bool {
	size := 0
	for index := range m.Entries {
		size += len(m.Entries[index].Entry)
	}
	isFull := len(m.Entries) >= retainedPageCount || size >= retainedPageSize
	m.HasMore = isFull && entry.Index >= m.GetNextIndex()
	if !m.HasMore {
		m.Entries = append(m.Entries, *entry)
	}
	return !m.HasMore
}

// GetNextIndex returns the StartIndex of the next page.
func (m *RetainedRecords) GetNextIndex() uint64 {
	if len(m.Entries) == 0 {
		return m.StartIndex
	}
	return max(m.StartIndex, m.Entries[len(m.Entries)-1].Index+1)
}

// RecoveryNotice passes the authorization of a lossy recovery to another replica, which then does not serve either
// until its ledger holds the record.
type RecoveryNotice struct {
	// Authorization is an encoded record.SignedAction.
	Authorization []byte
}

// Transcode implements wire.Value.
func (m *RecoveryNotice) Transcode(c *wire.Codec) { c.Bytes(&m.Authorization, record.MaxRecordSize) }

// MissingKeyNotice responds to an ExportQuery while the referee cannot serve: the sender's ledger lacks the key.
type MissingKeyNotice struct {
	QueryID [8]byte
}

// Transcode implements wire.Value.
func (m *MissingKeyNotice) Transcode(c *wire.Codec) { c.Fixed(m.QueryID[:]) }
