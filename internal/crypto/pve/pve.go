// Package pve implements publicly verifiable encryption of Feldman shares: a
// variant of Groth's chunked ElGamal scheme (ePrint 2021/339) whose range proof
// uses 128 one-bit challenges. Every chunk of a verified ciphertext is a bounded
// integer, so ciphertexts of several dealers can be summed and still decrypted.
//
// docs/cryptography.md specifies the encoding and the equations. The letters in
// comments are its symbols.
package pve

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
)

const (
	// ChunkCount is the number of chunks of a share.
	ChunkCount = 11
	// MaxRecipientCount is the largest number of recipients of one ciphertext.
	MaxRecipientCount = 255

	chunkBits = 24
	// The masks of the range proof's 128 repetitions form a matrix, with one
	// vector commitment per row.
	rowCount        = 16
	columnCount     = 8
	repetitionCount = rowCount * columnCount
	// The generators of the columns precede these two.
	blindingGeneratorIndex = columnCount
	linkGeneratorIndex     = columnCount + 1
	// slackBits makes a mask at least 512 times the sum that it hides, so the
	// prover's rejection sampling accepts at least 77% of its attempts.
	slackBits         = 9
	rangeResponseSize = 6

	transcriptDomain = "keyforge/v1/pve"
	crossCurveDomain = "keyforge/v1/pve/cross-curve"
	padDomain        = "keyforge/v1/pve/pads"
	generatorDomain  = "keyforge/v1/pve/generator"
	randomnessDomain = "keyforge/v1/pve/randomness"
	batchDomain      = "keyforge/v1/pve/batch"
	blindingDomain   = "keyforge/v1/pve/blinding"
)

var (
	// ErrInvalidStatement is wrapped by errors in the caller's Statement, which
	// say nothing about the prover.
	ErrInvalidStatement = errors.New("invalid encryption statement")
	// ErrInvalidProof is wrapped by every error that VerifyHinted finds in the encoding.
	ErrInvalidProof = errors.New("invalid verifiable encryption")
)

// Scheme selects the groups of an encryption. If they differ, Group must be secp256k1 and KeyGroup Ed25519.
type Scheme struct {
	// Group has the shares and their commitments.
	Group group.Group
	// KeyGroup has the recipients' keys and the ciphertext.
	KeyGroup group.Group
}

func (s Scheme) isCrossCurve() bool { return s.Group != s.KeyGroup }

// listGenerators returns H: one generator per mask column, the blinding generator and, across curves, that of the link.
func (s Scheme) listGenerators() []group.Point {
	if s.isCrossCurve() {
		return getGenerators(s.KeyGroup)
	}
	return getGenerators(s.KeyGroup)[:linkGeneratorIndex]
}

// Statement claims that a ciphertext holds, for each i, the share with index
// Indices[i] of the committed polynomial, encrypted under Keys[i]. Each key
// needs a verified proof of possession, because recipients share randomizers.
type Statement struct {
	Scheme
	// Label binds the context, the dealer and the purpose.
	Label       []byte
	Commitments vss.Commitments
	Indices     []int
	Keys        []group.Point
}

// Ciphertext is a chunked multi-recipient ElGamal ciphertext.
type Ciphertext struct {
	// Randomizers holds one point per chunk index.
	Randomizers []group.Point
	// Chunks is indexed by recipient, then by chunk index.
	Chunks [][]group.Point
}

// GetEncodedSize returns the length in bytes of the output of Encrypt.
func (s Scheme) GetEncodedSize(recipientCount int) int {
	size := countPoints(recipientCount)*s.KeyGroup.GetPointSize() + repetitionCount*rangeResponseSize +
		(recipientCount+len(s.listGenerators()))*group.ScalarSize
	commitmentSize, responsesSize := s.getLinkSizes()
	return size + commitmentSize + responsesSize
}

