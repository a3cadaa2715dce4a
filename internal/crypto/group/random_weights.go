package group

import (
	cryptorand "crypto/rand"
	"encoding/hex"
	"math/bits"
	"math/rand/v2"
)

// The sizes of random weights, which test many equations in one. An error passes with a probability of 2^-bits. The
// verifier keeps the weights secret, so nobody can search for such an error, and each attempt needs the verifier.
const (
	// rowWeightBits is that of CombineRowsAtRandom.
	rowWeightBits = 48
	// termWeightBits is that of DrawWeights.
	termWeightBits = 64
)

// sparseWeights is the set of sums of digitCount digits, at positions below length of which no two are adjacent. A
// product with one takes digitCount additions, beside doublings that a sum shares among its terms. The digits are units
// that differ modulo 4, so different choices give different sums. journal/sparse-weights.md has the argument.
type sparseWeights struct{ digitCount, length int }

var (
	// rowWeights have at least 2^rowWeightBits elements. Those of secp256k1 are unitWeight values.
	rowWeights = map[ID]sparseWeights{Ed25519: {digitCount: 9, length: 103}, Secp256k1: {digitCount: 8, length: 51}}
	// termWeights have at least 2^termWeightBits elements, and about as many positions as the other terms of a sum.
	termWeights = map[ID]sparseWeights{Ed25519: {digitCount: 10, length: 224}, Secp256k1: {digitCount: 12, length: 131}}
)

// drawPositions appends those of one element in ascending order. They are uniform among binomial(length - digitCount +
// 1, digitCount) lists.
func (w sparseWeights) drawPositions(positions []int, random *rand.Rand) []int {
	var slots uint256
	for chosenCount := 0; chosenCount < w.digitCount; {
		if slot := random.IntN(w.length - w.digitCount + 1); slots.readBits(slot)&1 == 0 {
			slots.setBit(slot)
			chosenCount++
		}
	}
	gapCount := 0
	for limbIndex, limb := range slots {
		for ; limb != 0; limb, gapCount = limb&(limb-1), gapCount+1 {
			positions = append(positions, 64*limbIndex+bits.TrailingZeros64(limb)+gapCount)
		}
	}
	return positions
}

// drawIntegers returns count uniform elements whose highest digit is 1, and whose other digits are 1 or -1.
func (w sparseWeights) drawIntegers(count int) []uint256 {
	random, integers := newRandom(), make([]uint256, count)
	var buffer [maxSparseDigitCount]int
	for i := range integers {
		var negative uint256
		signs := random.Uint64() & (1<<(w.digitCount-1) - 1)
		for index, position := range w.drawPositions(buffer[:0], random) {
			if signs>>index&1 == 1 {
				negative.setBit(position)
			} else {
				integers[i].setBit(position)
			}
		}
		integers[i].subtractValue(&negative)
	}
	return integers
}

// unitDigit is 2^position * secpLambda^exponent, or its negation. The exponent is below unitExponentCount.
type unitDigit struct {
	position, exponent int
	isNegative         bool
}

// unitExponentCount is the order of secpLambda.
const unitExponentCount = 3

// unitWeight is the sum of its digits, whose positions are below 62. A product with a unit is nearly free on secp256k1.
type unitWeight []unitDigit

// drawUnitWeights returns count uniform elements whose digits are any of the six units.
func (w sparseWeights) drawUnitWeights(count int) []unitWeight {
	random, digits, weights := newRandom(), make([]unitDigit, count*w.digitCount), make([]unitWeight, count)
	var buffer [maxSparseDigitCount]int
	for i := range weights {
		weights[i] = digits[i*w.digitCount:][:w.digitCount]
		for index, position := range w.drawPositions(buffer[:0], random) {
			unit := random.IntN(2 * unitExponentCount)
			weights[i][index] = unitDigit{position, unit / 2, unit%2 == 1}
		}
	}
	return weights
}

// storeScalar stores the weight in dst. It is a + b*lambda for two short integers. Different pairs give different
// scalars, because every nonzero pair with a + b*lambda = 0 has an element of more than 126 bits.
func (w unitWeight) storeScalar(dst Scalar) {
	var positive, negative [unitExponentCount]uint256
	for _, digit := range w {
		if digit.isNegative {
			negative[digit.exponent].setBit(digit.position)
		} else {
			positive[digit.exponent].setBit(digit.position)
		}
	}
	field, sum := &scalarFields[Secp256k1], getInteger(Secp256k1, dst.SetUint64(0))
	for exponent := unitExponentCount - 1; exponent >= 0; exponent-- {
		field.multiplyIntegers(sum, sum, getInteger(Secp256k1, secpLambda))
		field.addIntegers(sum, sum, &positive[exponent])
		field.subtractIntegers(sum, sum, &negative[exponent])
	}
}

// newRandom returns a cryptographic generator with a fresh seed.
func newRandom() *rand.Rand {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return rand.New(rand.NewChaCha8(seed))
}

// secpLambda is the factor by which secpBeta multiplies a point.
var secpLambda = func() Scalar {
	encoded, _ := hex.DecodeString("5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72")
	lambda, _ := secpGroup{}.DecodeScalar(encoded)
	return lambda
}()

func convertIntegers(g Group, integers []uint256) []Scalar {
	scalars := NewScalars(g, len(integers))
	for i, s := range scalars {
		*getInteger(g.GetID(), s) = integers[i]
	}
	return scalars
}

// DrawWeights returns count fresh weights for MultiplyMany, each of which is uniform among at least 2^64 values. The
// caller must keep them secret.
func DrawWeights(g Group, count int) []Scalar {
	return convertIntegers(g, termWeights[g.GetID()].drawIntegers(count))
}

// CombineRowsAtRandom is CombineRows with fresh weights, each of which is uniform among at least 2^48 values. The
// caller must keep both results secret.
func CombineRowsAtRandom(g Group, rows [][]Point) (weights []Scalar, sums []Point) {
	if g.GetID() != Secp256k1 {
		integers := rowWeights[Ed25519].drawIntegers(len(rows))
		return convertIntegers(g, integers), combineSparseRows(integers, rows)
	}
	unitWeights, weights := rowWeights[Secp256k1].drawUnitWeights(len(rows)), NewScalars(g, len(rows))
	for i, weight := range unitWeights {
		weight.storeScalar(weights[i])
	}
	return weights, combineUnitRows(unitWeights, rows)
}
