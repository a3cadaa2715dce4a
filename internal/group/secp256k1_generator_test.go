package group

import (
	"bytes"
	"slices"
	"testing"
)

// listExceptionalScalars returns small multiples of each power of two and their negations. They include 0, whose last
// addition cancels, and for the last window the scalars whose last addition is a doubling.
func listExceptionalScalars(g Group) []Scalar {
	scalars, power := []Scalar{g.NewScalar()}, g.NewScalar().SetUint64(1)
	for exponent := range generatorWindowCount*generatorDigitBits + 2 {
		factorLimit := uint64(2)
		if exponent == (generatorWindowCount-1)*generatorDigitBits+1 {
			factorLimit = 2 * generatorWindowSize
		}
		for factor := uint64(1); factor < factorLimit; factor += 2 {
			multiple := g.NewScalar().Multiply(power, g.NewScalar().SetUint64(factor))
			scalars = append(scalars, multiple, g.NewScalar().Negate(multiple))
		}
		power.Add(power, power)
	}
	return scalars
}

// The batch sizes cover every number of affine rounds. One zero denominator would corrupt a whole batch.
func TestSecpGeneratorBatchesMatchTheLibrary(t *testing.T) {
	g := Secp256k1Group
	scalars, random := listExceptionalScalars(g), NewTranscript(g, "generator").ComputeScalar()
	for range 1000 {
		random = g.NewScalar().Multiply(random, random)
		scalars = append(scalars, random)
	}
	var expected [][]byte
	for _, s := range scalars {
		product := new(secpPoint)
		product.value.ScalarBaseMult(getSecpScalar(s))
		expected = append(expected, product.value.UncompressedBytes())
	}
	for _, batchSize := range []int{1, 3, 5, 10, 21, 31, 64, len(scalars)} {
		var products []Point
		for batch := range slices.Chunk(scalars, batchSize) {
			products = append(products, MultiplyBaseEach(g, batch)...)
		}
		for index, s := range scalars {
			if !bytes.Equal(getSecpPoint(products[index]).UncompressedBytes(), expected[index]) {
				t.Fatalf("batch size %d: the product for the scalar %x differs from the library's", batchSize, s.Append(nil))
			}
		}
	}
	if products := MultiplyBaseEach(g, nil); len(products) != 0 {
		t.Errorf("an empty batch has %d products", len(products))
	}
}
