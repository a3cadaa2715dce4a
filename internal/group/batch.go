package group

import (
	"math/bits"
	"slices"
)

// BatchOperations apply one operation to many points. Each returns what a loop
// over the single operation returns, and is several times faster on a CPU with
// AVX2. Parallel slices must have equal lengths.
type BatchOperations interface {
	// DecodePoints applies DecodePoint to concatenated wire encodings. With an
	// error it returns the points before the first invalid one.
	DecodePoints(encoded []byte) ([]Point, error)
	// AppendPoints appends the wire encoding of each point.
	AppendPoints(dst []byte, points []Point) []byte
	// AppendHintedPoints is AppendPoints that also returns hints: either none, or
	// the HintSize bytes of the coordinate that each encoding omits.
	AppendHintedPoints(dst []byte, points []Point) (extended, hints []byte)
	// DecodeHintedPoints returns what DecodePoints returns, whatever hints holds.
	// Correct hints make it several times faster.
	DecodeHintedPoints(encoded, hints []byte) ([]Point, error)
	// AppendPublicPoints appends the RFC 9591 encoding of each point.
	AppendPublicPoints(dst []byte, points []Point) []byte
	// MultiplyBaseEach returns scalars[i] times the generator.
	MultiplyBaseEach(scalars []Scalar) []Point
	// MultiplyEach returns scalars[i] times points[i].
	MultiplyEach(scalars []Scalar, points []Point) []Point
	// MultiplyOuter returns scalars[j] times points[i] at [i][j]. It suits ten or more scalars.
	MultiplyOuter(scalars []Scalar, points []Point) [][]Point
	// NewShortTable prepares p, which must not be the identity, for multipliers below 2^maxBits.
	NewShortTable(p Point, maxBits int) ShortTable
	// CombineRows returns, for each column, the sum of weights[i] * rows[i][column].
	// There must be at least one row. The running time depends on weights.
	CombineRows(weights []uint64, rows [][]Point) []Point
	// EvaluateEach returns the value of polynomials[i], constant term first, at
	// the non-negative indices[i]. The polynomials must have one positive
	// length. The running time depends on indices.
	EvaluateEach(polynomials [][]Point, indices []int) []Point
}

// sequentialGroup implements BatchOperations as loops.
type sequentialGroup struct{ BasicOperations }

func (g sequentialGroup) DecodePoints(encoded []byte) ([]Point, error) {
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

func (sequentialGroup) AppendPoints(dst []byte, points []Point) []byte {
	for _, point := range points {
		dst = point.Append(dst)
	}
	return dst
}

// AppendHintedPoints returns no hints, because curve25519-voi hides its coordinates.
func (g sequentialGroup) AppendHintedPoints(dst []byte, points []Point) (extended, hints []byte) {
	return g.AppendPoints(dst, points), nil
}

func (g sequentialGroup) DecodeHintedPoints(encoded, _ []byte) ([]Point, error) {
	return g.DecodePoints(encoded)
}

func (sequentialGroup) AppendPublicPoints(dst []byte, points []Point) []byte {
	for _, point := range points {
		dst = point.AppendPublic(dst)
	}
	return dst
}

func (g sequentialGroup) MultiplyBaseEach(scalars []Scalar) []Point {
	products := make([]Point, len(scalars))
	for i, s := range scalars {
		products[i] = g.NewPoint().MultiplyBase(s)
	}
	return products
}

func (g sequentialGroup) MultiplyEach(scalars []Scalar, points []Point) []Point {
	products := make([]Point, len(scalars))
	for i, s := range scalars {
		products[i] = g.NewPoint().Multiply(s, points[i])
	}
	return products
}

func multiplySequentially(table Table, scalars []Scalar) []Point {
	products := make([]Point, len(scalars))
	for i, s := range scalars {
		products[i] = table.Multiply(s)
	}
	return products
}

func (g sequentialGroup) MultiplyOuter(scalars []Scalar, points []Point) [][]Point {
	rows := make([][]Point, len(points))
	for i, p := range points {
		rows[i] = g.NewTable(p).MultiplyEach(scalars)
	}
	return rows
}

func (g sequentialGroup) CombineRows(weights []uint64, rows [][]Point) []Point {
	chain := buildAdditionChain(weights)
	registers := make([]Point, len(rows)+1)
	for i := range rows {
		registers[i] = g.NewPoint()
	}
	sums := make([]Point, len(rows[0]))
	for column := range sums {
		for i, row := range rows {
			registers[i].Set(row[column])
		}
		sums[column] = g.NewPoint()
		registers[len(rows)] = sums[column]
		for target, source := range chain.listSteps {
			registers[target].Add(registers[target], registers[source])
		}
	}
	return sums
}

// EvaluateEach uses Horner's rule. Indices are small, so double-and-add needs
// about six point additions per coefficient.
func (g sequentialGroup) EvaluateEach(polynomials [][]Point, indices []int) []Point {
	values, addend := make([]Point, len(indices)), g.NewPoint()
	for i, index := range indices {
		coefficients := polynomials[i]
		if index == 0 {
			coefficients = coefficients[:1]
		}
		value := g.NewPoint().Set(coefficients[len(coefficients)-1])
		for _, coefficient := range slices.Backward(coefficients[:len(coefficients)-1]) {
			addend.Set(value)
			for bit := bits.Len(uint(index)) - 2; bit >= 0; bit-- {
				value.Add(value, value)
				if index>>bit&1 == 1 {
					value.Add(value, addend)
				}
			}
			value.Add(value, coefficient)
		}
		values[i] = value
	}
	return values
}
