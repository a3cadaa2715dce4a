package protocol

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/signature"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

// AbbreviatedOutcome is the outcome of a unanimous session without the parts that a member has endorsed.
type AbbreviatedOutcome struct {
	LedgerIndex uint64
	SessionID   SessionID
	PublicKey   []byte
	// Constant is the record's joint constant term, which includes the offset.
	Constant    []byte
	OffsetProof signature.VRFProof
	// OmittedDigest covers the descriptor and the record's transcript, so a member still takes its share from the record.
	OmittedDigest Digest
}

// Transcode implements wire.Value.
func (a *AbbreviatedOutcome) Transcode(c *wire.Codec) {
	wire.Uint(c, &a.LedgerIndex)
	c.Fixed(a.SessionID[:])
	c.Bytes(&a.PublicKey, maxPointSize)
	c.Bytes(&a.Constant, maxPointSize)
	c.Fixed(a.OffsetProof[:])
	c.Fixed(a.OmittedDigest[:])
}

func computeOmittedDigest(context Digest, transcript *Transcript) Digest {
	return computeValueDigest("abbreviated-outcome", transcript, context[:])
}

// AbbreviateOutcome requires an outcome with a record.
func AbbreviateOutcome(outcome *Outcome) *AbbreviatedOutcome {
	descriptor, record := &outcome.Descriptor, outcome.Record
	pointSize := len(record.Commitments) / int(descriptor.Threshold)
	// The clones let the caller keep the result without the buffer that the record aliases.
	return &AbbreviatedOutcome{LedgerIndex: outcome.LedgerIndex, SessionID: descriptor.SessionID,
		PublicKey: slices.Clone(record.PublicKey),
		Constant:  slices.Clone(record.Commitments[:pointSize]), OffsetProof: record.OffsetProof,
		OmittedDigest: computeOmittedDigest(descriptor.ComputeContext(), &record.Transcript)}
}

// ExpandOutcome returns nil unless the record belongs to this session and has the endorsed transcript.
// The result's record lacks the endorsements and the proof of possession, which a member does not use.
func (s *Session) ExpandOutcome(abbreviated *AbbreviatedOutcome, endorsed *Transcript) *Outcome {
	record := &KeyRecord{PublicKey: abbreviated.PublicKey, Certificate: Certificate{Transcript: *endorsed},
		OffsetProof: abbreviated.OffsetProof}
	record.Commitments = slices.Concat(abbreviated.Constant, endorsed.Commitments[s.Group.GetPointSize():])
	if computeOmittedDigest(s.Context, &record.Transcript) != abbreviated.OmittedDigest {
		return nil
	}
	return &Outcome{LedgerIndex: abbreviated.LedgerIndex, Descriptor: *s.Descriptor, Record: record}
}
