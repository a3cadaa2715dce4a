package record

import (
	"bytes"
	"encoding/binary"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// From protocol version 6, replicas drop the entries of superseded generations. A PruneList first records a Stub of
// each, and a Prune deletes them once a recorded backup contains that list. See journal/pruning.md.

const (
	// MaxStubCount limits the elements of a PruneList.
	MaxStubCount = 128
	// MaxPrunedListCount limits the elements of a Prune.
	MaxPrunedListCount = 8
	prunedEntryKind    = 82
	maxCommitmentsSize = 4 << 10
)

// Stub is what a replay needs of an entry to derive the same state without it.
type Stub struct {
	Index uint64
	Time  Timestamp
	// Size is that of the encoded record.
	Size uint32
	// Body is an *OpenStub, an *IssueStub, or a *ConfirmShares without approvals.
	Body wire.Value
}

var stubKinds = wire.NewUnion(map[uint8]wire.Value{1: (*OpenStub)(nil), 2: (*IssueStub)(nil), 3: (*ConfirmShares)(nil)})

// Transcode implements wire.Value.
func (s *Stub) Transcode(c *wire.Codec) {
	wire.Uint(c, &s.Index)
	wire.Uint(c, &s.Time)
	wire.Uint(c, &s.Size)
	stubKinds.Transcode(c, &s.Body)
}

// Equal compares the encodings.
func (s *Stub) Equal(other *Stub) bool { return bytes.Equal(wire.Encode(s), wire.Encode(other)) }

// OpenStub describes the Open of a reshare. Apart from its draw proof, the other fields are those of generation 0.
type OpenStub struct {
	// OriginIndex is the open index of generation 0.
	OriginIndex         uint64
	Generation, Attempt uint32
}

// Transcode implements wire.Value.
func (s *OpenStub) Transcode(c *wire.Codec) {
	wire.Uint(c, &s.OriginIndex)
	wire.Uint(c, &s.Generation)
	wire.Uint(c, &s.Attempt)
}

// IssueStub describes the Issue of a reshare.
type IssueStub struct {
	SessionID  protocol.SessionID
	IsDisputed bool
	// PreviousOpenIndex and PreviousIssueIndex locate the generation that the reshare has replaced.
	PreviousOpenIndex, PreviousIssueIndex uint64
	// SummaryDigest is the digest of the record's KeySummary.
	SummaryDigest protocol.Digest
}

// Transcode implements wire.Value.
func (s *IssueStub) Transcode(c *wire.Codec) {
	c.Fixed(s.SessionID[:])
	c.Bool(&s.IsDisputed)
	wire.Uint(c, &s.PreviousOpenIndex)
	wire.Uint(c, &s.PreviousIssueIndex)
	c.Fixed(s.SummaryDigest[:])
}

// KeySummary is the part of a key record that the next generation's descriptor repeats.
type KeySummary struct {
	RecordDigest protocol.Digest
	Commitments  []byte
}

// NewKeySummary aliases key.
func NewKeySummary(key *protocol.KeyRecord) *KeySummary {
	return &KeySummary{key.ComputeDigest(), key.Commitments}
}

// Transcode implements wire.Value.
func (s *KeySummary) Transcode(c *wire.Codec) {
	c.Fixed(s.RecordDigest[:])
	c.Bytes(&s.Commitments, maxCommitmentsSize)
}

// ComputeDigest returns the value of IssueStub.SummaryDigest.
func (s *KeySummary) ComputeDigest() protocol.Digest {
	return protocol.ComputeDigest("key-summary", s.RecordDigest[:], s.Commitments)
}

// PruneList records the stubs of earlier entries.
type PruneList struct {
	// Stubs is in ascending order of Index.
	Stubs []Stub
}

// Transcode implements wire.Value.
func (l *PruneList) Transcode(c *wire.Codec) { wire.List(c, &l.Stubs, MaxStubCount) }

// FindStub returns the stub of the entry at index, or nil.
func (l *PruneList) FindStub(index uint64) *Stub {
	for position := range l.Stubs {
		if l.Stubs[position].Index == index {
			return &l.Stubs[position]
		}
	}
	return nil
}

// HasSuccessor reports whether the list has the reshare that replaced the generation at issueIndex.
func (l *PruneList) HasSuccessor(issueIndex uint64) bool {
	for _, stub := range l.Stubs {
		if issue, isIssue := stub.Body.(*IssueStub); isIssue && issue.PreviousIssueIndex == issueIndex {
			return true
		}
	}
	return false
}

// Prune deletes the entries that some PruneList records name.
type Prune struct {
	// ListIndices holds the ledger indices of those records, in ascending order.
	ListIndices []uint64
}

// Transcode implements wire.Value.
func (p *Prune) Transcode(c *wire.Codec) { wire.UintList(c, &p.ListIndices, MaxPrunedListCount) }

// PrunedEntry takes the place of a deleted entry in an export or a segment. It is never a leaf of the log, and LeafHash
// does not cover it: only the PruneList at ListIndex proves it.
type PrunedEntry struct {
	Stub Stub
	// LeafHash is that of the deleted entry.
	LeafHash  protocol.Digest
	ListIndex uint64
	// An IssueStub has either its Summary, or the ledger index of a PruneList for which HasSuccessor holds.
	Summary            *KeySummary
	SuccessorListIndex uint64
}

// Transcode implements wire.Value.
func (e *PrunedEntry) Transcode(c *wire.Codec) {
	e.Stub.Transcode(c)
	c.Fixed(e.LeafHash[:])
	wire.Uint(c, &e.ListIndex)
	wire.Optional(c, &e.Summary)
	wire.Uint(c, &e.SuccessorListIndex)
	issue, isIssue := e.Stub.Body.(*IssueStub)
	if c.IsDecoding() && e.Summary != nil && (!isIssue || e.Summary.ComputeDigest() != issue.SummaryDigest) {
		c.Fail("the key summary of pruned entry %d does not match its stub", e.Stub.Index)
	}
}

// NeedsSuccessor reports whether e lacks a summary that only a pruned successor makes obsolete.
func (e *PrunedEntry) NeedsSuccessor() bool {
	_, isIssue := e.Stub.Body.(*IssueStub)
	return isIssue && e.Summary == nil
}

// EncodeRecord returns the encoding of the Record with body e.
func (e *PrunedEntry) EncodeRecord() []byte { return wire.Encode(&Record{Time: e.Stub.Time, Body: e}) }

// DecodePrunedEntry returns the body of an encoded Record if that is a valid PrunedEntry, and otherwise nil. It reads
// only the first bytes of another record.
func DecodePrunedEntry(encoded []byte) *PrunedEntry {
	_, timeSize := binary.Uvarint(encoded[min(1, len(encoded)):])
	var decoded Record
	if timeSize <= 0 || len(encoded) <= 1+timeSize || encoded[1+timeSize] != prunedEntryKind ||
		wire.Decode(encoded, &decoded) != nil {
		return nil
	}
	return decoded.Body.(*PrunedEntry)
}

// GetIssuedSessionID returns the session ID of an Issue, pruned or not.
func GetIssuedSessionID(body Body) (id protocol.SessionID, isIssue bool) {
	switch body := body.(type) {
	case *Issue:
		return body.SessionID, true
	case *PrunedEntry:
		if issue, isIssue := body.Stub.Body.(*IssueStub); isIssue {
			return issue.SessionID, true
		}
	}
	return id, false
}
