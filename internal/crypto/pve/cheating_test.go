package pve

import (
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
)

// cheater encrypts a correct share in chunks that are not its base-2^24 digits.
type cheater struct {
	*fixture
	prover *prover
	// integers are the chunks that the range responses are computed from,
	// in two's complement. plaintexts are the chunks that are encrypted.
	integers   [][ChunkCount]uint64
	plaintexts [][ChunkCount]group.Scalar
	// linkIntegers, if set, replaces integers in the link responses.
	linkIntegers [][ChunkCount]uint64
}

func newCheater(t testing.TB, f *fixture) *cheater {
	t.Helper()
	p, err := newProver(f.statement, f.shares, f.random)
	if err != nil {
		t.Fatal(err)
	}
	c := &cheater{fixture: f, prover: p, plaintexts: make([][ChunkCount]group.Scalar, len(f.shares))}
	for i, share := range f.shares {
		c.integers = append(c.integers, splitShare(share))
		for j, chunk := range c.integers[i] {
			c.plaintexts[i][j] = p.KeyGroup.NewScalar().SetUint64(chunk)
		}
	}
	return c
}

// carryInto moves carry units of the next chunk into one of recipient 0's
// chunks. The share stays the same.
func (c *cheater) carryInto(chunk int, carry int64) {
	c.integers[0][chunk] += uint64(carry << chunkBits)
	c.integers[0][chunk+1] -= uint64(carry)
	for _, j := range []int{chunk, chunk + 1} {
		c.plaintexts[0][j] = convertInteger(c.prover.KeyGroup, int64(c.integers[0][j]))
	}
}

// proveWithMask completes the proof with equal masks and no rejection sampling.
func (c *cheater) proveWithMask(mask uint64) []byte {
	p := c.prover
	p.appendCiphertext(func(points []group.Point) {
		for index, point := range points {
			point.Add(point, p.KeyGroup.NewPoint().MultiplyBase(c.plaintexts[index/ChunkCount][index%ChunkCount]))
		}
	})
	var masks [repetitionCount]uint64
	for k := range masks {
		masks[k] = mask
	}
	attempt := p.commitMasks(&masks)
	responses, _ := p.encodeResponses(attempt, c.integers)
	if c.linkIntegers != nil {
		responses, _ = p.appendLinkResponses(responses[:repetitionCount*rangeResponseSize], attempt, c.linkIntegers)
	}
	return p.finishProof(attempt, responses)
}

// getMaxCarry returns nearly the largest carry that passes the range check.
func getMaxCarry(recipientCount int) int64 {
	return 1 << (getRangeBits(recipientCount) - chunkBits) * 99 / 100
}

func TestOversizedAndNegativeChunksDecrypt(t *testing.T) {
	runPerScheme(t, func(t *testing.T, scheme Scheme) {
		g := scheme.Group
		const recipientCount = 1
		// One dealer has a chunk near 2^K and the other a chunk near -2^K.
		positive := newCheater(t, newFixture(scheme, 1, recipientCount))
		positive.carryInto(0, getMaxCarry(recipientCount))
		negative := newCheater(t, newFixture(scheme, 2, recipientCount))
		negative.carryInto(5, -getMaxCarry(recipientCount))
		sum := addCiphertext(
			positive.requireValid(t, positive.proveWithMask(1<<chunkBits)),
			negative.requireValid(t, negative.proveWithMask(uint64(getMaxCarry(recipientCount))<<chunkBits)))
		positive.requireShare(t, sum, 0, 2, g.NewScalar().Add(positive.shares[0], negative.shares[0]))
	})
}

func TestChunkBeyondProvenRangeIsRejected(t *testing.T) {
	runPerScheme(t, func(t *testing.T, scheme Scheme) {
		limit := int64(1) << getRangeBits(2)
		for _, sign := range []int64{1, -1} {
			for _, mask := range []int64{0, limit / 2, limit - 1} {
				c := newCheater(t, newFixture(scheme, 1, 2))
				c.carryInto(3, sign*(limit>>chunkBits+1))
				requireInvalidProof(t, "true responses", c.statement, c.proveWithMask(uint64(mask)))
			}
		}
		c := newCheater(t, newFixture(scheme, 1, 2))
		digits := c.integers[0]
		c.carryInto(3, limit>>chunkBits+1)
		c.integers[0] = digits
		requireInvalidProof(t, "responses for the honest digits", c.statement, c.proveWithMask(0))
	})
}

