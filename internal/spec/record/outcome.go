package record

import (
	"bytes"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// KeyBody is the body of any record that issues a key.
type KeyBody interface {
	Body
	GetIssue() *Issue
}

// GetIssue implements KeyBody.
func (i *Issue) GetIssue() *Issue { return i }

// OutcomeClaim is the unverified closing record of a session, with what a member needs beside it.
type OutcomeClaim struct {
	Index uint64
	// Entry is the encoded Record. It lacks the headers if Omitted is set.
	Entry []byte
	// Either Omitted or Descriptor is set.
	Omitted    *OmittedHeaders
	Descriptor *protocol.Descriptor
	// RecoveryData and ExchangeProofs are those of protocol.Outcome.
	RecoveryData   *protocol.RecoveryData
	ExchangeProofs protocol.ExchangeProofs
	// Hints are those of the joint commitments, or empty. They spare each member a square root per point.
	Hints protocol.DecodingHints
}

// NewOutcomeClaim returns the claim for outcome, whose closing record is entry.
func NewOutcomeClaim(outcome *protocol.Outcome, entry []byte) *OutcomeClaim {
	return &OutcomeClaim{Index: outcome.LedgerIndex, Entry: entry, Descriptor: &outcome.Descriptor,
		RecoveryData: outcome.RecoveryData, ExchangeProofs: outcome.ExchangeProofs}
}

// Transcode implements wire.Value.
func (o *OutcomeClaim) Transcode(c *wire.Codec) {
	wire.Uint(c, &o.Index)
	c.Bytes(&o.Entry, MaxRecordSize)
	wire.Optional(c, &o.Omitted)
	wire.Optional(c, &o.Descriptor)
	wire.Optional(c, &o.RecoveryData)
	o.ExchangeProofs.Transcode(c)
	o.Hints.Transcode(c)
}

// OmittedHeaders stands for the headers of a key record, for a member that has acknowledged them.
type OmittedHeaders struct {
	SessionID protocol.SessionID
	// Offset is that of the list of headers in the entry.
	Offset uint32
	// Dealers are the qualified ones.
	Dealers protocol.IndexSet
}

// Transcode implements wire.Value.
func (o *OmittedHeaders) Transcode(c *wire.Codec) {
	c.Fixed(o.SessionID[:])
	wire.Uint(c, &o.Offset)
	wire.Uint(c, &o.Dealers)
}

type headerList []protocol.Header

func (l *headerList) Transcode(c *wire.Codec) {
	wire.List(c, (*[]protocol.Header)(l), protocol.MaxCommitteeSize)
}

// AbbreviateClaim returns the claim for the key record at index, without its headers, its descriptor and its recovery
// data. The result does not alias issued.
func AbbreviateClaim(index uint64, issued *Record) *OutcomeClaim {
	issue := issued.Body.(KeyBody).GetIssue()
	entry, headers := wire.Encode(issued), wire.Encode((*headerList)(&issue.Key.Headers))
	offset := bytes.Index(entry, headers)
	omitted := &OmittedHeaders{SessionID: issue.SessionID, Offset: uint32(offset), Dealers: issue.Key.GetQualified()}
	return &OutcomeClaim{Index: index, Entry: slices.Delete(entry, offset, offset+len(headers)), Omitted: omitted,
		Hints: slices.Clone(issue.Key.Hints)}
}

// ListAcknowledgingMembers returns the members of a committee of memberCount that have acknowledged every header of the
// key, and so can expand the result of AbbreviateClaim.
func (i *Issue) ListAcknowledgingMembers(memberCount int) (members protocol.IndexSet) {
	if i.Key.Dispute == nil {
		return protocol.NewIndexRange(memberCount)
	}
	qualified := i.Key.GetQualified()
	for _, acknowledgement := range i.Key.Dispute.Acknowledgements {
		if qualified&^acknowledgement.Accepted == 0 {
			members.Add(acknowledgement.Member)
		}
	}
	return members &^ i.Key.Dispute.GetRecipients()
}

// ExpandEntry returns Entry with headers. It requires Omitted.
func (o *OutcomeClaim) ExpandEntry(headers []protocol.Header) []byte {
	const maxHeaderSize = 132
	offset := min(uint64(o.Omitted.Offset), uint64(len(o.Entry)))
	entry := append(make([]byte, 0, len(o.Entry)+maxHeaderSize*len(headers)), o.Entry[:offset]...)
	return append(wire.Append(entry, (*headerList)(&headers)), o.Entry[offset:]...)
}
