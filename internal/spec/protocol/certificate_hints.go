package protocol

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ProofHints are the decoding hints of a certificate's proofs. Like DecodingHints, they change no result. A coordinator
// computes their square roots once, in place of two replicas.
type ProofHints struct {
	// Possession covers the dealers' constant terms, and then the nonce points of the aggregate proof.
	Possession []byte
	// Signatures covers the nonce points of the headers' signatures, and then those of the endorsements.
	Signatures []byte
}

// TranscodeHints transcodes the hints that Transcode omits.
func (r *Certificate) TranscodeHints(c *wire.Codec) {
	r.Hints.Transcode(c)
	c.Bytes(&r.ProofHints.Possession, 2*MaxCommitteeSize*group.HintSize)
	c.Bytes(&r.ProofHints.Signatures, 2*MaxCommitteeSize*group.HintSize)
}

// ComputeProofHints returns the hints for a certificate without its endorsements. It need not be valid.
func (s *Session) ComputeProofHints(certificate *Certificate) ProofHints {
	var points, nonces []byte
	for index := range certificate.Headers {
		points = append(points, certificate.Headers[index].Constant...)
		nonces = append(nonces, certificate.Headers[index].Signature.GetNoncePoint()...)
	}
	points = append(points, certificate.Possession[:max(len(certificate.Possession)-group.ScalarSize, 0)]...)
	return ProofHints{Possession: computeHints(s.Group, points),
		Signatures: computeHints(group.Ed25519Group, nonces)}
}

// AddEndorsements completes a result of ComputeProofHints.
func (h *ProofHints) AddEndorsements(endorsements []signature.Signature) {
	var nonces []byte
	for index := range endorsements {
		nonces = append(nonces, endorsements[index].GetNoncePoint()...)
	}
	h.Signatures = slices.Concat(h.Signatures, computeHints(group.Ed25519Group, nonces))
}

// computeHints returns nil unless all points are valid.
func computeHints(g group.Group, encoded []byte) (hints []byte) {
	if points, err := group.DecodePoints(g, encoded); err == nil {
		_, hints = group.AppendHintedPoints(nil, points)
	}
	return hints
}
