package group

import (
	"encoding/binary"

	"github.com/fuller-keyforge/keyforge/internal/group/simd"
)

type vectorTable struct {
	group *vectorGroup
	// multiples is nil for the identity.
	multiples *simd.Table
}

func (g *vectorGroup) NewTable(p Point) Table { return g.newTable(p) }

func (g *vectorGroup) newTable(p Point) vectorTable {
	if p.IsIdentity() {
		return vectorTable{group: g}
	}
	return vectorTable{g, g.curve.NewTable(g.getValue(p))}
}

func (t vectorTable) Multiply(s Scalar) Point {
	g, product := t.group, t.group.NewPoint()
	if t.multiples != nil {
		t.multiples.MultiplyOne(g.getValue(product), &g.convertScalars(g.tableFactor, g.tableOffset, s)[0])
	}
	return product
}

func (t vectorTable) MultiplyEach(scalars []Scalar) []Point {
	if t.multiples == nil {
		return multiplySequentially(t, scalars)
	}
	g := t.group
	products, values := g.allocatePoints(len(scalars))
	t.multiples.MultiplyEach(values, g.convertScalars(g.tableFactor, g.tableOffset, scalars...))
	return products
}

// vectorShortTable uses the first windows of the table of half the point.
type vectorShortTable struct {
	table vectorTable
	// offsets[bitCount] cancels what those windows sum to for the value 0.
	offsets []simd.Point
}

func (g *vectorGroup) NewShortTable(p Point, maxBits int) ShortTable {
	t := vectorShortTable{g.newTable(g.NewPoint().Multiply(g.tableFactor, p)), make([]simd.Point, maxBits+1)}
	identity := g.curve.GetIdentity()
	for bitCount := range t.offsets {
		offset := &t.offsets[bitCount]
		t.table.multiples.SumWindows([]*simd.Point{offset}, &identity, []simd.Scalar{{}}, bitCount)
		g.curve.NegatePoint(offset, offset)
	}
	return t
}

func (t vectorShortTable) AddMultiples(sums []Point, values []uint64, bitCount int) {
	requireEqualLengths(len(sums), len(values))
	g, scalars := t.table.group, make([]simd.Scalar, len(values))
	for i, value := range values {
		binary.LittleEndian.PutUint64(scalars[i][:], value)
	}
	_, products := g.allocatePoints(len(values))
	t.table.multiples.SumWindows(products, &t.offsets[bitCount], scalars, bitCount)
	sumValues := g.getValues(sums)
	g.curve.AddEach(sumValues, sumValues, products)
}
