package segment

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ComputeAcknowledgementDigest returns what a witness signs once it has synced its piece of the header with
// headerDigest.
func ComputeAcknowledgementDigest(headerDigest protocol.Digest) protocol.Digest {
	return protocol.ComputeDigest("segment-acknowledgement", headerDigest[:])
}

// Certificate shows that a quorum of witnesses has stored a segment.
type Certificate struct {
	Header SignedHeader
	// Acknowledgements name each witness by its index in the set, in ascending order.
	Acknowledgements []protocol.Approval
}

// Transcode implements wire.Value.
func (c *Certificate) Transcode(codec *wire.Codec) {
	c.Header.Transcode(codec)
	wire.List(codec, &c.Acknowledgements, MaxWitnessCount)
}

// Verify checks the header's signatures, and that exactly a quorum of the set with witnessKeys has acknowledged it.
func (c *Certificate) Verify(authority *protocol.Authority, quorum Quorum, witnessKeys []signature.PublicKey) error {
	if len(c.Acknowledgements) != quorum.AcknowledgementCount {
		return fmt.Errorf("the certificate has %d acknowledgements, expected %d", len(c.Acknowledgements),
			quorum.AcknowledgementCount)
	}
	if err := c.Header.Verify(authority); err != nil {
		return err
	}
	var batch signature.Batch
	digest, previous := ComputeAcknowledgementDigest(c.Header.ComputeDigest()), -1
	for _, acknowledgement := range c.Acknowledgements {
		index := int(acknowledgement.Signer)
		if index <= previous || index >= len(witnessKeys) {
			return fmt.Errorf("witness index %d is not in ascending order, or not below %d", index, len(witnessKeys))
		}
		previous = index
		batch.Add(witnessKeys[index], digest, acknowledgement.Signature)
	}
	if !batch.Verify() {
		return fmt.Errorf("an acknowledgement of the segment from size %d to %d has an invalid signature",
			c.Header.Start.Size, c.Header.End.Size)
	}
	return nil
}
