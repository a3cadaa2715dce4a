package simd

import "slices"

// secpTripleB is three times the constant of the curve equation.
const secpTripleB = 21

var (
	secpField = newField(256, 1<<32+977)
	secpB     = newConstant("7")
	// secpRootExponent is (p + 1) / 4.
	secpRootExponent = exponent{223, "0" + "1111111111111111111111" + "00001100", nil}
)

// Secp256k1 is the curve y² = x³ + 7 with the compressed encoding of SEC 1. The identity is encoded as 33 zero bytes.
var Secp256k1 = &Curve{
	formulas: secpFormulas{}, field: secpField, inverseExponent: exponent{223, "0" + "1111111111111111111111" + "0000101101", nil},
	identity: Point{coordinateY: {1}}, coordinateCount: 3, addendCount: 2, encodingSize: 33,
	encodedCoordinate: coordinateX, omittedCoordinate: coordinateY,
}

// secpFormulas are those of Renes, Costello and Batina (ePrint 2015/1060) for a = 0. An addend is (x, y).
type secpFormulas struct{}

func (secpFormulas) addVectors(t *temporaries, sum, p, q *vector) {
	f := secpField
	for i := range 3 {
		addElements(f, &t[3+i], &p[i], &p[(i+1)%3])
		addElements(f, &t[6], &q[i], &q[(i+1)%3])
		multiplyElements(f, &t[i], &p[i], &q[i])
		multiplyElements(f, &t[3+i], &t[3+i], &t[6])
	}
	for i := range 3 {
		addElements(f, &t[6], &t[i], &t[(i+1)%3])
		subtractElements(f, &t[3+i], &t[3+i], &t[6])
	}
	finishSecpSum(t, sum)
}

func (secpFormulas) accumulateAddend(t *temporaries, sum, addend *vector, negated laneMask) {
	f, x, y := secpField, &addend[coordinateX], &addend[coordinateY]
	f.negateLanes(y, &t[0], negated)
	t[2] = sum[coordinateZ]
	multiplyElements(f, &t[5], &sum[coordinateZ], x)
	multiplyElements(f, &t[0], &sum[coordinateX], x)
	multiplyElements(f, &t[6], &sum[coordinateY], x)
	multiplyElements(f, &t[1], &sum[coordinateY], y)
	multiplyElements(f, &t[3], &sum[coordinateX], y)
	multiplyElements(f, &t[4], &sum[coordinateZ], y)
	addElements(f, &t[5], &t[5], &sum[coordinateX])
	addElements(f, &t[3], &t[3], &t[6])
	addElements(f, &t[4], &t[4], &sum[coordinateY])
	finishSecpSum(t, sum)
}

// finishSecpSum takes X₁X₂, Y₁Y₂, Z₁Z₂, X₁Y₂ + X₂Y₁, Y₁Z₂ + Y₂Z₁ and Z₁X₂ + Z₂X₁ from t[0] to t[5].
func finishSecpSum(t *temporaries, sum *vector) {
	f, xx, yy, zz, xy, yz, zx, plus, minus := secpField, &t[0], &t[1], &t[2], &t[3], &t[4], &t[5], &t[6], &t[7]
	scaleElement(f, zz, zz, secpTripleB)
	scaleElement(f, xx, xx, 3)
	scaleElement(f, zx, zx, secpTripleB)
	addElements(f, plus, yy, zz)
	subtractElements(f, minus, yy, zz)
	multiplyElements(f, &sum[coordinateZ], xx, xy)
	multiplyElements(f, &sum[coordinateY], xx, zx)
	multiplyElements(f, &sum[coordinateX], yz, zx)
	multiplyElements(f, yz, yz, plus)
	multiplyElements(f, xy, xy, minus)
	multiplyElements(f, plus, plus, minus)
	addElements(f, &sum[coordinateZ], yz, &sum[coordinateZ])
	subtractElements(f, &sum[coordinateX], xy, &sum[coordinateX])
	addElements(f, &sum[coordinateY], plus, &sum[coordinateY])
}

// doubleVector computes (2XYm, m(Y² + 3bZ²) + 24bY²Z², 8Y³Z) for m = Y² - 9bZ².
func (secpFormulas) doubleVector(t *temporaries, result, p *vector) {
	f, yy, zz, xy, yz, plus, m := secpField, &t[0], &t[1], &t[2], &t[3], &t[4], &t[5]
	squareElement(f, zz, &p[coordinateZ])
	squareElement(f, yy, &p[coordinateY])
	multiplyElements(f, xy, &p[coordinateX], &p[coordinateY])
	scaleElement(f, m, zz, 3*secpTripleB)
	scaleElement(f, zz, zz, secpTripleB)
	multiplyElements(f, yz, &p[coordinateY], &p[coordinateZ])
	subtractElements(f, m, yy, m)
	addElements(f, plus, yy, zz)
	scaleElement(f, yy, yy, 8)
	addElements(f, xy, xy, xy)
	multiplyElements(f, plus, plus, m)
	multiplyElements(f, zz, zz, yy)
	multiplyElements(f, &result[coordinateZ], yy, yz)
	multiplyElements(f, &result[coordinateX], xy, m)
	addElements(f, &result[coordinateY], plus, zz)
}

func (secpFormulas) negateVector(t *temporaries, p *vector, mask laneMask) {
	secpField.negateLanes(&p[coordinateY], &t[0], mask)
}

func (secpFormulas) findSmallOrderLanes(_ *temporaries, p *vector) laneMask {
	return secpField.findZeroLanes(&p[coordinateZ])
}

func (secpFormulas) convertToAddend(*temporaries, *vector) {}

func (secpFormulas) parseEncoding(encoded []byte) (limbs, uint8, bool) {
	x := [32]byte(encoded[1:])
	slices.Reverse(x[:])
	return decodeLimbs(&x), encoded[0] & 1, encoded[0]&^1 == 2
}

func (s secpFormulas) decompressBlock(t *temporaries, block []vector, roots []element, parities [blockSize]laneMask, isUniform bool) (valid [blockSize]laneMask) {
	f := secpField
	for i := range block {
		x, square := &block[i][coordinateX], &roots[i]
		squareElement(f, square, x)
		multiplyElements(f, square, square, x)
		addElements(f, square, square, secpB)
	}
	f.raiseElements(t, roots, secpRootExponent, isUniform)
	for i := range block {
		f.negateLanes(&roots[i], &t[0], f.findOddLanes(&roots[i])^parities[i])
		block[i][coordinateY] = roots[i]
		valid[i] = s.completeAffineVector(t, &block[i])
	}
	return valid
}

func (secpFormulas) completeAffineVector(t *temporaries, p *vector) laneMask {
	f, left, right := secpField, &t[0], &t[1]
	p[coordinateZ] = *oneElement
	squareElement(f, right, &p[coordinateX])
	squareElement(f, left, &p[coordinateY])
	multiplyElements(f, right, right, &p[coordinateX])
	subtractElements(f, left, left, secpB)
	subtractElements(f, left, left, right)
	return f.findZeroLanes(left)
}

func (secpFormulas) appendEncoding(dst []byte, x, y limbs) []byte {
	// No affine point has y = 0, so that value marks the identity.
	isAffine := byte(-(y[0] | y[1] | y[2] | y[3] | y[4]) >> 63)
	encoded := encodeLimbs(x)
	slices.Reverse(encoded[:])
	return append(append(dst, isAffine<<1|byte(y[0]&1)), encoded[:]...)
}
