package group

import (
	"bytes"
	"math/big"
	"slices"
	"testing"

	"gitlab.com/yawning/secp256k1-voi"
)

// convertToLibrary uses only the library's field, and panics for a point that is not on the curve.
func convertToLibrary(point Point) *secp256k1.Point {
	p := getSecpPoint(point)
	inverse := new(big.Int).ModInverse(convertFromElement(&p.z), secpPrime)
	if inverse == nil && p.x.isZero() && !p.y.isZero() {
		return secp256k1.NewIdentityPoint()
	}
	encoded := []byte{4}
	for _, coordinate := range []*fieldElement{&p.x, &p.y} {
		encoded = convertToElement(new(big.Int).Mul(convertFromElement(coordinate), inverse)).appendElement(encoded)
	}
	converted, err := secp256k1.NewPointFromBytes(encoded)
	if err != nil {
		panic(err)
	}
	return converted
}

// isLibraryPoint compares the coordinates and the encodings. The library encodes the identity as one zero byte.
func isLibraryPoint(actual Point, expected *secp256k1.Point) bool {
	encoded := make([]byte, secpPointSize)
	copy(encoded, expected.CompressedBytes())
	return convertToLibrary(actual).Equal(expected) == 1 && bytes.Equal(actual.Append(nil), encoded)
}

func sumLibraryProducts(scalars []Scalar, points []Point) *secp256k1.Point {
	libraryScalars, libraryPoints := make([]*secp256k1.Scalar, len(points)), make([]*secp256k1.Point, len(points))
	for i, point := range points {
		libraryScalars[i], libraryPoints[i] = convertToSecpScalar(scalars[i]), convertToLibrary(point)
	}
	return new(secp256k1.Point).MultiScalarMultVartime(libraryScalars, libraryPoints)
}

// The points repeat, cancel and include the identity.
func TestSecpSumOfProductsMatchesTheLibrary(t *testing.T) {
	g := secpGroup{}
	for _, count := range []int{4, 7, 8, 16, 62, 100, 189, 599, 1203, 3605} {
		scalars, factor := NewTranscript(Secp256k1Group, "scalars").ComputeWeights(count),
			NewTranscript(Secp256k1Group, "factor").ComputeScalar()
		for _, s := range scalars[count/8:] {
			s.Multiply(s, factor)
		}
		distinct := []Point{g.NewPoint()}
		for _, s := range scalars[:min(count, 11)] {
			point := g.NewPoint().MultiplyBase(s)
			distinct = append(distinct, point, g.NewPoint().Negate(point))
		}
		copy(scalars[count/2:], DrawWeights(g, count/4))
		scalars[1], scalars[3] = g.NewScalar(), g.NewScalar().Negate(scalars[2].SetUint64(1))
		points := slices.Repeat(distinct, count/len(distinct)+1)[:count]
		expected := sumLibraryProducts(scalars, points)
		if !isLibraryPoint(g.MultiplyMany(scalars, points), expected) ||
			count < 200 && !isLibraryPoint(g.SumSecretProducts(scalars, points), expected) {
			t.Errorf("the sum of %d products differs from the library's", count)
		}
	}
}

// The scalars are q - 1, repeated bytes, and every 6-bit value at every sixth bit offset.
func TestSecpBaseTableMatchesTheLibrary(t *testing.T) {
	g := Secp256k1Group
	scalars := []Scalar{g.NewScalar().Negate(g.NewScalar().SetUint64(1))}
	for value := range 256 {
		wide := append(make([]byte, ScalarSize), bytes.Repeat([]byte{byte(value)}, ScalarSize)...)
		scalars = append(scalars, g.ReduceScalar((*[64]byte)(wide)))
	}
	unit := g.NewScalar().SetUint64(1)
	for range countWindows(8*ScalarSize, secpDigitBits) {
		for digit := range uint64(1 << secpDigitBits) {
			scalars = append(scalars, g.NewScalar().Multiply(unit, g.NewScalar().SetUint64(digit)))
		}
		unit.Multiply(unit, g.NewScalar().SetUint64(1<<secpDigitBits))
	}
	// These scalars have the earlier ones as their recodings, and so reach every table entry beside extreme digits.
	table := getSecpBaseTable()
	for _, s := range scalars[:len(scalars):len(scalars)] {
		scalars = append(scalars, g.NewScalar().Subtract(g.NewScalar().Add(s, s), table.offset))
	}
	publicProducts, secretProducts := MultiplyBaseEachPublic(g, scalars), make([]Point, 0, len(scalars))
	for size := 0; len(secretProducts) < len(scalars); size = (size + 1) % (2*maxBaseBatchSize + 2) {
		remaining := scalars[len(secretProducts):]
		secretProducts = append(secretProducts, MultiplyBaseEach(g, remaining[:min(size, len(remaining))])...)
	}
	for i, s := range scalars {
		expected := new(secp256k1.Point).ScalarBaseMult(convertToSecpScalar(s))
		if !isLibraryPoint(g.NewPoint().MultiplyBase(s), expected) || !isLibraryPoint(publicProducts[i], expected) ||
			!isLibraryPoint(secretProducts[i], expected) || !isLibraryPoint(g.NewPoint().Multiply(s, &secpGenerator), expected) {
			t.Fatalf("the product for the scalar %x differs from the library's", s.Append(nil))
		}
	}
}

// Small multiples of one point make every batch mix sums, doublings, cancellations and the identity.
func TestAffineBatchAddsEveryPairOfSmallMultiples(t *testing.T) {
	g := Secp256k1Group
	multiples := []Point{g.NewPoint()}
	for factor := range uint64(12) {
		point := g.NewPoint().MultiplyBase(g.NewScalar().SetUint64(factor + 1))
		decoded, _ := g.DecodePoint(point.Append(nil))
		multiples = append(multiples, decoded, g.NewPoint().Negate(point))
	}
	var batch affineBatch
	var sums [][]affinePoint
	for _, addend := range normalizePoints(multiples) {
		row := normalizePoints(multiples)
		for column := range row {
			batch.addPoint(&row[column], &addend)
		}
		sums = append(sums, row)
	}
	batch.flushAdditions()
	for i, row := range sums {
		for j, sum := range convertToProjectivePoints(row) {
			actual, expected := sum.Append(nil), g.NewPoint().Add(multiples[i], multiples[j]).Append(nil)
			if !bytes.Equal(actual, expected) {
				t.Errorf("the sum of the points %d and %d is %x, expected %x", i, j, actual, expected)
			}
		}
	}
}

// The API server recovers from a handler's panic, and all goroutines share secpSumPool.
func TestSecpSumIsCorrectAfterARecoveredPanic(t *testing.T) {
	g := Secp256k1Group
	scalars := DrawWeights(g, minAffinePointCount)
	points := MultiplyBaseEach(g, scalars)
	expected := sumLibraryProducts(scalars, points)
	for range 20 { // A sync.Pool may drop its element.
		func() {
			defer func() {
				if recovered := recover(); recovered != (mixedGroupsError{Ed25519, Secp256k1}) {
					t.Errorf("the sum panicked with %v, expected a mixedGroupsError", recovered)
				}
			}()
			g.MultiplyMany(slices.Concat(scalars[1:], NewScalars(Ed25519Group, 1)), points)
		}()
		if !isLibraryPoint(g.MultiplyMany(scalars, points), expected) {
			t.Fatal("the sum after the panic differs from the library's")
		}
	}
}
