package group

import (
	"slices"
	"sync"
)

// minAffineAdditionCount affine additions save as much as an inversion costs. See base_digits.go.
const minAffineAdditionCount = 22

// secpBaseTable holds the affine coordinates of listBaseMultiples.
type secpBaseTable struct {
	affineWindows
	baseRecoder
}

var getSecpBaseTable = sync.OnceValue(func() *secpBaseTable {
	multiples, recoder := listBaseMultiples(secpGroup{}, &secpGenerator)
	return &secpBaseTable{newAffineWindows(multiples, baseWindowSize), recoder}
})

// selectTerm stores the point of one window. The sum over all windows is the recoded scalar times the generator.
func (t *secpBaseTable) selectTerm(term *affinePoint, digits *baseDigits, window int) {
	index, isNegative := digits.getDigit(window)
	t.selectPoint(term, window, index, isNegative)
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
