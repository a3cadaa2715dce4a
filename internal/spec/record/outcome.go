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
	// Entry is the encoded Record. It lacks the transcript if Omitted is set.
	Entry []byte
	// Either Omitted or Descriptor is set.
	Omitted    *OmittedTranscript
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

// OmittedTranscript stands for the part of a unanimous key record that every member has endorsed.
type OmittedTranscript struct {
	SessionID protocol.SessionID
	// Offset is that of the transcript in the entry.
	Offset uint32
	// Constant is the record's joint constant term, which differs from the endorsed one.
	Constant []byte
}

// Transcode implements wire.Value.
func (o *OmittedTranscript) Transcode(c *wire.Codec) {
	const maxPointSize = 33
	c.Fixed(o.SessionID[:])
	wire.Uint(c, &o.Offset)
	c.Bytes(&o.Constant, maxPointSize)
}

// AbbreviateClaim returns the claim for the unanimous key record at index, without its transcript.
// The result does not alias issued.
func AbbreviateClaim(index uint64, issued *Record, threshold int) *OutcomeClaim {
	issue := issued.Body.(KeyBody).GetIssue()
	before, after, _ := bytes.Cut(wire.Encode(issued), wire.Encode(&issue.Key.Transcript))
	constant := slices.Clone(issue.Key.Commitments[:len(issue.Key.Commitments)/threshold])
	return &OutcomeClaim{Index: index, Entry: slices.Concat(before, after),
		Omitted: &OmittedTranscript{SessionID: issue.SessionID, Offset: uint32(len(before)), Constant: constant}}
}

// ExpandEntry returns Entry with the transcript that endorsed yields, and that transcript. It requires Omitted.
func (o *OutcomeClaim) ExpandEntry(
	session *protocol.Session, endorsed protocol.Transcript,
) ([]byte, *protocol.Transcript) {
	const transcriptBytesPerMember = 200
	endorsed.Commitments = slices.Concat(o.Omitted.Constant, endorsed.Commitments[session.Group.GetPointSize():])
	offset := min(uint64(o.Omitted.Offset), uint64(len(o.Entry)))
	entry := append(make([]byte, 0, len(o.Entry)+transcriptBytesPerMember*len(session.Members)), o.Entry[:offset]...)
	return append(wire.Append(entry, &endorsed), o.Entry[offset:]...), &endorsed
}
