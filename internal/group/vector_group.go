package group

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/group/simd"
)

// vectorGroup is a Group on package simd. It computes the same curve points as
// its library group, so every encoding is the same, and it shares that group's scalars.
type vectorGroup struct {
	library BasicOperations
	id      ID
	curve   *simd.Curve
	// inverseCofactor turns a multiplier of an element into one of the curve point that denotes it.
	inverseCofactor Scalar
	// A simd.Table multiplies by s * inverseCofactor when it is given s * tableFactor + tableOffset.
	tableFactor, tableOffset Scalar
	getBaseTable             func() vectorTable
}

// vectorGroups is indexed by ID, which keeps pointers out of points.
var vectorGroups [Secp256k1 + 1]vectorGroup

// selectImplementation returns the fastest implementation of a group that the CPU can run.
func selectImplementation(library BasicOperations, curve *simd.Curve, cofactor uint64) Group {
	if !simd.IsSupported() {
		return sequentialGroup{library}
	}
	newInteger := func(value uint64) Scalar { return library.NewScalar().SetUint64(value) }
	half, offset := library.NewScalar().Invert(newInteger(2)), newInteger(1)
	for range simd.TableBits {
		offset.Add(offset, offset)
	}
	g := &vectorGroups[library.GetID()]
	*g = vectorGroup{library: library, id: library.GetID(), curve: curve, inverseCofactor: library.NewScalar().Invert(newInteger(cofactor))}
	g.tableFactor = library.NewScalar().Multiply(g.inverseCofactor, half)
	g.tableOffset = offset.Subtract(offset, newInteger(1)).Multiply(offset, half)
	g.getBaseTable = sync.OnceValue(func() vectorTable {
		generator, _ := g.DecodePoint(library.NewPoint().MultiplyBase(newInteger(1)).Append(nil)) // The generator decodes.
		return g.newTable(generator)
	})
	return g
}

func (g *vectorGroup) GetID() ID                          { return g.id }
func (g *vectorGroup) GetPointSize() int                  { return g.library.GetPointSize() }
func (g *vectorGroup) NewScalar() Scalar                  { return g.library.NewScalar() }
func (g *vectorGroup) ReduceScalar(wide *[64]byte) Scalar { return g.library.ReduceScalar(wide) }
func (g *vectorGroup) NewPoint() Point                    { return &vectorPoint{g.curve.GetIdentity(), g.id} }

func (g *vectorGroup) DecodeScalar(encoded []byte) (Scalar, error) {
	return g.library.DecodeScalar(encoded)
}

func (g *vectorGroup) NewProgression(start, step Point) Progression {
	return g.library.NewProgression(start, step)
}

func (g *vectorGroup) getValue(p Point) *simd.Point {
	point := p.(*vectorPoint)
	if point.id != g.id {
		panic("group: the operands are points of different groups")
	}
	return &point.value
}

func (g *vectorGroup) getValues(points []Point) []*simd.Point {
	values := make([]*simd.Point, len(points))
	for i, p := range points {
		values[i] = g.getValue(p)
	}
	return values
}

func (g *vectorGroup) getRowValues(rows [][]Point) [][]*simd.Point {
	values := make([][]*simd.Point, len(rows))
	for i, row := range rows {
		values[i] = g.getValues(row)
	}
	return values
}

// allocatePoints returns count points, and their values for the caller to fill.
func (g *vectorGroup) allocatePoints(count int) ([]Point, []*simd.Point) {
	storage, points := make([]vectorPoint, count), make([]Point, count)
	for i := range storage {
		storage[i].id = g.id
		points[i] = &storage[i]
	}
	return points, g.getValues(points)
}

// convertScalars returns the integer s * factor + offset for each scalar s. factor and offset may be nil.
func (g *vectorGroup) convertScalars(factor, offset Scalar, scalars ...Scalar) []simd.Scalar {
	integers, result := make([]simd.Scalar, len(scalars)), g.NewScalar()
	for i, s := range scalars {
		result.Set(s)
		if factor != nil {
			result.Multiply(result, factor)
		}
		if offset != nil {
			result.Add(result, offset)
		}
		result.AppendLittleEndian(integers[i][:0])
	}
	return integers
}

func (g *vectorGroup) DecodePoint(encoded []byte) (Point, error) {
	point := &vectorPoint{id: g.id}
	if len(encoded) != g.GetPointSize() || g.curve.DecodePoints([]*simd.Point{&point.value}, encoded) != 1 {
		return nil, g.explainRefusal(encoded)
	}
	return point, nil
}

