package pve

import (
	"crypto/subtle"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// The link proves that chunks on Ed25519 add up to shares on secp256k1: the same integer responses must satisfy an
// equation on each curve. journal/cross-curve-encryption.md has the argument, which depends on these sizes in bytes.
const (
	linkChallengeSize = 16
	// linkResponseSize keeps the difference of two responses below the order of Ed25519.
	linkResponseSize = 31
	// linkSumSize bounds the sum that a mask hides, of at most 255 products of a challenge and a chunk.
	linkSumSize = 1 + linkChallengeSize + chunkBits/8
)

// convertIntegers reads concatenated big-endian integers of size bytes.
func convertIntegers(g group.Group, encoded []byte, size int) []group.Scalar {
	scalars := make([]group.Scalar, 0, len(encoded)/size)
	for integer := range slices.Chunk(encoded, size) {
		scalars = append(scalars, group.ConvertBigEndian(g, integer))
	}
	return scalars
}

// joinChunks returns the sum of 2^(24j) * chunks[j].
func joinChunks(g group.Group, chunks []group.Scalar) group.Scalar {
	sum, radix := g.NewScalar(), g.NewScalar().SetUint64(1<<chunkBits)
	for _, chunk := range slices.Backward(chunks) {
		sum.Multiply(sum, radix).Add(sum, chunk)
	}
	return sum
}

// commitLinkMasks draws mu and adds it to the mask commitments V. It returns mu and the encoding of L.
func (p *prover) commitLinkMasks(commitments []group.Point) (masks []group.Scalar, encoded []byte) {
	integers := make([]byte, ChunkCount*linkResponseSize)
	_, _ = p.stream.Read(integers)
	masks = convertIntegers(p.KeyGroup, integers, linkResponseSize)
	for j, product := range group.MultiplyEach(p.tables.link, masks) {
		commitments[j].Add(commitments[j], product)
	}
	joined := joinChunks(p.Group, convertIntegers(p.Group, integers, linkResponseSize))
	return masks, p.Group.NewPoint().MultiplyBase(joined).Append(nil)
}

// appendLinkResponses appends y. isHiding is 1 if every response is in [2^160, 2^248), and otherwise 0.
func (p *prover) appendLinkResponses(
	dst []byte, attempt *rangeAttempt, chunks [][ChunkCount]uint64,
) (extended []byte, isHiding int) {
	g := p.KeyGroup
	challenges, term := convertIntegers(g, attempt.challenges.link, linkChallengeSize), g.NewScalar()
	var zeros [linkResponseSize - linkSumSize]byte
	isHiding = 1
	for j, mask := range attempt.linkMasks {
		response := g.NewScalar().Set(mask) // It stays below 2^249, so it does not wrap.
		for i, challenge := range challenges {
			response.Add(response, term.Multiply(challenge, convertInteger(g, int64(chunks[i][j]))))
		}
		encoded := response.AppendLittleEndian(nil)
		isHiding &= subtle.ConstantTimeByteEq(encoded[linkResponseSize], 0) &^
			subtle.ConstantTimeCompare(encoded[linkSumSize:linkResponseSize], zeros[:])
		slices.Reverse(encoded[:linkResponseSize])
		dst = append(dst, encoded[:linkResponseSize]...)
	}
	return dst, isHiding
}

// buildLinkEquation returns L - (sum_j 2^(24j) y_j) G, and the coefficient x_i of each F(n_i).
func (p *proof) buildLinkEquation(g group.Group) (sum *pointSum, shareWeights []group.Scalar) {
	sum = newPointSum(g, 1)
	sum.addTerms([]group.Scalar{g.NewScalar().SetUint64(1)}, []group.Point{p.linkCommitment})
	sum.base.Negate(joinChunks(g, convertIntegers(g, p.linkResponses, linkResponseSize)))
	return sum, convertIntegers(g, p.challenges.link, linkChallengeSize)
}
