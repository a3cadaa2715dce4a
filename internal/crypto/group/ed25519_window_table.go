package group

import (
	"crypto/subtle"
	"encoding/binary"

	fp "github.com/cloudflare/circl/math/fp25519"
)

const (
	// edwardsDigitBits balances the scan of a window against the additions that combine the windows.
	edwardsDigitBits  = 5
	edwardsWindowSize = 1 << (edwardsDigitBits - 1)
)

// edwardsWindowTable holds the affine coordinates of listAffineMultiples, without each window's identity.
type edwardsWindowTable []scanTable

// listAffineMultiples returns listWindowMultiples of p without its torsion component, through which the encoding of a
// product would reveal the low bits of the multiplier.
func listAffineMultiples(p Point, maxBits, digitBits int) []affineCoordinates {
	g := edwardsGroup{}
	cleared := g.NewPoint().Multiply(g.NewScalar().SetUint64(1), p)
	return convertToAffine(listWindowMultiples(g, cleared, maxBits, digitBits))
}

func newEdwardsWindowTable(p Point, maxBits int) edwardsWindowTable {
	var blocks []limbBlock
	for index, affine := range listAffineMultiples(p, maxBits, edwardsDigitBits) {
		if index%(edwardsWindowSize+1) == 0 {
			continue
		}
		var block limbBlock
		for limb := range len(block) / 2 {
			block[limb] = binary.LittleEndian.Uint64(affine.x[8*limb:])
			block[len(block)/2+limb] = binary.LittleEndian.Uint64(affine.y[8*limb:])
		}
		blocks = append(blocks, block)
	}
	return newScanTables(blocks, edwardsWindowSize)
}

func (t edwardsWindowTable) addMultiple(sum Point, value *multiplier, bitCount int) {
	p := getEdwardsPoint(sum)
	var block limbBlock
	var selected edwardsPoint
	var niels nielsPoint
	for window := range countWindows(bitCount, edwardsDigitBits) {
		magnitude, isNegative := value.getBoothDigit(window, edwardsDigitBits)
		t[window].selectBlock(&block, int(magnitude)-1)
		isZero := uint64(subtle.ConstantTimeEq(int32(magnitude), 0))
		for limb := range len(block) / 2 { // A zero digit selects the identity, (0, 1).
			binary.LittleEndian.PutUint64(selected.x[8*limb:], block[limb]&(isZero-1))
			binary.LittleEndian.PutUint64(selected.y[8*limb:], block[len(block)/2+limb]&(isZero-1)|isZero>>limb)
		}
		fp.Neg(&selected.t, &selected.x)
		fp.Cmov(&selected.x, &selected.t, uint(isNegative))
		fp.Mul(&selected.t, &selected.x, &selected.y)
		p.addNielsPoint(p, niels.setPoint(&selected), nil, false, true)
	}
}

const (
	// publicDigitBits gives a PublicTable 136 KB.
	publicDigitBits  = 6
	publicWindowSize = 1<<(publicDigitBits-1) + 1
	// edwardsScalarBits is the length of the group's order.
	edwardsScalarBits = 253
)

// PublicTable multiplies one fixed Ed25519 point by public scalars, in variable time. It is safe for concurrent use.
type PublicTable struct{ multiples []nielsPoint }

// NewPublicTable prepares the Ed25519 point p, at the cost of about 100 products.
func NewPublicTable(p Point) *PublicTable {
	affine := listAffineMultiples(p, edwardsScalarBits, publicDigitBits)
	table := &PublicTable{make([]nielsPoint, len(affine))}
	for index := range affine {
		table.multiples[index].setPoint(new(edwardsPoint).setAffine(&affine[index]))
	}
	return table
}

// AddMultiple adds s times the table's point to sum.
func (t *PublicTable) AddMultiple(sum Point, s Scalar) {
	var value multiplier
	getInteger(Ed25519, s).appendLittleEndian(value[:1])
	// The table is rarely in the cache, and the loads of a separate loop overlap.
	var selected [edwardsScalarBits/publicDigitBits + 1]nielsPoint
	for window := range selected {
		magnitude, _ := value.getBoothDigit(window, publicDigitBits)
		selected[window] = t.multiples[window*publicWindowSize+int(magnitude)]
	}
	p := getEdwardsPoint(sum)
	for window := range selected {
		if magnitude, isNegative := value.getBoothDigit(window, publicDigitBits); magnitude != 0 {
			p.addNielsPoint(p, &selected[window], nil, isNegative == 1, true)
		}
	}
}
