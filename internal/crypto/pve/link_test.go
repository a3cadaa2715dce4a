package pve

import (
	"bytes"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// addChunks adds to a recipient's encrypted chunks, and to those of its responses.
func (c *cheater) addChunks(recipient int, addend [ChunkCount]uint64) {
	for j, chunk := range addend {
		c.integers[recipient][j] += chunk
		c.plaintexts[recipient][j] = convertInteger(c.prover.KeyGroup, int64(c.integers[recipient][j]))
	}
}

func splitOrder(g group.Group) [ChunkCount]uint64 {
	chunks := splitShare(convertInteger(g, -1))
	chunks[0]++
	return chunks
}

func decodeValidClaim(t *testing.T, statement *Statement, encoded []byte) *Claim {
	t.Helper()
	claim, err := DecodeClaim(statement, encoded, nil)
	if err != nil {
		t.Fatal(err)
	}
	return claim
}

func TestEachCurveRejectsAnIncorrectLink(t *testing.T) {
	one, minusOne := [ChunkCount]uint64{1}, [ChunkCount]uint64{1<<64 - 1}
	for name, variant := range map[string]struct {
		alterChunks  func(*cheater)
		failingGroup group.Group
	}{
		"share plus 1": {func(c *cheater) { c.addChunks(0, one) }, group.Secp256k1Group},
		"share plus the order of Ed25519": {func(c *cheater) { c.addChunks(0, splitOrder(group.Ed25519Group)) },
			group.Secp256k1Group},
		"opposite errors": {func(c *cheater) { c.addChunks(0, one); c.addChunks(1, minusOne) }, group.Secp256k1Group},
		"link responses for the true share": {func(c *cheater) {
			c.linkIntegers = slices.Clone(c.integers)
			c.addChunks(1, [ChunkCount]uint64{ChunkCount - 1: 1})
		}, group.Ed25519Group},
	} {
		c := newCheater(t, newFixture(crossCurveScheme, 1, 2))
		variant.alterChunks(c)
		encoded := c.proveWithMask(1 << chunkBits)
		requireInvalidProof(t, name, c.statement, encoded)
		claims := []*Claim{decodeValidClaim(t, c.statement, encoded)}
		for _, sum := range claims[0].listEquations() {
			if sum.isIdentity() == (sum.group == variant.failingGroup) {
				t.Errorf("%s: expected only the equation on %v to fail", name, variant.failingGroup.GetID())
			}
		}
		for _, scheme := range allSchemes {
			f := newFixture(scheme, 2, 2)
			claims = append(claims, decodeValidClaim(t, f.statement, f.encryptShares(t)))
		}
		if _, errs := VerifyClaims(claims); errs[0] == nil || !verifyCombination(claims[1:]) ||
			!slices.Equal(errs[1:], make([]error, len(allSchemes))) {
			t.Errorf("%s: the batch has the errors %v, expected only the first", name, errs)
		}
	}
}

func TestSharePlusItsGroupOrderDecrypts(t *testing.T) {
	c, honest := newCheater(t, newFixture(crossCurveScheme, 1, 1)), newFixture(crossCurveScheme, 2, 1)
	c.addChunks(0, splitOrder(group.Secp256k1Group))
	c.carryInto(2, -3) // Chunk 2 becomes negative.
	ciphertext := c.requireValid(t, c.proveWithMask(1<<(chunkBits+2)))
	c.requireShare(t, ciphertext, 0, 1, c.shares[0])
	sum := addCiphertext(ciphertext, honest.requireValid(t, honest.encryptShares(t)))
	c.requireShare(t, sum, 0, 2, group.Secp256k1Group.NewScalar().Add(c.shares[0], honest.shares[0]))
}

func TestChallengesDependOnTheLink(t *testing.T) {
	f := newFixture(crossCurveScheme, 1, 1)
	encoded := f.encryptShares(t)
	decodeAltered := func(offset int, replacement []byte) *proof {
		altered := slices.Clone(encoded)
		copy(altered[offset:], replacement)
		p, err := crossCurveScheme.decodeProof(group.NewTranscript(group.Ed25519Group, "test"), altered, nil, 1)
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	const commitmentOffset = (2*ChunkCount + rowCount) * 32
	const lastResponseOffset = commitmentOffset + 33 + repetitionCount*rangeResponseSize + (ChunkCount-1)*linkResponseSize
	original := decodeAltered(0, nil)
	if altered := decodeAltered(commitmentOffset, f.statement.Commitments[0].Append(nil)); bytes.Equal(
		altered.challenges.link, original.challenges.link) {
		t.Error("x does not depend on L")
	}
	weights := decodeAltered(lastResponseOffset, make([]byte, linkResponseSize)).weights
	if weights.rows[0].Equal(original.weights.rows[0]) ||
		weights.generators[linkGeneratorIndex].Equal(original.weights.generators[linkGeneratorIndex]) {
		t.Error("u or v does not depend on y")
	}
}

func TestEveryAttemptHasNewMasks(t *testing.T) {
	p := newCheater(t, newFixture(crossCurveScheme, 1, 1)).prover
	first, second := p.commitMasks(p.drawMasks()), p.commitMasks(p.drawMasks())
	distinct := make(map[string]bool)
	for _, scalar := range slices.Concat(first.linkMasks, second.linkMasks, first.blindings, second.blindings) {
		distinct[string(scalar.Append(nil))] = true
	}
	if len(distinct) != 2*(ChunkCount+rowCount) || *first.masks == *second.masks ||
		bytes.Equal(first.commitments[rowCount*32:], second.commitments[rowCount*32:]) {
		t.Fatal("two attempts share a mask or L")
	}
}

// With chunks of zero, each response equals its mask.
func TestProverDiscardsResponsesOutsideTheHidingRange(t *testing.T) {
	p, g := newCheater(t, newFixture(crossCurveScheme, 1, 1)).prover, group.Ed25519Group
	computePower := func(exponent int, offset int64) group.Scalar {
		var wide [64]byte
		wide[exponent/8] = 1
		power := g.ReduceScalar(&wide)
		return power.Add(power, convertInteger(g, offset))
	}
	minMask, maxMask := getMaxChunkSum(1), uint64(1)<<getRangeBits(1)-1
	for index, variant := range []struct {
		mask     uint64
		linkMask group.Scalar
		expected bool
	}{
		{minMask, computePower(160, 0), true}, {maxMask, computePower(248, -1), true},
		{minMask, computePower(160, -1), false}, {minMask, computePower(248, 0), false},
		{minMask, g.NewScalar().Add(computePower(248, 0), computePower(160, 0)), false},
		{minMask - 1, computePower(160, 0), false}, {maxMask + 1, computePower(160, 0), false},
	} {
		attempt := p.commitMasks((*[repetitionCount]uint64)(slices.Repeat([]uint64{minMask}, repetitionCount)))
		attempt.masks[77], attempt.linkMasks[4] = variant.mask, variant.linkMask
		if _, areHiding := p.encodeResponses(attempt, make([][ChunkCount]uint64, 1)); areHiding != variant.expected {
			t.Errorf("variant %d: areHiding is %t, expected %t", index, areHiding, variant.expected)
		}
	}
}