// getLinkSizes returns the lengths in bytes of L and of all y.
func (s Scheme) getLinkSizes() (commitmentSize, responsesSize int) {
	if !s.isCrossCurve() {
		return 0, 0
	}
	return s.Group.GetPointSize(), ChunkCount * linkResponseSize
}

// GetHintSize returns the length in bytes of the hints of EncryptHinted, on platforms that have them.
func GetHintSize(recipientCount int) int { return countPoints(recipientCount) * group.HintSize }

// countPoints omits L, which has no hint.
func countPoints(recipientCount int) int {
	return ChunkCount*(1+recipientCount) + rowCount + recipientCount + 2
}

// getMaxChunkSum returns the largest sum of an honest ciphertext's chunks.
func getMaxChunkSum(recipientCount int) uint64 {
	return uint64(recipientCount) * ChunkCount * (1<<chunkBits - 1)
}

// getRangeBits returns K. Range responses lie in [0, 2^K), which proves that
// every chunk lies in (-2^K, 2^K).
func getRangeBits(recipientCount int) int {
	return bits.Len64(getMaxChunkSum(recipientCount)) + slackBits
}

// startTranscript validates the statement and hashes it.
func (s *Statement) startTranscript() (*group.Transcript, error) {
	count := len(s.Indices)
	if count == 0 || count > MaxRecipientCount || len(s.Keys) != count {
		return nil, fmt.Errorf("%w: %d indices and %d keys, expected equal counts from 1 to %d",
			ErrInvalidStatement, count, len(s.Keys), MaxRecipientCount)
	}
	if len(s.Commitments) == 0 {
		return nil, fmt.Errorf("%w: no commitments", ErrInvalidStatement)
	}
	var indices []byte
	for i, index := range s.Indices {
		if index < 1 || index > 0xffff || slices.Contains(s.Indices[:i], index) {
			return nil, fmt.Errorf("%w: index %d is repeated or outside 1 to 65535", ErrInvalidStatement, index)
		}
		if s.Keys[i].IsIdentity() {
			return nil, fmt.Errorf("%w: the key for index %d is the identity", ErrInvalidStatement, index)
		}
		indices = binary.BigEndian.AppendUint16(indices, uint16(index))
	}
	domain := transcriptDomain
	if s.isCrossCurve() {
		domain = crossCurveDomain
	}
	return group.NewTranscript(s.KeyGroup, domain).Append(s.Label, group.AppendPublicPoints(nil, s.Commitments), indices,
		group.AppendPublicPoints(nil, s.Keys)), nil
}

// rangeChallenges are the challenges that follow the mask commitments.
type rangeChallenges struct {
	bits []byte // e, one per chunk and repetition
	link []byte // x, empty on one curve
}

func (s Scheme) deriveRangeChallenges(transcript *group.Transcript, recipientCount int) rangeChallenges {
	bitsSize, linkSize := recipientCount*ChunkCount*rowCount, 0
	if s.isCrossCurve() {
		linkSize = recipientCount * linkChallengeSize
	}
	stream := transcript.ExpandDigest(bitsSize + linkSize)
	return rangeChallenges{bits: stream[:bitsSize], link: stream[bitsSize:]}
}

// getRow returns the bits of one row of repetitions, lowest column first.
func (e rangeChallenges) getRow(recipient, chunk, row int) byte {
	return e.bits[(recipient*ChunkCount+chunk)*rowCount+row]
}

// combination is the random linear combination that folds the 128 range equations into one, together with each
// recipient's sharing equation or, across curves, each chunk's link equation.
type combination struct {
	rows       []group.Scalar   // u
	generators []group.Scalar   // v, by the index of the generator that commits to the column
	recipients []group.Scalar   // x, on one curve
	responses  []group.Scalar   // the products of u and v: one for each w, then one for each y
	chunks     [][]group.Scalar // g
}

