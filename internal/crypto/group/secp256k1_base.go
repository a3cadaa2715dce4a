package group

import (
	"encoding/binary"
	"slices"
	"sync"
)

// Products of secret scalars and the secp256k1 generator, in constant time and on the library's field.
//
// A scalar is a sum of odd signed digits, one per window, so each window selects a point that is not the identity.
// Adjacent windows are then summed pairwise in affine coordinates, with one inversion for all scalars of a batch: that
// takes 6 field multiplications per addition instead of 13. The affine formula fails for equal or opposite points, and
// these cannot occur. Divided by the weight of their lowest window, the sum and the difference of two adjacent groups
// of windows are odd integers below 2^255, and so not multiples of the group's order. The last addition, which covers
// more bits, always uses the library's complete formula. See journal/light-operators.md.
const (
	// baseDigitBits balances the scan of a window against the additions that combine the windows.
	baseDigitBits   = 6
	baseWindowSize  = 1 << (baseDigitBits - 1)
	baseWindowCount = (8*ScalarSize + baseDigitBits - 1) / baseDigitBits
	// An inversion costs as much as minAffineAdditionCount affine additions save.
	minAffineAdditionCount = 36
	// maxBaseBatchSize keeps a batch in the second-level cache.
	maxBaseBatchSize = 32
)

// secpBaseTable holds the affine coordinates of (2j + 1) * 2^(w*baseDigitBits) * G at index w*baseWindowSize + j.
type secpBaseTable struct {
	xs, ys []secpElement
	// The digits of k are 2d - (2^baseDigitBits - 1) for the digits d of (k + offset) * half.
	offset, half secpScalar
}

var getSecpBaseTable = sync.OnceValue(func() *secpBaseTable {
	g, table, base := secpGroup{}, new(secpBaseTable), new(secpPoint)
	base.value.Generator()
	var multiples []Point
	table.offset.SetUint64(1)
	for range baseWindowCount {
		double := g.NewPoint().Add(base, base)
		multiples = append(multiples, g.NewPoint().Set(base))
		for range baseWindowSize - 1 {
			multiples = append(multiples, g.NewPoint().Add(multiples[len(multiples)-1], double))
		}
		base.MultiplyByPowerOfTwo(baseDigitBits, base)
		table.offset.Multiply(&table.offset, g.NewScalar().SetUint64(1<<baseDigitBits))
	}
	for _, multiple := range normalizePoints(multiples, invertElement) {
		table.xs, table.ys = append(table.xs, multiple.x), append(table.ys, multiple.y)
	}
	table.offset.Subtract(&table.offset, g.NewScalar().SetUint64(1))
	table.half.Invert(g.NewScalar().SetUint64(2))
	return table
})

// selectTerms stores baseWindowCount points in terms, whose sum is s times the generator.
func (t *secpBaseTable) selectTerms(terms []normalizedPoint, s Scalar) {
	var recoded secpScalar
	recoded.value.Add(getSecpScalar(s), &t.offset.value).Multiply(&recoded.value, &t.half.value)
	var digits [ScalarSize + 4]byte
	recoded.AppendLittleEndian(digits[:0])
	for window := range baseWindowCount {
		offset, term := window*baseDigitBits, &terms[window]
		digit := int(binary.LittleEndian.Uint32(digits[offset/8:]) >> (offset % 8) & (1<<baseDigitBits - 1))
		isNegative := 1 - digit>>(baseDigitBits-1)
		index := (digit ^ -isNegative) & (baseWindowSize - 1)
		selectBlock(&term.x, t.xs[window*baseWindowSize:][:baseWindowSize], index)
		selectBlock(&term.y, t.ys[window*baseWindowSize:][:baseWindowSize], index)
		var negated secpElement
		subtractElements(&negated, &negated, &term.y)
		assignBlockIf(isNegative, &term.y, &negated)
	}
}

// setSum stores the sum of terms, which may be the identity.
func (v *secpPoint) setSum(terms []normalizedPoint) {
	sum := getSecpCoordinates(v.value.Identity())
	sum.x, sum.y, sum.z = terms[0].x, terms[0].y, secpOne
	for index := 1; index < len(terms); index++ {
		addAffinePoint(sum, sum, &terms[index].x, &terms[index].y)
	}
}

// baseBatch is the memory of multiplySecpBaseEach.
type baseBatch struct {
	// terms holds the same number of consecutive points for each scalar.
	terms [maxBaseBatchSize * baseWindowCount]normalizedPoint
	// numerators holds each slope's numerator times the denominators of all earlier slopes.
	numerators [maxBaseBatchSize * (baseWindowCount / 2)]secpElement
}

var baseBatchPool = sync.Pool{New: func() any { return new(baseBatch) }}

// multiplySecpBaseEach implements MultiplyBaseEach. Its branches and memory accesses depend only on len(scalars).
func multiplySecpBaseEach(scalars []Scalar) []Point {
	table, batch := getSecpBaseTable(), baseBatchPool.Get().(*baseBatch)
	defer baseBatchPool.Put(batch)
	products, points := make([]Point, 0, len(scalars)), make([]secpPoint, len(scalars))
	for part := range slices.Chunk(scalars, maxBaseBatchSize) {
		for index, s := range part {
			table.selectTerms(batch.terms[index*baseWindowCount:], s)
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
		clear(batch.numerators[:len(part)*(baseWindowCount/2)])
	}
	return products
}

// addAdjacentTerms replaces the first termCount terms of each scalar by the sums of their pairs, and any last one.
func (b *baseBatch) addAdjacentTerms(scalarCount, termCount int) {
	pairCount, product := termCount/2, secpOne
	var difference, slope, x secpElement
	for scalar := scalarCount - 1; scalar >= 0; scalar-- {
		terms, numerators := b.terms[scalar*baseWindowCount:], b.numerators[scalar*pairCount:]
		for pair := pairCount - 1; pair >= 0; pair-- {
			low, high := &terms[2*pair], &terms[2*pair+1]
			subtractElements(&difference, &high.y, &low.y)
			multiplyElements(&numerators[pair], &difference, &product)
			subtractElements(&high.y, &high.x, &low.x) // The denominator replaces high.y, which is not needed again.
			multiplyElements(&product, &product, &high.y)
		}
	}
	inverse := invertElement(&product, &product)
	for scalar := range scalarCount {
		terms, numerators := b.terms[scalar*baseWindowCount:], b.numerators[scalar*pairCount:]
		for pair := range pairCount {
			low, high := &terms[2*pair], &terms[2*pair+1]
			multiplyElements(&slope, &numerators[pair], inverse)
			multiplyElements(inverse, inverse, &high.y)
			multiplyElements(&x, &slope, &slope)
			subtractElements(&x, &x, &low.x)
			subtractElements(&x, &x, &high.x)
			subtractElements(&difference, &low.x, &x)
			multiplyElements(&difference, &difference, &slope)
			subtractElements(&terms[pair].y, &difference, &low.y)
			terms[pair].x = x
		}
		if termCount%2 == 1 {
			terms[pairCount] = terms[termCount-1]
		}
	}
}