// With 8-bit challenges, a chunk of 1/2 passes whenever its 32 challenges are
// even. Here all 128 would have to be zero.
func TestFractionalChunkIsRejected(t *testing.T) {
	runPerScheme(t, func(t *testing.T, scheme Scheme) {
		g := scheme.KeyGroup
		for seed := range byte(20) {
			c := newCheater(t, newFixture(scheme, seed, 1))
			half := g.NewScalar().Invert(g.NewScalar().SetUint64(2))
			c.plaintexts[0][1].Add(c.plaintexts[0][1], half)
			c.integers[0][0] -= 1 << (chunkBits - 1)
			c.plaintexts[0][0] = convertInteger(g, int64(c.integers[0][0]))
			requireInvalidProof(t, "chunk with a fractional part of 1/2", c.statement, c.proveWithMask(1<<chunkBits))
		}
	})
}

func TestCancelingRandomizersDecrypt(t *testing.T) {
	runPerScheme(t, func(t *testing.T, scheme Scheme) {
		g := scheme.Group
		first, second := newCheater(t, newFixture(scheme, 1, 1)), newCheater(t, newFixture(scheme, 2, 1))
		for j, r := range first.prover.randomness {
			second.prover.randomness[j].Negate(r)
		}
		sum := addCiphertext(first.requireValid(t, first.proveWithMask(0)), second.requireValid(t, second.proveWithMask(0)))
		randomizers, err := DecodeSum(scheme.KeyGroup, vss.Commitments(sum.Randomizers).Append(nil), ChunkCount)
		if err != nil || !randomizers[0].IsIdentity() {
			t.Fatalf("DecodeSum returned error %v, expected the identity", err)
		}
		sum.Randomizers = randomizers
		first.requireShare(t, sum, 0, 2, g.NewScalar().Add(first.shares[0], second.shares[0]))
	})
}

func TestIncorrectKeyExhaustsRange(t *testing.T) {
	t.Parallel()
	f := newFixture(edwardsScheme, 1, 1)
	ciphertext := f.requireValid(t, f.encryptShares(t))
	_, err := Decrypt(t.Context(), edwardsScheme, f.shares[0], ciphertext.Randomizers, ciphertext.Chunks[0], 1, 1)
	if !errors.Is(err, ErrChunkOutOfRange) {
		t.Fatalf("Decrypt returned %v, expected ErrChunkOutOfRange", err)
	}
}

// BenchmarkDecryptUnderAttack sums 10 dealers that each give one recipient the
// largest provable chunk. "bound" searches the whole proven range for all chunks.
func BenchmarkDecryptUnderAttack(b *testing.B) {
	const dealerCount, recipientCount = 10, 10
	for _, scheme := range allSchemes {
		var sum *Ciphertext
		expected := scheme.Group.NewScalar()
		for dealer := range byte(dealerCount) {
			c := newCheater(b, newFixture(scheme, dealer, recipientCount))
			c.carryInto(0, getMaxCarry(recipientCount))
			sum = addCiphertext(sum, c.requireValid(b, c.proveWithMask(1<<chunkBits)))
			expected.Add(expected, c.shares[0])
		}
		f := newFixture(scheme, 0, recipientCount)
		b.Run(formatScheme(scheme)+"/oversized", func(b *testing.B) {
			for b.Loop() {
				f.requireShare(b, sum, 0, dealerCount, expected)
			}
		})
		b.Run(formatScheme(scheme)+"/bound", func(b *testing.B) {
			for b.Loop() {
				_, err := Decrypt(b.Context(), scheme, f.keys[1], sum.Randomizers, sum.Chunks[0], dealerCount,
					recipientCount)
				if !errors.Is(err, ErrChunkOutOfRange) {
					b.Fatal(err)
				}
			}
		})
	}
}
