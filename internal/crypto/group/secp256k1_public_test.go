package group

import (
	"bytes"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"gitlab.com/yawning/secp256k1-voi"
)

func convertFromElement(e *publicElement) *big.Int {
	return new(big.Int).SetBytes(appendLimbs(nil, (*limbBlock)(e)))
}

func convertToElement(value *big.Int) *publicElement {
	var encoded [32]byte
	new(big.Int).Mod(value, secpPrime).FillBytes(encoded[:])
	return new(publicElement(loadLimbs(&encoded)))
}

// requireFieldOperations also makes the receiver alias each operand.
func requireFieldOperations(t *testing.T, a, b *publicElement) {
	t.Helper()
	for _, operation := range []struct {
		name      string
		compute   func(e, a, b *publicElement) *publicElement
		reference func(z, x, y *big.Int) *big.Int
	}{
		{"sum", (*publicElement).addElements, (*big.Int).Add},
		{"difference", (*publicElement).subtractElements, (*big.Int).Sub},
		{"product", (*publicElement).multiplyElements, (*big.Int).Mul},
	} {
		expected, left, right := *convertToElement(operation.reference(new(big.Int), convertFromElement(a),
			convertFromElement(b))), *a, *b
		if *operation.compute(&left, &left, b) != expected || *operation.compute(&right, a, &right) != expected {
			t.Fatalf("the %s of %x and %x is %x and %x, expected %x", operation.name, *a, *b, left, right, expected)
		}
	}
}

// drawEdgeElement prefers limbs that start, propagate or just avoid a carry.
func drawEdgeElement(random *rand.Rand) *publicElement {
	edges := []uint64{0, 0, math.MaxUint64, math.MaxUint64, math.MaxUint64, 1, 2, math.MaxUint64 - 1, 1 << 63, 1<<63 - 1,
		secpComplement - 1, secpComplement, 1<<64 - secpComplement - 1, 1<<64 - secpComplement, random.Uint64(),
		random.Uint64(), random.Uint64() >> random.IntN(64)}
	var limbs publicElement
	for i := range limbs {
		limbs[i] = edges[random.IntN(len(edges))]
	}
	return convertToElement(convertFromElement(&limbs))
}

// Random operands almost never reach the last carries of a reduction. So this test also chooses the results.
func TestPublicFieldMatchesBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20000 {
		a, result := drawEdgeElement(random), drawEdgeElement(random)
		requireFieldOperations(t, a, result)
		requireFieldOperations(t, a, new(publicElement).subtractElements(result, a))
		requireFieldOperations(t, a, new(publicElement).subtractElements(a, result))
		if !a.isZero() {
			quotient := new(publicElement).invertElement(a)
			requireFieldOperations(t, a, quotient.multiplyElements(quotient, result))
			if product := *quotient.multiplyElements(quotient, a); product != *result {
				t.Fatalf("%x / %x * %[2]x is %x", *result, *a, product)
			}
		}
	}
}

func FuzzPublicField(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0xff}, 32), []byte{2})
	f.Fuzz(func(t *testing.T, a, b []byte) {
		requireFieldOperations(t, convertToElement(new(big.Int).SetBytes(a)), convertToElement(new(big.Int).SetBytes(b)))
	})
}

// Half of all x have a point. The values near 0 and p test the range check.
func TestSecpDecodingMatchesTheLibrary(t *testing.T) {
	random, validCount := rand.New(rand.NewPCG(3, 4)), 0
	for index := range 2000 {
		x := convertFromElement(drawEdgeElement(random))
		if index < 400 {
			x.Add(big.NewInt(int64(index%200-100)), secpPrime)
		}
		encoded := append([]byte{[]byte{2, 3, 2, 3, 2, 3, 0, 1, 4, 6, 0x82}[index%11]}, x.FillBytes(make([]byte, 32))...)
		expected, expectedErr := new(secp256k1.Point).SetCompressedBytes(encoded)
		actual, err := Secp256k1Group.DecodePoint(encoded)
		if (err == nil) != (expectedErr == nil) || err == nil && getSecpPoint(actual).Equal(expected) != 1 {
			t.Fatalf("%x decodes differently: the error is %v, and the library's %v", encoded, err, expectedErr)
		}
		if err == nil {
			validCount++
		}
	}
	if validCount < 400 {
		t.Fatalf("%d encodings are valid, expected about 500", validCount)
	}
}

// The pairs include equal and opposite points under different z, and the identity.
func TestJacobianPointsMatchTheLibrary(t *testing.T) {
	g := Secp256k1Group
	points := []Point{g.NewPoint()}
	for factor := range uint64(4) {
		point := g.NewPoint().MultiplyBase(g.NewScalar().SetUint64(factor + 1))
		decoded, _ := g.DecodePoint(point.Append(nil))
		scaled := g.NewPoint().Add(point, point)
		points = append(points, decoded, scaled.Subtract(scaled, point), g.NewPoint().Negate(decoded),
			g.NewPoint().Negate(scaled))
	}
	loaded := loadJacobianPoints(points)
	for i, p := range points {
		for j, q := range points {
			left, right, doubled := *loaded[i], *loaded[j], *loaded[i]
			actual := []Point{left.Add(&left, loaded[j]).convertToPoint(), right.Subtract(loaded[i], &right).convertToPoint(),
				doubled.MultiplyByPowerOfTwo(j, &doubled).convertToPoint()}
			expected := []Point{g.NewPoint().Add(p, q), g.NewPoint().Subtract(p, q), g.NewPoint().MultiplyByPowerOfTwo(j, p)}
			if !bytes.Equal(appendEachPoint(nil, actual), appendEachPoint(nil, expected)) {
				t.Errorf("the sum, difference or multiple of the points %d and %d differs from the library's", i, j)
			}
		}
	}
}