func (g *vectorGroup) DecodePoints(encoded []byte) ([]Point, error) {
	return g.DecodeHintedPoints(encoded, nil)
}

func (g *vectorGroup) DecodeHintedPoints(encoded, hints []byte) ([]Point, error) {
	size := g.GetPointSize()
	points, values := g.allocatePoints(len(encoded) / size)
	if g.curve.DecodeHintedPoints(values, encoded, hints) {
		return points, nil
	}
	validCount := g.curve.DecodePoints(values, encoded)
	if rest := encoded[validCount*size:]; len(rest) > 0 {
		return points[:validCount], g.explainRefusal(rest[:min(size, len(rest))])
	}
	return points, nil
}

// explainRefusal returns the library's error for an encoding that package simd refused. It is never nil.
func (g *vectorGroup) explainRefusal(encoded []byte) error {
	_, err := g.library.DecodePoint(encoded)
	return cmp.Or(err, errPointEncoding)
}

func (g *vectorGroup) DecodePublicPoint(encoded []byte) (Point, error) {
	point, err := g.library.DecodePublicPoint(encoded)
	if err != nil {
		return nil, err
	}
	return g.DecodePoint(point.Append(nil))
}

func (g *vectorGroup) AppendPoints(dst []byte, points []Point) []byte {
	return g.curve.AppendPoints(dst, g.getValues(points)...)
}

func (g *vectorGroup) AppendHintedPoints(dst []byte, points []Point) (extended, hints []byte) {
	return g.curve.AppendHintedPoints(dst, g.getValues(points))
}

func (g *vectorGroup) AppendPublicPoints(dst []byte, points []Point) []byte {
	return g.curve.AppendCofactorMultiples(dst, g.getValues(points)...)
}

func (g *vectorGroup) MultiplyMany(scalars []Scalar, points []Point) Point {
	requireEqualLengths(len(scalars), len(points))
	sum := &vectorPoint{id: g.id}
	g.curve.SumProducts(&sum.value, g.convertScalars(nil, nil, scalars...), g.getValues(points))
	return sum
}

func (g *vectorGroup) SumSecretProducts(scalars []Scalar, points []Point) Point {
	requireEqualLengths(len(scalars), len(points))
	sum := g.NewPoint()
	g.curve.SumSecretProducts(g.getValue(sum), g.convertScalars(g.inverseCofactor, nil, scalars...), g.getValues(points))
	return sum
}

func (g *vectorGroup) MultiplyBaseEach(scalars []Scalar) []Point {
	products, values := g.allocatePoints(len(scalars))
	g.getBaseTable().multiples.MultiplyEach(values, g.convertScalars(g.tableFactor, g.tableOffset, scalars...))
	return products
}

// MultiplyEach removes torsion components for the reason given at edwardsPoint.Multiply.
func (g *vectorGroup) MultiplyEach(scalars []Scalar, points []Point) []Point {
	requireEqualLengths(len(scalars), len(points))
	products, values := g.allocatePoints(len(scalars))
	g.curve.MultiplyEach(values, g.convertScalars(g.inverseCofactor, nil, scalars...), g.getValues(points))
	return products
}

// MultiplyOuter builds no tables: one costs as much as 25 products.
func (g *vectorGroup) MultiplyOuter(scalars []Scalar, points []Point) [][]Point {
	products, values := g.allocatePoints(len(points) * len(scalars))
	g.curve.MultiplyOuter(values, g.convertScalars(g.inverseCofactor, nil, scalars...), g.getValues(points))
	rows := make([][]Point, len(points))
	for i := range rows {
		rows[i] = slices.Clip(products[i*len(scalars) : (i+1)*len(scalars)])
	}
	return rows
}

func (g *vectorGroup) CombineRows(weights []uint64, rows [][]Point) []Point {
	requireEqualLengths(len(weights), len(rows))
	sums, values := g.allocatePoints(len(rows[0]))
	g.curve.CombineRows(values, g.getRowValues(rows), buildAdditionChain(weights).listSteps)
	return sums
}

func (g *vectorGroup) EvaluateEach(polynomials [][]Point, indices []int) []Point {
	requireEqualLengths(len(polynomials), len(indices))
	results, values := g.allocatePoints(len(indices))
	g.curve.EvaluateEach(values, g.getRowValues(polynomials), indices)
	return results
}

// requireEqualLengths keeps the padding of a vector from standing in for a missing operand.
func requireEqualLengths(first, second int) {
	if first != second {
		panic(fmt.Sprintf("group: parallel slices have the lengths %d and %d", first, second))
	}
}
