package protocol

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// OffsetInput determines the offset that the referee adds to a new key.
type OffsetInput struct {
	Context Digest
	// HeaderDigests concatenates the digests of the qualified dealers' headers.
	HeaderDigests []byte
}

// Transcode implements wire.Value.
func (i *OffsetInput) Transcode(c *wire.Codec) {
	c.Fixed(i.Context[:])
	c.Bytes(&i.HeaderDigests, MaxCommitteeSize*len(Digest{}))
}

// NewOffsetInput returns the input for the qualified dealers' headers.
func (s *Session) NewOffsetInput(headers []Header) *OffsetInput {
	return &OffsetInput{Context: s.Context, HeaderDigests: s.concatenateHeaderDigests(headers)}
}

// ComputeDigest returns the input of the referee's VRF.
func (i *OffsetInput) ComputeDigest() []byte {
	digest := ComputeDigest("offset", i.Context[:], i.HeaderDigests)
	return digest[:]
}

// DeriveOffset returns the offset that proof determines in the session with context. It does not verify proof.
func DeriveOffset(g group.Group, context Digest, proof signature.VRFProof) (group.Scalar, error) {
	output, err := proof.ComputeOutput()
	if err != nil {
		return nil, fmt.Errorf("offset proof: %w", err)
	}
	seed := Secret(ComputeDigest("offset-seed", output[:]))
	return deriveScalar(g, "offset", &seed, &context, 0, 0), nil
}

// RemoveOffset returns the transcript of record as it was before the referee added the offset.
func (s *Session) RemoveOffset(record *KeyRecord) (Transcript, error) {
	transcript := record.Transcript
	offset, err := s.DeriveOffset(record)
	if err != nil {
		return transcript, err
	}
	// Negating the point instead of the scalar restores the exact encoding that the members endorsed.
	offsetPoint := s.Group.NewPoint().MultiplyBase(offset)
	transcript.Commitments, _, err = s.shiftConstant(record.Commitments, offsetPoint.Negate(offsetPoint))
	return transcript, err
}
