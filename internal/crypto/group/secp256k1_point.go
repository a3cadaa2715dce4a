package group

// secpPoint is the point (x/z, y/z), or the identity if z is zero. Its formulas are the complete ones of Renes,
// Costello and Batina for a = 0 (ePrint 2015/1060, algorithms 7 to 9), so they have no branch.
type secpPoint struct{ x, y, z fieldElement }

// secpB is the constant of the curve's equation, y^2 = x^3 + secpB.
const secpB = 7

var (
	secpIdentity  = secpPoint{y: fieldElement{1}}
	secpGenerator = secpPoint{
		fieldElement{0x59f2815b16f81798, 0x029bfcdb2dce28d9, 0x55a06295ce870b07, 0x79be667ef9dcbbac},
		fieldElement{0x9c47d08ffb10d4b8, 0xfd17b448a6855419, 0x5da4fbfc0e1108a8, 0x483ada7726a3c465},
		fieldElement{1},
	}
	// secpBeta is the cube root of 1 for which (secpBeta * x, y) is the lambda of splitScalar times (x, y).
	secpBeta = fieldElement{0xc1396c28719501ee, 0x9cf0497512f58995, 0x6e64479eac3434e9, 0x7ae96a2b657c0710}
)

func getSecpPoint(p Point) *secpPoint { return p.(*secpPoint) }

// coordinateProducts holds the products of two points' coordinates. xy is x1*y2 + y1*x2, and xz and yz are alike.
type coordinateProducts struct{ xx, yy, zz, xy, xz, yz fieldElement }

// sumCrossProducts stores a1*b2 + b1*a2 in one multiplication, from the products aa = a1*a2 and bb = b1*b2.
func (e *fieldElement) sumCrossProducts(a1, b1, a2, b2, aa, bb *fieldElement) {
	var sum fieldElement
	e.addElements(a1, b1).multiplyElements(e, sum.addElements(a2, b2)).subtractElements(e, aa).subtractElements(e, bb)
}

func (v *secpPoint) addPoints(p, q *secpPoint) *secpPoint {
	var c coordinateProducts
	c.xx.multiplyElements(&p.x, &q.x)
	c.yy.multiplyElements(&p.y, &q.y)
	c.zz.multiplyElements(&p.z, &q.z)
	c.xy.sumCrossProducts(&p.x, &p.y, &q.x, &q.y, &c.xx, &c.yy)
	c.xz.sumCrossProducts(&p.x, &p.z, &q.x, &q.z, &c.xx, &c.zz)
	c.yz.sumCrossProducts(&p.y, &p.z, &q.y, &q.z, &c.yy, &c.zz)
	return v.completeSum(&c)
}

// addAffinePoint takes a q that is not the identity.
func (v *secpPoint) addAffinePoint(p *secpPoint, q *affinePoint) *secpPoint {
	c := coordinateProducts{zz: p.z}
	c.xx.multiplyElements(&p.x, &q.x)
	c.yy.multiplyElements(&p.y, &q.y)
	c.xy.sumCrossProducts(&p.x, &p.y, &q.x, &q.y, &c.xx, &c.yy)
	c.xz.multiplyElements(&p.z, &q.x).addElements(&c.xz, &p.x)
	c.yz.multiplyElements(&p.z, &q.y).addElements(&c.yz, &p.y)
	return v.completeSum(&c)
}

// completeSum overwrites c. With sum = yy + 3b*zz and difference = yy - 3b*zz, the result is
//
//	x = xy*difference - 3b*xz*yz,  y = sum*difference + 9b*xx*xz,  z = yz*sum + 3*xx*xy
func (v *secpPoint) completeSum(c *coordinateProducts) *secpPoint {
	var sum, difference, term fieldElement
	sum.addElements(&c.yy, c.zz.scaleElement(&c.zz, 3*secpB))
	difference.subtractElements(&c.yy, &c.zz)
	c.xz.scaleElement(&c.xz, 3*secpB)
	c.xx.scaleElement(&c.xx, 3)
	v.x.multiplyElements(&c.xy, &difference).subtractElements(&v.x, term.multiplyElements(&c.xz, &c.yz))
	v.y.multiplyElements(&sum, &difference).addElements(&v.y, term.multiplyElements(&c.xx, &c.xz))
	v.z.multiplyElements(&c.yz, &sum).addElements(&v.z, term.multiplyElements(&c.xx, &c.xy))
	return v
}

