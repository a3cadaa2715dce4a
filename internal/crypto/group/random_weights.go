package group

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"math/rand/v2"
)

// The sizes of random weights, which test many equations in one. An error passes with a probability of 2^-bits. The
// verifier keeps the weights secret, so nobody can search for such an error, and each attempt needs the verifier.
const (
	// rowWeightBits is that of CombineRowsAtRandom, whose cost is proportional to it.
	rowWeightBits = 48
	// termWeightBits is that of DrawWeights.
	termWeightBits = 64
)

// sparseWeights is the set of positive integers whose non-adjacent form has digitCount digits of 1 or -1, at positions
// below length. That form is unique, so the set has binomial(length - digitCount + 1, digitCount) * 2^(digitCount - 1)
// elements. A product with one takes digitCount additions, beside doublings that a sum shares among its terms.
type sparseWeights struct{ digitCount, length int }

var (
	// edwardsRowWeights has at least 2^rowWeightBits elements.
	edwardsRowWeights = sparseWeights{digitCount: 9, length: 103}
	// termWeights have at least 2^termWeightBits elements, and no more positions than the other terms of a sum.
	termWeights = map[ID]sparseWeights{Ed25519: {digitCount: 10, length: 224}, Secp256k1: {digitCount: 12, length: 131}}
)

// drawIntegers returns count uniform elements of the set.
func (w sparseWeights) drawIntegers(count int) []uint256 {
	random, integers := newRandom(), make([]uint256, count)
	for i := range integers {
		// The digit of the k-th chosen slot has k positions more, which separate the digits.
		var slots, negative uint256
		for chosenCount := 0; chosenCount < w.digitCount; {
			if slot := random.IntN(w.length - w.digitCount + 1); slots.readBits(slot)&1 == 0 {
				slots.setBit(slot)
				chosenCount++
			}
		}
		signs, digitIndex := random.Uint64()&(1<<(w.digitCount-1)-1), 0
		for limbIndex, limb := range slots {
			for ; limb != 0; limb, digitIndex = limb&(limb-1), digitIndex+1 {
				if position := 64*limbIndex + bits.TrailingZeros64(limb) + digitIndex; signs>>digitIndex&1 == 1 {
					negative.setBit(position)
				} else {
					integers[i].setBit(position)
				}
			}
		}
		integers[i].subtractValue(&negative)
	}
	return integers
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

func drawIntegers(count, bitCount int) []uint256 {
	encoded, integers := make([]byte, 8*count), make([]uint256, count)
	cryptorand.Read(encoded)
	for i := range integers {
		integers[i][0] = binary.LittleEndian.Uint64(encoded[8*i:]) >> (64 - bitCount)
	}
	return integers
}

func convertIntegers(g Group, integers []uint256) []Scalar {
	scalars := NewScalars(g, len(integers))
	for i, scalar := range scalars {
		setInteger(scalar, &integers[i])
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
		integers := edwardsRowWeights.drawIntegers(len(rows))
		return convertIntegers(g, integers), combineSparseRows(integers, rows)
	}
	// A weight is a + b*lambda for two integers of half the size, which shortens the chain. Different pairs give different
	// weights, because every nonzero pair with a + b*lambda = 0 has an element of more than 126 bits.
	integers, registers := drawIntegers(2*len(rows), rowWeightBits/2), loadAffineRows(rows)
	halves, columnCount := convertIntegers(g, integers), len(rows[0])
	weights, mapped := halves[:len(rows)], make([]affinePoint, len(rows)*columnCount)
	for i, weight := range weights {
		weight.Add(weight, halves[len(rows)+i].Multiply(halves[len(rows)+i], secpLambda))
		row := mapped[i*columnCount:][:columnCount]
		for column := range row {
			row[column].x.multiplyElements(&registers[i][column].x, &secpBeta)
			row[column].y = registers[i][column].y
		}
		registers = append(registers, row)
	}
	return weights, combineAffineRows(integers, registers)
}
