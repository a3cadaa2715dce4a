package group

// jacobianPoint is the public secp256k1 point (x/z^2, y/z^3), or the identity if z is zero. It serves sequences of
// dependent operations, which fill no affine batch. Its methods are those of Point, in variable time.
type jacobianPoint struct{ x, y, z publicElement }

func (p *affinePoint) convertToJacobian() jacobianPoint {
	if p.isIdentity() {
		return jacobianPoint{}
	}
	return jacobianPoint{p.x, p.y, publicElement{1}}
}

func newJacobianPoint() *jacobianPoint { return new(jacobianPoint) }

// loadJacobianPoints takes public points. The library's coordinates (x, y, z) denote (x/z, y/z).
func loadJacobianPoints(points []Point) []*jacobianPoint {
	values, loaded := make([]jacobianPoint, len(points)), make([]*jacobianPoint, len(points))
	for i, point := range points {
		p, c := &values[i], getSecpCoordinates(getSecpPoint(point))
		p.x.loadElement(&c.x)
		p.y.loadElement(&c.y)
		p.z = publicElement{1}
		if !areLimbsEqual(&c.z, &secpOne) {
			p.x.multiplyElements(&p.x, p.z.loadElement(&c.z))
			p.y.multiplyElements(&p.y, &p.z).multiplyElements(&p.y, &p.z)
		}
		loaded[i] = p
	}
	return loaded
}

// convertToPoint needs no Montgomery factor, because any common factor leaves projective coordinates the same point.
func (v *jacobianPoint) convertToPoint() Point {
	point := new(secpPoint)
	c := getSecpCoordinates(point.value.Identity())
	if v.z == (publicElement{1}) { // Encoding such a point takes no inversion.
		v.x.storeElement(&c.x)
		v.y.storeElement(&c.y)
		c.z = secpOne
	} else if !v.z.isZero() {
		var x, z publicElement
		c.x, c.y, c.z = *x.multiplyElements(&v.x, &v.z), v.y, *z.squareElement(&v.z).multiplyElements(&z, &v.z)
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
	var square, run, rise publicElement
	x, y, z := p.x, p.y, p.z
	if !q.z.isEqual(&publicElement{1}) {
		x.multiplyElements(&x, square.squareElement(&q.z))
		y.multiplyElements(&y, &square).multiplyElements(&y, &q.z)
		z.multiplyElements(&z, &q.z)
	}
	run.multiplyElements(&q.x, square.squareElement(&p.z)).subtractElements(&run, &x)
	rise.multiplyElements(&q.y, &square).multiplyElements(&rise, &p.z).subtractElements(&rise, &y)
	if run.isZero() && rise.isZero() {
		return v.MultiplyByPowerOfTwo(1, p)
	}
	var cube publicElement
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
		var square, run, rise, x, y publicElement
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
