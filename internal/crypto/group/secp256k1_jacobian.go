package group

// jacobianPoint is the public secp256k1 point (x/z^2, y/z^3), or the identity if z is zero. It serves sequences of
// dependent operations, which fill no affine batch. Its methods are those of Point, in variable time.
type jacobianPoint struct{ x, y, z fieldElement }

func (p *affinePoint) convertToJacobian() jacobianPoint {
	if p.isIdentity() {
		return jacobianPoint{}
	}
	return jacobianPoint{p.x, p.y, fieldElement{1}}
}

func newJacobianPoint() *jacobianPoint { return new(jacobianPoint) }

func (v *secpPoint) convertToJacobian() jacobianPoint {
	converted := jacobianPoint(*v)
	if !v.z.isOne() {
		converted.x.multiplyElements(&v.x, &v.z)
		converted.y.multiplyElements(&v.y, &v.z).multiplyElements(&converted.y, &v.z)
	}
	return converted
}

// loadJacobianPoints takes public points.
func loadJacobianPoints(points []Point) []*jacobianPoint {
	values, loaded := make([]jacobianPoint, len(points)), make([]*jacobianPoint, len(points))
	for i, point := range points {
		values[i], loaded[i] = getSecpPoint(point).convertToJacobian(), &values[i]
	}
	return loaded
}

func (v *jacobianPoint) convertToPoint() Point {
	point := new(secpIdentity)
	if !v.z.isZero() {
		point.x.multiplyElements(&v.x, &v.z)
		point.y = v.y
		point.z.squareElement(&v.z).multiplyElements(&point.z, &v.z)
	}
	return point
}

func (v *jacobianPoint) Set(p *jacobianPoint) *jacobianPoint {
	*v = *p
	return v
}

// Add takes 16 field multiplications, or 11 if q has z = 1.
func (v *jacobianPoint) Add(p, q *jacobianPoint) *jacobianPoint {
	if p.z.isZero() {
		return v.Set(q)
	}
	if q.z.isZero() {
		return v.Set(p)
	}
	// Over a common z, p is (x, y) and q is (x + run, y + rise).
	var square, run, rise fieldElement
	x, y, z := p.x, p.y, p.z
	if !q.z.isOne() {
		x.multiplyElements(&x, square.squareElement(&q.z))
		y.multiplyElements(&y, &square).multiplyElements(&y, &q.z)
		z.multiplyElements(&z, &q.z)
	}
	run.multiplyElements(&q.x, square.squareElement(&p.z)).subtractElements(&run, &x)
	rise.multiplyElements(&q.y, &square).multiplyElements(&rise, &p.z).subtractElements(&rise, &y)
	if run.isZero() && rise.isZero() {
		return v.MultiplyByPowerOfTwo(1, p)
	}
	var cube fieldElement
	cube.multiplyElements(square.squareElement(&run), &run)
	x.multiplyElements(&x, &square)
	v.z.multiplyElements(&z, &run) // It is zero for opposite points.
	v.x.squareElement(&rise).subtractElements(&v.x, &cube).subtractElements(&v.x, &x).subtractElements(&v.x, &x)
	v.y.subtractElements(&x, &v.x).multiplyElements(&v.y, &rise).subtractElements(&v.y, y.multiplyElements(&y, &cube))
	return v
}

func (v *jacobianPoint) Subtract(p, q *jacobianPoint) *jacobianPoint {
	negated := *q
	negated.y.negateElement(&q.y)
	return v.Add(p, &negated)
}

// MultiplyByPowerOfTwo takes 7 field multiplications per doubling. The identity keeps its z of zero.
func (v *jacobianPoint) MultiplyByPowerOfTwo(exponent int, p *jacobianPoint) *jacobianPoint {
	v.Set(p)
	for range exponent {
		// The tangent has the slope rise / run, or 3x^2 / 2y.
		var square, run, rise, x, y fieldElement
		square.squareElement(&v.x)
		rise.addElements(&square, &square).addElements(&rise, &square)
		run.addElements(&v.y, &v.y)
		x.multiplyElements(&v.x, square.squareElement(&run))
		y.multiplyElements(&v.y, &run).multiplyElements(&y, &square)
		v.z.multiplyElements(&v.z, &run)
		v.x.squareElement(&rise).subtractElements(&v.x, &x).subtractElements(&v.x, &x)
		v.y.subtractElements(&x, &v.x).multiplyElements(&v.y, &rise).subtractElements(&v.y, &y)
	}
	return v
}
