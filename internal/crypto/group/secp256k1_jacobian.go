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
	switch {
	case q.z.isZero():
		return v.Set(p)
	case p.z.isZero():
		return v.Set(q)
	case q.z.isOne():
		return v.addOverCommonZ(p, &p.z, &q.x, &q.y)
	}
	var square fieldElement
	var scaled jacobianPoint
	scaled.x.multiplyElements(&p.x, square.squareElement(&q.z))
	scaled.y.multiplyElements(&p.y, &square).multiplyElements(&scaled.y, &q.z)
	scaled.z.multiplyElements(&p.z, &q.z)
	return v.addOverCommonZ(&scaled, &p.z, &q.x, &q.y)
}

// addAffinePoint is Add to the receiver.
func (v *jacobianPoint) addAffinePoint(q *affinePoint) {
	if v.z.isZero() {
		*v = q.convertToJacobian()
	} else if !q.isIdentity() {
		v.addOverCommonZ(v, &v.z, &q.x, &q.y)
	}
}

// addOverCommonZ adds p and the point (x * scale^2, y * scale^3, p.z). Neither is the identity.
func (v *jacobianPoint) addOverCommonZ(p *jacobianPoint, scale, x, y *fieldElement) *jacobianPoint {
	// The second point is (p.x + run, p.y + rise, p.z).
	var square, cube, run, rise, scaledX, scaledY fieldElement
	square.squareElement(scale)
	rise.multiplyElements(y, scale)
	run.multiplyElements(x, &square).subtractElements(&run, &p.x)
	rise.multiplyElements(&rise, &square).subtractElements(&rise, &p.y)
	if run.isZero() && rise.isZero() {
		return v.MultiplyByPowerOfTwo(1, p)
	}
	square.squareElement(&run)
	v.z.multiplyElements(&p.z, &run) // It is zero for opposite points.
	cube.multiplyElements(&square, &run)
	scaledX.multiplyElements(&p.x, &square)
	scaledY.multiplyElements(&p.y, &cube)
	v.x.squareElement(&rise).subtractElements(&v.x, &cube)
	v.x.subtractElements(&v.x, &scaledX).subtractElements(&v.x, &scaledX)
	v.y.subtractElements(&scaledX, &v.x).multiplyElements(&v.y, &rise).subtractElements(&v.y, &scaledY)
	return v
}

func (v *jacobianPoint) Subtract(p, q *jacobianPoint) *jacobianPoint {
	negated := *q
	negated.y.negateElement(&q.y)
	return v.Add(p, &negated)
}

// MultiplyByPowerOfTwo takes 7 field multiplications per doubling. The identity keeps its z of zero.
func (v *jacobianPoint) MultiplyByPowerOfTwo(exponent int, p *jacobianPoint) *jacobianPoint {
	if exponent == 0 {
		return v.Set(p)
	}
	// The tangent has the slope rise / y, with rise = 3x^2 / 2.
	var square, rise, scaledX, scaledY fieldElement
	for range exponent {
		square.squareElement(&p.x)
		scaledY.squareElement(&p.y)
		v.z.multiplyElements(&p.z, &p.y)
		rise.halveElement(&square).addElements(&rise, &square)
		scaledX.multiplyElements(&p.x, &scaledY)
		v.x.squareElement(&rise)
		scaledY.squareElement(&scaledY)
		v.x.subtractElements(&v.x, &scaledX).subtractElements(&v.x, &scaledX)
		v.y.subtractElements(&scaledX, &v.x).multiplyElements(&v.y, &rise).subtractElements(&v.y, &scaledY)
		p = v
	}
	return v
}
