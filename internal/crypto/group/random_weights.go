package group

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
)

// The sizes of random weights, which test many equations in one. An error passes with a probability of 2^-bits. The
// verifier keeps the weights secret, so nobody can search for such an error, and each attempt needs the verifier.
const (
	// rowWeightBits is that of CombineRowsAtRandom, whose cost is proportional to it.
	rowWeightBits = 48
	// termWeightBits is that of DrawWeights.
	termWeightBits = 64
)

// secpLambda is the factor by which secpBeta multiplies a point.
var secpLambda = func() Scalar {
	encoded, _ := hex.DecodeString("5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72")
	lambda, _ := secpGroup{}.DecodeScalar(encoded)
	return lambda
}()

func drawIntegers(count, bitCount int) []uint256 {
	encoded, integers := make([]byte, 8*count), make([]uint256, count)
	rand.Read(encoded)
	for i := range integers {
		integers[i][0] = binary.LittleEndian.Uint64(encoded[8*i:]) >> (64 - bitCount)
	}
	return integers
}

func convertIntegers(g Group, integers []uint256) []Scalar {
	scalars := NewScalars(g, len(integers))
	for i, scalar := range scalars {
		scalar.SetUint64(integers[i][0])
	}
	return scalars
}

// DrawWeights returns count fresh weights of 64 bits. The caller must keep them secret.
func DrawWeights(g Group, count int) []Scalar {
	return convertIntegers(g, drawIntegers(count, termWeightBits))
}

// CombineRowsAtRandom is CombineRows with fresh weights, each of which is uniform among 2^48 values. The caller must
// keep both results secret.
func CombineRowsAtRandom(g Group, rows [][]Point) (weights []Scalar, sums []Point) {
	if g.GetID() != Secp256k1 {
		integers := drawIntegers(len(rows), rowWeightBits)
		return convertIntegers(g, integers), combineRows(g, integers, rows)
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
