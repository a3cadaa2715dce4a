package group

import "slices"

// NewScalars returns count zeros, in two allocations.
func NewScalars(g Group, count int) []Scalar {
	values, scalars, id := make([]scalar, count), make([]Scalar, count), g.GetID()
	for i := range scalars {
		values[i].id, scalars[i] = id, &values[i]
	}
	return scalars
}

// newPoints returns count identities, in two allocations.
func newPoints(g Group, count int) []Point {
	if g.GetID() == Secp256k1 {
		return listPointers(slices.Repeat([]secpPoint{secpIdentity}, count))
	}
	return listPointers(slices.Repeat([]edwardsPoint{edwardsIdentity}, count))
}

func listPointers[T any, P hintedPoint[T]](values []T) []Point {
	points := make([]Point, len(values))
	for i := range points {
		points[i] = P(&values[i])
	}
	return points
}

// DecodeScalars applies DecodeScalar to concatenated encodings, in two allocations. With an error it returns the
// scalars before the first invalid one.
func DecodeScalars(g Group, encoded []byte) ([]Scalar, error) {
	scalars := NewScalars(g, (len(encoded)+ScalarSize-1)/ScalarSize)
	for i, s := range scalars {
		if err := setCanonical(s, encoded[i*ScalarSize:min(len(encoded), (i+1)*ScalarSize)]); err != nil {
			return scalars[:i], err
		}
	}
	return scalars, nil
}

// DecodePoints applies DecodePoint to concatenated wire encodings. With an
// error it returns the points before the first invalid one.
func DecodePoints(g Group, encoded []byte) ([]Point, error) {
	points := make([]Point, 0, len(encoded)/g.GetPointSize())
	for element := range slices.Chunk(encoded, g.GetPointSize()) {
		point, err := g.DecodePoint(element)
		if err != nil {
			return points, err
		}
		points = append(points, point)
	}
	return points, nil
}

// AppendPoints appends the wire encoding of each point.
func AppendPoints(dst []byte, points []Point) []byte {
	dst, _ = AppendHintedPoints(dst, points)
	return dst
}

func appendEachPoint(dst []byte, points []Point) []byte {
	for _, point := range points {
		dst = point.Append(dst)
	}
	return dst
}

// hasEdwardsPoints takes points of one group.
func hasEdwardsPoints(points []Point) (isEdwards bool) {
	if len(points) > 0 {
		_, isEdwards = points[0].(*edwardsPoint)
	}
	return isEdwards
}

// AppendPublicPoints appends the RFC 9591 encoding of each point.
func AppendPublicPoints(dst []byte, points []Point) []byte {
	if hasEdwardsPoints(points) {
		points = slices.Clone(points)
		for i, point := range points {
			points[i] = new(edwardsPoint).MultiplyByPowerOfTwo(cofactorBits, point)
		}
	}
	return AppendPoints(dst, points)
}

// MultiplyBaseEach returns each scalar times the generator, in constant time.
func MultiplyBaseEach(g Group, scalars []Scalar) []Point {
	if g.GetID() == Secp256k1 {
		return multiplySecpBaseEach(scalars)
	}
	products := newPoints(g, len(scalars))
	for i, s := range scalars {
		products[i].MultiplyBase(s)
	}
	return products
}

// MultiplyBaseEachPublic is MultiplyBaseEach in variable time. It is faster for 20 or more scalars.
func MultiplyBaseEachPublic(g Group, scalars []Scalar) []Point {
	if g.GetID() == Secp256k1 {
		return multiplySecpBasePublic(scalars)
	}
	return MultiplyBaseEach(g, scalars)
}

// PrepareBaseTables builds the tables that the first calls of MultiplyBase and MultiplyBaseEachPublic would build.
func PrepareBaseTables() {
	getSecpBaseTable()
	getPublicBaseTable()
}

// MultiplyEach returns each scalar times the point of table.
func MultiplyEach(table Table, scalars []Scalar) []Point {
	products := make([]Point, len(scalars))
	for i, s := range scalars {
		products[i] = table.Multiply(s)
	}
	return products
}