func (s Scheme) deriveCombination(
	transcript *group.Transcript, challenges rangeChallenges, recipientCount int,
) *combination {
	g := s.KeyGroup
	weights := transcript.ComputeWeights(rowCount + columnCount + recipientCount)
	columns, remainder := weights[rowCount:][:columnCount], weights[rowCount+columnCount:]
	c := &combination{rows: weights[:rowCount], generators: columns}
	c.responses = slices.Concat(computeOuterProduct(g, c.rows, columns)...)
	if s.isCrossCurve() {
		linkColumn := remainder[:1]
		linkWeights := computeOuterProduct(g, linkColumn, c.rows[:ChunkCount])[0]
		c.generators = slices.Concat(columns, []group.Scalar{g.NewScalar()}, linkColumn)
		c.responses = append(c.responses, linkWeights...)
		c.chunks = computeOuterProduct(g, convertIntegers(g, challenges.link, linkChallengeSize), linkWeights)
	} else {
		radix, powers := g.NewScalar().SetUint64(1<<chunkBits), []group.Scalar{g.NewScalar().SetUint64(1)}
		for j := range ChunkCount - 1 {
			powers = append(powers, g.NewScalar().Multiply(powers[j], radix))
		}
		c.recipients, c.chunks = remainder, computeOuterProduct(g, remainder, powers)
	}
	c.addRepetitionWeights(g, challenges)
	return c
}

// addRepetitionWeights adds to each chunk's weight those of the repetitions that select it. Four challenge bits index
// the subset sums of four weights.
func (c *combination) addRepetitionWeights(g group.Group, challenges rangeChallenges) {
	const subsetBits = 4
	subsetSums := group.NewScalars(g, 1<<subsetBits)
	for first := 0; first < repetitionCount; first += subsetBits {
		for subset := uint(1); subset < 1<<subsetBits; subset++ {
			subsetSums[subset].Add(subsetSums[subset&(subset-1)], c.responses[first+bits.TrailingZeros(subset)])
		}
		for i, chunkWeights := range c.chunks {
			for j, weight := range chunkWeights {
				subset := challenges.getRow(i, j, first/columnCount) >> (first % columnCount) & (1<<subsetBits - 1)
				weight.Add(weight, subsetSums[subset])
			}
		}
	}
}

// computeOuterProduct returns left[i] * right[j] at [i][j].
func computeOuterProduct(g group.Group, left, right []group.Scalar) [][]group.Scalar {
	products := slices.Collect(slices.Chunk(group.NewScalars(g, len(left)*len(right)), len(right)))
	for i := range left {
		for j := range right {
			products[i][j].Multiply(left[i], right[j])
		}
	}
	return products
}

// computeInnerProduct ignores the elements of right beyond the length of left.
func computeInnerProduct(g group.Group, left, right []group.Scalar) group.Scalar {
	sum, term := g.NewScalar(), g.NewScalar()
	for i := range left {
		sum.Add(sum, term.Multiply(left[i], right[i]))
	}
	return sum
}

// cachePerGroup returns a function that calls build at most once per group.
func cachePerGroup[T any](build func(group.Group) T) func(group.Group) T {
	builders := make(map[group.ID]func() T)
	for _, g := range []group.Group{group.Ed25519Group, group.Secp256k1Group} {
		builders[g.GetID()] = sync.OnceValue(func() T { return build(g) })
	}
	return func(g group.Group) T { return builders[g.GetID()]() }
}

// getGenerators returns H_0 to H_9. They are hash outputs, so nobody knows a relation among them.
var getGenerators = cachePerGroup(func(g group.Group) []group.Point {
	var generators []group.Point
	for counter := uint32(0); len(generators) <= linkGeneratorIndex; counter++ {
		digest := group.NewTranscript(g, generatorDomain).Append(binary.BigEndian.AppendUint32(nil, counter)).ComputeDigest()
		if point, err := g.DecodePoint(digest[:g.GetPointSize()]); err == nil {
			generators = append(generators, point)
		}
	}
	return generators
})
