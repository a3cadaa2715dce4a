package group

import (
	"encoding/binary"
	"slices"
	"sync"
)

// Products of secret scalars and the secp256k1 generator, in constant time.
//
// A scalar is a sum of odd signed digits, one per window, so each window selects a point that is not the identity.
// Adjacent windows are then summed pairwise in affine coordinates, with one inversion for all scalars of a batch: that
// takes 6 field multiplications per addition instead of 11. The affine formula fails for equal or opposite points, and
// these cannot occur. Divided by the weight of their lowest window, the sum and the difference of two adjacent groups
// of windows are odd integers below 2^255, and so not multiples of the group's order. The last addition, which covers
// more bits, always uses the complete formula. See journal/light-operators.md.
const (
	// baseDigitBits balances the scan of a window against the additions that combine the windows.
	baseDigitBits   = 6
	baseWindowSize  = 1 << (baseDigitBits - 1)
	baseWindowCount = (8*ScalarSize + baseDigitBits - 1) / baseDigitBits
	// An inversion costs as much as minAffineAdditionCount affine additions save.
	minAffineAdditionCount = 22
	// maxBaseBatchSize keeps a batch in the second-level cache.
	maxBaseBatchSize = 32
)

// secpBaseTable holds the affine coordinates of (2j + 1) * 2^(w*baseDigitBits) * G at index j of window w.
type secpBaseTable struct {
	affineWindows
	// The digits of k are 2d - (2^baseDigitBits - 1) for the digits d of (k + offset) * half.
	offset, half Scalar
}

var getSecpBaseTable = sync.OnceValue(func() *secpBaseTable {
	g, table, base := secpGroup{}, new(secpBaseTable), new(secpGenerator)
	var multiples []Point
	table.offset = g.NewScalar().SetUint64(1)
	for range baseWindowCount {
		double := g.NewPoint().Add(base, base)
		multiples = append(multiples, g.NewPoint().Set(base))
		for range baseWindowSize - 1 {
			multiples = append(multiples, g.NewPoint().Add(multiples[len(multiples)-1], double))
		}
		base.MultiplyByPowerOfTwo(baseDigitBits, base)
		table.offset.Multiply(table.offset, g.NewScalar().SetUint64(1<<baseDigitBits))
	}
	table.affineWindows = newAffineWindows(multiples, baseWindowSize)
	table.offset.Subtract(table.offset, g.NewScalar().SetUint64(1))
	table.half = g.NewScalar().Invert(g.NewScalar().SetUint64(2))
	return table
})

// baseDigits holds the digits of a recoded scalar, in little-endian order.
type baseDigits [ScalarSize + 4]byte

func (t *secpBaseTable) recodeScalar(digits *baseDigits, s Scalar) {
	var recoded uint256
	field := &scalarFields[Secp256k1]
	field.addIntegers(&recoded, getInteger(Secp256k1, s), getInteger(Secp256k1, t.offset))
	field.multiplyIntegers(&recoded, &recoded, getInteger(Secp256k1, t.half))
	recoded.appendLittleEndian(digits[:0])
}

// selectTerm stores the point of one window. The sum over all windows is the recoded scalar times the generator.
func (t *secpBaseTable) selectTerm(term *affinePoint, digits *baseDigits, window int) {
	offset := window * baseDigitBits
	digit := int(binary.LittleEndian.Uint32(digits[offset/8:]) >> (offset % 8) & (1<<baseDigitBits - 1))
	isNegative := 1 - digit>>(baseDigitBits-1)
	t.selectPoint(term, window, (digit^-isNegative)&(baseWindowSize-1), isNegative)
}

func (v *secpPoint) MultiplyBase(s Scalar) Point {
	var digits baseDigits
	var terms [baseWindowCount]affinePoint
	table := getSecpBaseTable()
	table.recodeScalar(&digits, s)
	for window := range terms {
		table.selectTerm(&terms[window], &digits, window)
	}
	v.setSum(terms[:])
	clear(terms[:])
	return v
}

