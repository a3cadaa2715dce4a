//go:build (amd64 || arm64) && !force32bit

package group

import (
	"unsafe"

	"filippo.io/edwards25519/field"
)

const (
	// edwardsDigitBits balances the scan of a window against the additions that combine the windows.
	edwardsDigitBits  = 5
	edwardsWindowSize = 1<<(edwardsDigitBits-1) + 1
)

// nielsPoint is an affine point as y + x, y - x and 2dxy, padded to four blocks.
type nielsPoint struct {
	sum, difference, product field.Element
	_                        uint64
}

// This declaration compiles only if the two types have the same size.
var _ [unsafe.Sizeof(nielsPoint{})]byte = [unsafe.Sizeof([4]limbBlock{})]byte{}

func (n *nielsPoint) getBlocks() *[4]limbBlock { return (*[4]limbBlock)(unsafe.Pointer(n)) }

// edwardsWindowTable holds the nielsPoints of listWindowMultiples, in one slice for each of their blocks.
type edwardsWindowTable [4][]limbBlock

func newEdwardsWindowTable(p Point, maxBits int) windowTable {
	g, table := edwardsGroup{}, new(edwardsWindowTable)
	// Multiply removes a torsion component, through which the encoding of a
	// product would reveal the low bits of the multiplier.
	base := g.NewPoint().Multiply(g.NewScalar().SetUint64(1), p)
	for _, affine := range convertToAffine(listWindowMultiples(g, base, maxBits, edwardsDigitBits)) {
		var n nielsPoint
		n.sum.Add(&affine.y, &affine.x)
		n.difference.Subtract(&affine.y, &affine.x)
		n.product.Multiply(&affine.x, &affine.y).Multiply(&n.product, edwardsD).Add(&n.product, &n.product)
		for part, block := range n.getBlocks() {
			table[part] = append(table[part], block)
		}
	}
	return table
}

// addMultiple uses the complete mixed addition of Hisil, Wong, Carter and Dawson (ePrint 2008/522, section 3.1),
// with the paper's variable names.
func (t *edwardsWindowTable) addMultiple(sum Point, value *multiplier, bitCount int) {
	p := getEdwardsCoordinates(sum)
	for _, coordinate := range [...]*field.Element{&p.x, &p.y, &p.z, &p.t} {
		reduceLimbs(coordinate, coordinate)
	}
	var selected nielsPoint
	var a, b, c, d, e, f, g, h field.Element
	for window := range countWindows(bitCount, edwardsDigitBits) {
		magnitude, isNegative := value.getBoothDigit(window, edwardsDigitBits)
		for part, blocks := range t {
			selectBlock(&selected.getBlocks()[part], blocks[window*edwardsWindowSize:][:edwardsWindowSize], int(magnitude))
		}
		// Negating x swaps y + x with y - x, and negates c, which swaps f with g.
		selected.sum.Swap(&selected.difference, int(isNegative))
		a.Subtract(&p.y, &p.x).Multiply(&a, &selected.difference)
		b.Add(&p.y, &p.x).Multiply(&b, &selected.sum)
		c.Multiply(&p.t, &selected.product)
		d.Add(&p.z, &p.z)
		e.Subtract(&b, &a)
		f.Subtract(&d, &c).Swap(g.Add(&d, &c), int(isNegative))
		h.Add(&b, &a)
		p.x.Multiply(&e, &f)
		p.y.Multiply(&g, &h)
		p.z.Multiply(&f, &g)
		p.t.Multiply(&e, &h)
	}
}
