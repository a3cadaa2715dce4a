package group

import (
	"bytes"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"gitlab.com/yawning/secp256k1-voi"
)

var secpPrime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 256), big.NewInt(secpComplement))

func convertFromElement(e *fieldElement) *big.Int {
	return new(big.Int).SetBytes(e.appendElement(nil))
}

func convertToElement(value *big.Int) *fieldElement {
	var encoded [32]byte
	new(big.Int).Mod(value, secpPrime).FillBytes(encoded[:])
	return new(fieldElement(loadLimbs(&encoded)))
}

// requireFieldOperations also makes the receiver alias each operand.
func requireFieldOperations(t *testing.T, a, b *fieldElement) {
	t.Helper()
	for _, operation := range []struct {
		name      string
		compute   func(e, a, b *fieldElement) *fieldElement
		reference func(z, x, y *big.Int) *big.Int
	}{
		{"sum", (*fieldElement).addElements, (*big.Int).Add},
		{"difference", (*fieldElement).subtractElements, (*big.Int).Sub},
		{"product", (*fieldElement).multiplyElements, (*big.Int).Mul},
	} {
		expected, left, right := *convertToElement(operation.reference(new(big.Int), convertFromElement(a),
			convertFromElement(b))), *a, *b
		if *operation.compute(&left, &left, b) != expected || *operation.compute(&right, a, &right) != expected {
			t.Fatalf("the %s of %x and %x is %x and %x, expected %x", operation.name, *a, *b, left, right, expected)
		}
	}
	if square := *a; *square.squareElement(&square) != *new(fieldElement).multiplyElements(a, a) {
		t.Fatalf("the square of %x is %x", *a, square)
	}
	if half := *a; *half.halveElement(&half).addElements(&half, &half) != *a {
		t.Fatalf("twice the half of %x is %x", *a, half)
	}
	for _, factor := range []uint64{3 * secpB, b[0] >> 1, b[3] >> 1} {
		expected := convertToElement(new(big.Int).Mul(convertFromElement(a), new(big.Int).SetUint64(factor)))
		if product := *a; *product.scaleElement(&product, factor) != *expected {
			t.Fatalf("%x times %x is %x, expected %x", *a, factor, product, *expected)
		}
	}
}

// drawEdgeElement prefers limbs that start, propagate or just avoid a carry.
func drawEdgeElement(random *rand.Rand) *fieldElement {
	edges := []uint64{0, 0, math.MaxUint64, math.MaxUint64, math.MaxUint64, 1, 2, math.MaxUint64 - 1, 1 << 63, 1<<63 - 1,
		secpComplement - 1, secpComplement, 1<<64 - secpComplement - 1, 1<<64 - secpComplement, random.Uint64(),
		random.Uint64(), random.Uint64() >> random.IntN(64)}
	var limbs fieldElement
	for i := range limbs {
		limbs[i] = edges[random.IntN(len(edges))]
	}
	return convertToElement(convertFromElement(&limbs))
}

// Random operands almost never reach the last carries of a reduction. So this test also chooses the results.
func TestFieldMatchesBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20000 {
		a, result := drawEdgeElement(random), drawEdgeElement(random)
		requireFieldOperations(t, a, result)
		requireFieldOperations(t, a, new(fieldElement).subtractElements(result, a))
		requireFieldOperations(t, a, new(fieldElement).subtractElements(a, result))
		if !a.isZero() {
			requireInverses(t, a)
			factor := 1 + result[0]>>2
			preimage := new(fieldElement).invertElement(&fieldElement{factor})
			if *preimage.multiplyElements(preimage, a).scaleElement(preimage, factor) != *a {
				t.Fatalf("%x / %x * %[2]x is %x", *a, factor, *preimage)
			}
			quotient := new(fieldElement).invertElement(a)
			requireFieldOperations(t, a, quotient.multiplyElements(quotient, result))
			if product := *quotient.multiplyElements(quotient, a); product != *result {
				t.Fatalf("%x / %x * %[2]x is %x", *result, *a, product)
			}
		}
	}
}