// setSum stores the sum of terms, which may be the identity.
func (v *secpPoint) setSum(terms []affinePoint) {
	*v = secpPoint{terms[0].x, terms[0].y, fieldElement{1}}
	for index := 1; index < len(terms); index++ {
		v.addAffinePoint(v, &terms[index])
	}
}

// baseBatch is the memory of multiplySecpBaseEach.
type baseBatch struct {
	digits [maxBaseBatchSize]baseDigits
	// terms holds the same number of consecutive points for each scalar.
	terms [maxBaseBatchSize * baseWindowCount]affinePoint
	// numerators holds each slope's numerator times the denominators of all earlier slopes.
	numerators [maxBaseBatchSize * (baseWindowCount / 2)]fieldElement
}

var baseBatchPool = sync.Pool{New: func() any { return new(baseBatch) }}

// multiplySecpBaseEach implements MultiplyBaseEach. Its branches and memory accesses depend only on len(scalars).
func multiplySecpBaseEach(scalars []Scalar) []Point {
	table, batch := getSecpBaseTable(), baseBatchPool.Get().(*baseBatch)
	defer baseBatchPool.Put(batch)
	products, points := make([]Point, 0, len(scalars)), make([]secpPoint, len(scalars))
	for part := range slices.Chunk(scalars, maxBaseBatchSize) {
		for index, s := range part {
			table.recodeScalar(&batch.digits[index], s)
		}
		for window := range baseWindowCount { // One window of the table stays in the first-level cache.
			for index := range part {
				table.selectTerm(&batch.terms[index*baseWindowCount+window], &batch.digits[index], window)
			}
		}
		termCount := baseWindowCount
		for ; termCount > 2 && termCount/2*len(part) >= minAffineAdditionCount; termCount = (termCount + 1) / 2 {
			batch.addAdjacentTerms(len(part), termCount)
		}
		for index := range part {
			product := &points[len(products)]
			product.setSum(batch.terms[index*baseWindowCount:][:termCount])
			products = append(products, product)
		}
		clear(batch.terms[:len(part)*baseWindowCount]) // They reveal the scalars, which may be signing nonces.
		clear(batch.digits[:len(part)])
		clear(batch.numerators[:len(part)*(baseWindowCount/2)])
	}
	return products
}

// addAdjacentTerms replaces the first termCount terms of each scalar by the sums of their pairs, and any last one.
func (b *baseBatch) addAdjacentTerms(scalarCount, termCount int) {
	pairCount, product := termCount/2, fieldElement{1}
	var difference, slope, x fieldElement
	for scalar := scalarCount - 1; scalar >= 0; scalar-- {
		terms, numerators := b.terms[scalar*baseWindowCount:], b.numerators[scalar*pairCount:]
		for pair := pairCount - 1; pair >= 0; pair-- {
			low, high := &terms[2*pair], &terms[2*pair+1]
			difference.subtractElements(&high.y, &low.y)
			numerators[pair].multiplyElements(&difference, &product)
			high.y.subtractElements(&high.x, &low.x) // The denominator replaces high.y, which is not needed again.
			product.multiplyElements(&product, &high.y)
		}
	}
	inverse := product.invertElement(&product)
	for scalar := range scalarCount {
		terms, numerators := b.terms[scalar*baseWindowCount:], b.numerators[scalar*pairCount:]
		for pair := range pairCount {
			low, high := &terms[2*pair], &terms[2*pair+1]
			slope.multiplyElements(&numerators[pair], inverse)
			inverse.multiplyElements(inverse, &high.y)
			x.squareElement(&slope)
			x.subtractElements(&x, &low.x)
			x.subtractElements(&x, &high.x)
			difference.subtractElements(&low.x, &x)
			difference.multiplyElements(&difference, &slope)
			terms[pair].y.subtractElements(&difference, &low.y)
			terms[pair].x = x
		}
		if termCount%2 == 1 {
			terms[pairCount] = terms[termCount-1]
		}
	}
}
