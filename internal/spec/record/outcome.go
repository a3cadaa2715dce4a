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
	// Recovery and ExchangeProofs are those of protocol.Outcome.
	Recovery       *protocol.Recovery
	ExchangeProofs protocol.ExchangeProofs
}

// NewOutcomeClaim returns the claim for outcome, whose closing record is entry.
func NewOutcomeClaim(outcome *protocol.Outcome, entry []byte) *OutcomeClaim {
	return &OutcomeClaim{Index: outcome.LedgerIndex, Entry: entry, Descriptor: &outcome.Descriptor,
		Recovery: outcome.Recovery, ExchangeProofs: outcome.ExchangeProofs}
}

// Transcode implements wire.Value.
func (o *OutcomeClaim) Transcode(c *wire.Codec) {
	wire.Uint(c, &o.Index)
	c.Bytes(&o.Entry, MaxRecordSize)
	wire.Optional(c, &o.Omitted)
	wire.Optional(c, &o.Descriptor)
	wire.Optional(c, &o.Recovery)
	o.ExchangeProofs.Transcode(c)
}

// OmittedHeaders stands for the headers of a unanimous key record, which every member has acknowledged.
type OmittedHeaders struct {
	SessionID protocol.SessionID
	// Offset is that of the list of headers in the entry.
	Offset uint32
}

// Transcode implements wire.Value.
func (o *OmittedHeaders) Transcode(c *wire.Codec) {
	c.Fixed(o.SessionID[:])
	wire.Uint(c, &o.Offset)
}

type headerList []protocol.Header

func (l *headerList) Transcode(c *wire.Codec) {
	wire.List(c, (*[]protocol.Header)(l), protocol.MaxCommitteeSize)
}

// AbbreviateClaim returns the claim for the unanimous key record at index, without its headers.
// The result does not alias issued.
func AbbreviateClaim(index uint64, issued *Record) *OutcomeClaim {
	issue := issued.Body.(KeyBody).GetIssue()
	before, after, _ := bytes.Cut(wire.Encode(issued), wire.Encode((*headerList)(&issue.Key.Headers)))
	return &OutcomeClaim{Index: index, Entry: slices.Concat(before, after),
		Omitted: &OmittedHeaders{SessionID: issue.SessionID, Offset: uint32(len(before))}}
}

// ExpandEntry returns Entry with headers. It requires Omitted.
func (o *OutcomeClaim) ExpandEntry(headers []protocol.Header) []byte {
	const maxHeaderSize = 132
	offset := min(uint64(o.Omitted.Offset), uint64(len(o.Entry)))
	entry := append(make([]byte, 0, len(o.Entry)+maxHeaderSize*len(headers)), o.Entry[:offset]...)
	return append(wire.Append(entry, (*headerList)(&headers)), o.Entry[offset:]...)
}
