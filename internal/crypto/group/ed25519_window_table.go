//go:build (amd64 || arm64) && !force32bit

package group

import (
	"crypto/subtle"
	"unsafe"

	"filippo.io/edwards25519/field"
)

const (
	// edwardsDigitBits balances the scan of a window against the additions that combine the windows.
	edwardsDigitBits  = 5
	edwardsWindowSize = 1 << (edwardsDigitBits - 1)
)

// nielsPoint is an affine point as y + x, y - x and 2dxy, padded to two blocks.
type nielsPoint struct {
	sum, difference, product field.Element
	_                        uint64
}

// This declaration compiles only if the two types have the same size.
var _ [unsafe.Sizeof(nielsPoint{})]byte = [unsafe.Sizeof([2]limbBlock{})]byte{}

func (n *nielsPoint) getBlocks() *[2]limbBlock { return (*[2]limbBlock)(unsafe.Pointer(n)) }

// edwardsWindowTable holds the windows of listWindowMultiples without the identity, for each block of a nielsPoint.
type edwardsWindowTable [2][]scanTable

// listNielsPoints returns listWindowMultiples of p without its torsion component, through which the encoding of a
// product would reveal the low bits of the multiplier.
func listNielsPoints(p Point, maxBits, digitBits int) []nielsPoint {
	g := edwardsGroup{}
	multiples := listWindowMultiples(g, g.NewPoint().Multiply(g.NewScalar().SetUint64(1), p), maxBits, digitBits)
	points := make([]nielsPoint, len(multiples))
	for index, affine := range convertToAffine(multiples) {
		n := &points[index]
		n.sum.Add(&affine.y, &affine.x)
		n.difference.Subtract(&affine.y, &affine.x)
		n.product.Multiply(&affine.x, &affine.y).Multiply(&n.product, edwardsD).Add(&n.product, &n.product)
	}
	return points
}

func newEdwardsWindowTable(p Point, maxBits int) windowTable {
	var blocks [2][]limbBlock
	for index, n := range listNielsPoints(p, maxBits, edwardsDigitBits) {
		if index%(edwardsWindowSize+1) != 0 {
			blocks[0], blocks[1] = append(blocks[0], n.getBlocks()[0]), append(blocks[1], n.getBlocks()[1])
		}
	}
	return &edwardsWindowTable{newScanTables(blocks[0], edwardsWindowSize), newScanTables(blocks[1], edwardsWindowSize)}
}

func (t *edwardsWindowTable) addMultiple(sum Point, value *multiplier, bitCount int) {
	p := getReducedCoordinates(sum)
	var selected nielsPoint
	var zero, one field.Element
	one.One()
	for window := range countWindows(bitCount, edwardsDigitBits) {
		magnitude, isNegative := value.getBoothDigit(window, edwardsDigitBits)
		for part, windows := range t {
			windows[window].selectBlock(&selected.getBlocks()[part], int(magnitude)-1)
		}
		isZero := subtle.ConstantTimeEq(int32(magnitude), 0)
		selected.sum.Select(&one, &selected.sum, isZero)
		selected.difference.Select(&one, &selected.difference, isZero)
		selected.product.Select(&zero, &selected.product, isZero)
		// Negating x swaps y + x with y - x, and negates 2dxy.
		var negated field.Element
		selected.sum.Swap(&selected.difference, int(isNegative))
		selected.product.Select(negated.Negate(&selected.product), &selected.product, int(isNegative))
		p.addNielsPoint(&selected)
	}
}

// getReducedCoordinates prepares p for addNielsPoint.
func getReducedCoordinates(p Point) *edwardsCoordinates {
	c := getEdwardsCoordinates(p)
	for _, coordinate := range [...]*field.Element{&c.x, &c.y, &c.z, &c.t} {
		reduceLimbs(coordinate, coordinate)
	}
	return c
}

// addNielsPoint is the complete mixed addition of Hisil, Wong, Carter and Dawson (ePrint 2008/522, section 3.1), with
// the paper's variable names.
func (p *edwardsCoordinates) addNielsPoint(n *nielsPoint) {
	var a, b, c, d, e, f, g, h field.Element
	a.Subtract(&p.y, &p.x).Multiply(&a, &n.difference)
	b.Add(&p.y, &p.x).Multiply(&b, &n.sum)
	c.Multiply(&p.t, &n.product)
	d.Add(&p.z, &p.z)
	e.Subtract(&b, &a)
	f.Subtract(&d, &c)
	g.Add(&d, &c)
	h.Add(&b, &a)
	p.x.Multiply(&e, &f)
	p.y.Multiply(&g, &h)
	p.z.Multiply(&f, &g)
	p.t.Multiply(&e, &h)
}

const (
	// publicDigitBits gives a PublicTable 180 KB.
	publicDigitBits  = 6
	publicWindowSize = 1<<(publicDigitBits-1) + 1
	// edwardsScalarBits is the length of the group's order.
	edwardsScalarBits = 253
)

// PublicTable multiplies one fixed Ed25519 point by public scalars, in variable time. It is safe for concurrent use.
type PublicTable struct{ multiples []nielsPoint }

// NewPublicTable prepares the Ed25519 point p, at the cost of about 100 products.
func NewPublicTable(p Point) *PublicTable {
	return &PublicTable{listNielsPoints(p, edwardsScalarBits, publicDigitBits)}
}

// AddMultiple adds s times the table's point to sum.
func (t *PublicTable) AddMultiple(sum Point, s Scalar) {
	var value multiplier
	copy(value[1:], getEdwardsScalar(s).Bytes())
	// The table is rarely in the cache, and the loads of a separate loop overlap.
	var selected [edwardsScalarBits/publicDigitBits + 1]nielsPoint
	for window := range selected {
		magnitude, _ := value.getBoothDigit(window, publicDigitBits)
		selected[window] = t.multiples[window*publicWindowSize+int(magnitude)]
	}
	p := getReducedCoordinates(sum)
	for window := range selected {
		n := &selected[window]
		if _, isNegative := value.getBoothDigit(window, publicDigitBits); isNegative == 1 {
			n.sum, n.difference = n.difference, n.sum
			n.product.Negate(&n.product)
		}
		p.addNielsPoint(n)
	}
}
