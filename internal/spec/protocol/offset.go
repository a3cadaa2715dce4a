package protocol

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

// DeriveOffset returns the offset that proof determines in the session with context. It does not verify proof.
func DeriveOffset(g group.Group, context Digest, proof signature.VRFProof) (group.Scalar, error) {
	output, err := proof.ComputeOutput()
	if err != nil {
		return nil, fmt.Errorf("offset proof: %w", err)
	}
	seed := Secret(ComputeDigest("offset-seed", output[:]))
	return deriveScalar(g.NewScalar(), "offset", &seed, &context, 0, 0), nil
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
	_, err = s.shiftConstant(&transcript, offsetPoint.Negate(offsetPoint))
	return transcript, err
}