// doublePoint computes, with difference = y^2 - 9b*z^2,
//
//	x = 2xy*difference,  y = difference*(y^2 + 3b*z^2) + 24b*y^2*z^2,  z = 8*y^3*z
func (v *secpPoint) doublePoint(p *secpPoint) *secpPoint {
	var yy, zz, xy, yz, sum, difference fieldElement
	xy.multiplyElements(&p.x, &p.y)
	yz.multiplyElements(&p.y, &p.z)
	zz.squareElement(&p.z).scaleElement(&zz, 3*secpB)
	sum.addElements(yy.squareElement(&p.y), &zz)
	difference.subtractElements(&yy, difference.scaleElement(&zz, 3))
	yy.scaleElement(&yy, 8)
	v.x.multiplyElements(&xy, &difference).addElements(&v.x, &v.x)
	v.y.multiplyElements(&difference, &sum).addElements(&v.y, zz.multiplyElements(&zz, &yy))
	v.z.multiplyElements(&yy, &yz)
	return v
}

func (v *secpPoint) Set(p Point) Point {
	*v = *getSecpPoint(p)
	return v
}

func (v *secpPoint) Add(p, q Point) Point { return v.addPoints(getSecpPoint(p), getSecpPoint(q)) }

func (v *secpPoint) Subtract(p, q Point) Point {
	var negated secpPoint
	negated.Negate(q)
	return v.addPoints(getSecpPoint(p), &negated)
}

func (v *secpPoint) Negate(p Point) Point {
	*v = *getSecpPoint(p)
	v.y.negateElement(&v.y)
	return v
}

func (v *secpPoint) MultiplyByPowerOfTwo(exponent int, p Point) Point {
	v.Set(p)
	for range exponent {
		v.doublePoint(v)
	}
	return v
}

func (v *secpPoint) Multiply(s Scalar, p Point) Point {
	*v = sumSecretSecpProducts([]Scalar{s}, []Point{p})
	return v
}

// Equal compares both coordinates, whether or not the first ones differ.
func (v *secpPoint) Equal(q Point) bool {
	var x, y, term fieldElement
	other := getSecpPoint(q)
	x.multiplyElements(&v.x, &other.z).subtractElements(&x, term.multiplyElements(&other.x, &v.z))
	y.multiplyElements(&v.y, &other.z).subtractElements(&y, term.multiplyElements(&other.y, &v.z))
	return x[0]|x[1]|x[2]|x[3]|y[0]|y[1]|y[2]|y[3] == 0
}

func (v *secpPoint) IsIdentity() bool { return v.z.isZero() }

func (v *secpPoint) Append(dst []byte) []byte {
	if v.IsIdentity() {
		return append(dst, secpIdentityEncoding[:]...)
	}
	affine := affinePoint{v.x, v.y}
	if !v.z.isOne() { // A decoded point needs no inversion.
		var inverse fieldElement
		affine.x.multiplyElements(&v.x, inverse.invertElement(&v.z))
		affine.y.multiplyElements(&v.y, &inverse)
	}
	return affine.appendCompressed(dst)
}

func (v *secpPoint) AppendPublic(dst []byte) []byte { return v.Append(dst) }

func (v *secpPoint) decodeHinted(compressed, y []byte) bool {
	var affine affinePoint
	square, isValid := affine.decodeX(compressed)
	v.x, v.z = affine.x, fieldElement{1}
	return isValid && v.y.decodeElement(y) && compressed[0]&1 == y[HintSize-1]&1 &&
		affine.y.squareElement(&v.y).isEqual(&square)
}
