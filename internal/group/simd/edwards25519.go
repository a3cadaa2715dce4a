package simd

import edwardsfield "filippo.io/edwards25519/field"

var (
	edwardsField         = newField(255, 19)
	edwardsD             = newConstant("52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3")
	edwardsTwiceD        = newConstant("2406d9dc56dffce7198e80f2eef3d13000e0149a8283b156ebd69b9426b2f159")
	squareRootOfMinusOne = newConstant("2b8324804fc1df0b2b4d00993dfbd7a72f431806ad2fe478c4ee1b274a0ea0b0")
	// edwardsRootExponent is (p - 5) / 8.
	edwardsRootExponent = exponent{250, "01", (*edwardsfield.Element).Pow22523}
)

// Edwards25519 is the curve -x² + y² = 1 + dx²y² with the encoding of RFC 8032.
var Edwards25519 = &Curve{
	formulas: edwardsFormulas{}, field: edwardsField, inverseExponent: exponent{250, "01011", (*edwardsfield.Element).Invert},
	identity: Point{coordinateY: {1}, coordinateZ: {1}}, coordinateCount: 4, addendCount: 3, encodingSize: 32, cofactorBits: 3,
	encodedCoordinate: coordinateY, omittedCoordinate: coordinateX,
}

// edwardsFormulas follow RFC 8032, sections 5.1.3 and 5.1.4, and its names A to H.
// An addend is (y - x, y + x, 2dxy).
type edwardsFormulas struct{}

func (edwardsFormulas) addVectors(t *temporaries, sum, p, q *vector) {
	f, a, b, c, d := edwardsField, &t[0], &t[1], &t[2], &t[3]
	multiplyElements(f, c, &p[coordinateT], &q[coordinateT])
	subtractElements(f, a, &p[coordinateY], &p[coordinateX])
	subtractElements(f, &t[4], &q[coordinateY], &q[coordinateX])
	addElements(f, b, &p[coordinateY], &p[coordinateX])
	addElements(f, &t[5], &q[coordinateY], &q[coordinateX])
	multiplyElements(f, d, &p[coordinateZ], &q[coordinateZ])
	multiplyElements(f, a, a, &t[4])
	multiplyElements(f, b, b, &t[5])
	multiplyElements(f, c, c, edwardsTwiceD)
	addElements(f, d, d, d)
	finishEdwardsSum(t, sum)
}

func (edwardsFormulas) accumulateAddend(t *temporaries, sum, addend *vector, negated laneMask) {
	f, a, b, c, d := edwardsField, &t[0], &t[1], &t[2], &t[3]
	f.negateLanes(&addend[2], c, negated)
	selectElement(&t[4], &addend[1], &addend[0], negated)
	selectElement(&t[5], &addend[0], &addend[1], negated)
	subtractElements(f, a, &sum[coordinateY], &sum[coordinateX])
	addElements(f, b, &sum[coordinateY], &sum[coordinateX])
	multiplyElements(f, c, &sum[coordinateT], &addend[2])
	multiplyElements(f, a, a, &t[4])
	multiplyElements(f, b, b, &t[5])
	addElements(f, d, &sum[coordinateZ], &sum[coordinateZ])
	finishEdwardsSum(t, sum)
}

// finishEdwardsSum takes A to D from t[0] to t[3].
func finishEdwardsSum(t *temporaries, sum *vector) {
	subtractElements(edwardsField, &t[4], &t[1], &t[0])
	addElements(edwardsField, &t[7], &t[1], &t[0])
	subtractElements(edwardsField, &t[5], &t[3], &t[2])
	addElements(edwardsField, &t[6], &t[3], &t[2])
	multiplyEdwardsFactors(t, sum)
}

// multiplyEdwardsFactors takes E to H from t[4] to t[7].
func multiplyEdwardsFactors(t *temporaries, result *vector) {
	e, f, g, h := &t[4], &t[5], &t[6], &t[7]
	multiplyElements(edwardsField, &result[coordinateT], e, h)
	multiplyElements(edwardsField, &result[coordinateX], e, f)
	multiplyElements(edwardsField, &result[coordinateY], g, h)
	multiplyElements(edwardsField, &result[coordinateZ], f, g)
}

func (edwardsFormulas) doubleVector(t *temporaries, result, p *vector) {
	f, a, b, c, e, g, h := edwardsField, &t[0], &t[1], &t[2], &t[4], &t[6], &t[7]
	squareElement(f, a, &p[coordinateX])
	addElements(f, e, &p[coordinateX], &p[coordinateY])
	squareElement(f, b, &p[coordinateY])
	squareElement(f, c, &p[coordinateZ])
	squareElement(f, e, e)
	addElements(f, h, a, b)
	subtractElements(f, g, a, b)
	addElements(f, c, c, c)
	subtractElements(f, e, h, e)
	addElements(f, &t[5], c, g)
	multiplyEdwardsFactors(t, result)
}