func requireInverses(t *testing.T, a *fieldElement) {
	t.Helper()
	expected, secret, public := convertToElement(new(big.Int).ModInverse(convertFromElement(a), secpPrime)), *a, *a
	if *secret.invertElement(&secret) != *expected || *public.invertPublicElement(&public) != *expected {
		t.Fatalf("the inverse of %x is %x and %x, expected %x", *a, secret, public, *expected)
	}
}

// Powers of two and their neighbors give the division steps their longest runs.
func TestInversionMatchesBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for exponent := range uint(256) {
		for _, offset := range []int64{-3, -1, 0, 1, 3} {
			power := new(big.Int).Lsh(big.NewInt(1), exponent)
			if a := convertToElement(power.Add(power, big.NewInt(offset))); !a.isZero() {
				requireInverses(t, a)
				requireInverses(t, a.negateElement(a))
			}
			requireInverses(t, &fieldElement{random.Uint64() | 1, random.Uint64(), random.Uint64(), random.Uint64() - 1})
		}
	}
	if zero := new(fieldElement); !zero.invertElement(zero).isZero() || !zero.invertPublicElement(zero).isZero() {
		t.Fatalf("the inverse of zero is %x, expected zero", *zero)
	}
}

func FuzzField(f *testing.F) {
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
		if (err == nil) != (expectedErr == nil) || err == nil && convertToLibrary(actual).Equal(expected) != 1 {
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
func TestPointFormulasMatchTheLibrary(t *testing.T) {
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
			actual = append(actual, g.NewPoint().Add(p, q), g.NewPoint().Subtract(p, q), g.NewPoint().MultiplyByPowerOfTwo(j, p))
			first, second := convertToLibrary(p), convertToLibrary(q)
			expected := []*secp256k1.Point{new(secp256k1.Point).Add(first, second), new(secp256k1.Point).Subtract(first, second),
				new(secp256k1.Point).ScalarMult(secp256k1.NewScalarFromUint64(1<<j), first)}
			if !q.IsIdentity() {
				actual = append(actual, new(secpPoint).addAffinePoint(getSecpPoint(p), &normalizePoints(points)[j]))
			}
			for index, point := range actual {
				if !isLibraryPoint(point, expected[index%len(expected)]) {
					t.Errorf("result %d for the points %d and %d differs from the library's", index, i, j)
				}
			}
			if p.Equal(q) != (first.Equal(second) == 1) {
				t.Errorf("Equal is %t for the points %d and %d, unlike the library's", p.Equal(q), i, j)
			}
		}
	}
}

// A table needs no curve points, so its elements can reach every borrow of the negation.
func TestSelectPointReturnsEachPointAndItsNegation(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	points := make([]Point, 100*splitWindowSize)
	for i := range points {
		point := &secpPoint{x: *drawEdgeElement(random), z: fieldElement{1}}
		for point.y.isZero() {
			point.y = *drawEdgeElement(random)
		}
		points[i] = point
	}
	windows := newAffineWindows(points, splitWindowSize)
	for i, point := range points {
		for isNegative := range 2 {
			actual, expected := affinePoint{}, affinePoint{getSecpPoint(point).x, getSecpPoint(point).y}
			expected.y.negateIf(isNegative)
			if windows.selectPoint(&actual, i/splitWindowSize, i%splitWindowSize, isNegative); actual != expected {
				t.Fatalf("point %d is %x, expected %x", i, actual, expected)
			}
		}
	}
}

// The operands are square roots of chosen results, and have limbs whose product has a chosen low half.
func TestSquareMatchesBigIntegers(t *testing.T) {
	random, limbModulus := rand.New(rand.NewPCG(25, 26)), new(big.Int).Lsh(big.NewInt(1), 64)
	for range 10000 {
		var root fieldElement
		root.findSquareRoot(drawEdgeElement(random))
		a, i, j := drawEdgeElement(random), random.IntN(4), random.IntN(4)
		a[i] = random.Uint64() | 1
		a[j] = new(big.Int).ModInverse(new(big.Int).SetUint64(a[i]), limbModulus).Uint64() * drawEdgeElement(random)[0]
		for _, operand := range []*fieldElement{&root, convertToElement(convertFromElement(a))} {
			value := convertFromElement(operand)
			if square := new(fieldElement).squareElement(operand); *square != *convertToElement(value.Mul(value, value)) {
				t.Fatalf("the square of %x is %x", *operand, *square)
			}
		}
	}
}
