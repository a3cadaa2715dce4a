package protocol

import (
	"github.com/fuller-keyforge/keyforge/internal/signature"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

// AbbreviatedOutcome is the outcome of a unanimous session without the parts that a member has endorsed.
// It is part of the encoding of message.OutcomeBatch. Replicas send record.OmittedTranscript instead.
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