func (edwardsFormulas) negateVector(t *temporaries, p *vector, mask laneMask) {
	edwardsField.negateLanes(&p[coordinateX], &t[0], mask)
	edwardsField.negateLanes(&p[coordinateT], &t[1], mask)
}

// findSmallOrderLanes tests xy(x² + y²) = 0: x is zero for the orders 1 and 2,
// y for the order 4, and x² + y², the numerator of the double's y, for the order 8.
func (edwardsFormulas) findSmallOrderLanes(t *temporaries, p *vector) laneMask {
	f, product := edwardsField, &t[0]
	squareElement(f, product, &p[coordinateX])
	squareElement(f, &t[1], &p[coordinateY])
	addElements(f, product, product, &t[1])
	multiplyElements(f, product, product, &p[coordinateT])
	return f.findZeroLanes(product)
}

func (edwardsFormulas) convertToAddend(t *temporaries, p *vector) {
	f := edwardsField
	t[0] = p[coordinateX]
	multiplyElements(f, &p[2], &t[0], &p[coordinateY])
	subtractElements(f, &p[0], &p[coordinateY], &t[0])
	addElements(f, &p[1], &p[coordinateY], &t[0])
	multiplyElements(f, &p[2], &p[2], edwardsTwiceD)
}

func (edwardsFormulas) parseEncoding(encoded []byte) (limbs, uint8, bool) {
	y := decodeLimbs((*[32]byte)(encoded))
	y[limbCount-1] &= 1<<(255-4*limbBits) - 1
	return y, encoded[31] >> 7, true
}

// decompressBlock solves vx² = u for u = y² - 1 and v = dy² + 1. The candidate
// x = u(uv)^((p-5)/8) gives vx² = ±u if there is a solution.
func (edwardsFormulas) decompressBlock(t *temporaries, block []vector, roots []element, parities [blockSize]laneMask, isUniform bool) (valid [blockSize]laneMask) {
	f := edwardsField
	for i := range block {
		y, u, v := &block[i][coordinateY], &block[i][coordinateZ], &block[i][coordinateT]
		*y = block[i][coordinateX]
		squareElement(f, u, y)
		multiplyElements(f, v, u, edwardsD)
		subtractElements(f, u, u, oneElement)
		addElements(f, v, v, oneElement)
		multiplyElements(f, &roots[i], u, v)
	}
	f.raiseElements(t, roots, edwardsRootExponent, isUniform)
	for i := range block {
		p, product, other := &block[i], &t[0], &t[1]
		x, u, v := &p[coordinateX], &p[coordinateZ], &p[coordinateT]
		multiplyElements(f, x, &roots[i], u)
		squareElement(f, product, x)
		multiplyElements(f, product, product, v)
		subtractElements(f, other, product, u)
		addElements(f, product, product, u)
		positive, negative := f.findZeroLanes(other), f.findZeroLanes(product)
		multiplyElements(f, other, x, squareRootOfMinusOne)
		selectElement(x, other, x, negative)
		f.negateLanes(x, other, f.findOddLanes(x)^parities[i])
		// Both equations hold only for x = 0, which has no odd encoding.
		valid[i] = (positive | negative) &^ (positive & negative & parities[i])
		p[coordinateZ] = *oneElement
		multiplyElements(f, &p[coordinateT], x, &p[coordinateY])
	}
	return valid
}

func (edwardsFormulas) completeAffineVector(t *temporaries, p *vector) laneMask {
	f, left, right := edwardsField, &t[0], &t[1]
	p[coordinateZ] = *oneElement
	multiplyElements(f, &p[coordinateT], &p[coordinateX], &p[coordinateY])
	squareElement(f, left, &p[coordinateY])
	squareElement(f, &t[2], &p[coordinateX])
	squareElement(f, right, &p[coordinateT])
	subtractElements(f, left, left, &t[2])
	multiplyElements(f, right, right, edwardsD)
	subtractElements(f, left, left, oneElement)
	subtractElements(f, left, left, right)
	return f.findZeroLanes(left)
}

func (edwardsFormulas) appendEncoding(dst []byte, x, y limbs) []byte {
	encoded := encodeLimbs(y)
	encoded[31] |= byte(x[0]) << 7
	return append(dst, encoded[:]...)
}
