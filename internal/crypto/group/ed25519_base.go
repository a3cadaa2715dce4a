package group

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// The method of base_digits.go for Ed25519. An affine addition on an Edwards curve needs two divisions, so the windows
// are summed on the equivalent Weierstrass curve.
const (
	// minEdwardsBatchSize is the number of scalars from which that is faster than the library's single products.
	minEdwardsBatchSize = 6
	// An inversion costs as much as minWeierstrassAdditionCount affine additions save.
	minWeierstrassAdditionCount = 33
)

// weierstrassPoint is (s + weierstrassShift, t) for the point (s, t) of curve25519. See MapToEdwardsPoint.
type weierstrassPoint struct{ x, y fp.Elt }

// weierstrassShift is montgomeryJ / 3, which removes that constant from the addition formula.
var weierstrassShift = func() (shift fp.Elt) {
	fp.Inv(&shift, &fp.Elt{3})
	fp.Mul(&shift, &shift, &montgomeryJ)
	return shift
}()

type edwardsBaseTable struct {
	windows []scanTable
	baseRecoder
}

var getEdwardsBaseTable = sync.OnceValue(func() *edwardsBaseTable {
	g := edwardsGroup{}
	multiples, recoder := listBaseMultiples(g, g.NewPoint().MultiplyBase(g.NewScalar().SetUint64(1)))
	for _, multiple := range multiples { // The inverse map is s = (1 + y)/(1 - y) and t = montgomeryScale * s/x.
		p := getEdwardsPoint(multiple)
		sum, difference, shift := p.z, p.y, fp.Elt{}
		fp.AddSub(&sum, &difference)
		fp.Mul(&p.y, &sum, &p.z)
		fp.Mul(&p.y, &p.y, &montgomeryScale)
		fp.Mul(&p.z, &difference, &p.x)
		fp.Mul(&p.x, &sum, &p.x)
		fp.Mul(&shift, &weierstrassShift, &p.z)
		fp.Add(&p.x, &p.x, &shift)
	}
	blocks := make([]limbBlock, len(multiples))
	for index, affine := range convertToAffine(multiples) {
		blocks[index] = affine.convertToBlock()
	}
	return &edwardsBaseTable{newScanTables(blocks, baseWindowSize), recoder}
})

// selectTerm stores the point of one window. The sum over all windows is the recoded scalar times the generator.
func (t *edwardsBaseTable) selectTerm(term *weierstrassPoint, digits *baseDigits, window int) {
	var block limbBlock
	index, isNegative := digits.getDigit(window)
	t.windows[window].selectBlock(&block, index)
	// y is below p, and its negation is 2p - y: the complement of its bits, minus 37.
	mask, order := -uint64(isNegative), binary.LittleEndian
	y0, borrow := bits.Sub64(block[4]^mask, 37&mask, 0)
	y1, borrow := bits.Sub64(block[5]^mask, 0, borrow)
	y2, borrow := bits.Sub64(block[6]^mask, 0, borrow)
	y3, _ := bits.Sub64(block[7]^mask, 0, borrow)
	order.PutUint64(term.y[0:], y0)
	order.PutUint64(term.y[8:], y1)
	order.PutUint64(term.y[16:], y2)
	order.PutUint64(term.y[24:], y3)
	for limb := range len(block) / 2 {
		order.PutUint64(term.x[8*limb:], block[limb])
	}
}

// setWeierstrassPoint takes a point of prime order, for which the map to the Edwards curve has no exception.
func (v *edwardsPoint) setWeierstrassPoint(p *weierstrassPoint) *edwardsPoint {
	var e, f, h fp.Elt
	fp.Sub(&e, &p.x, &weierstrassShift)
	fp.Sub(&h, &e, &edwardsOne)
	fp.Add(&f, &e, &edwardsOne)
	fp.Mul(&e, &e, &montgomeryScale)
	v.completePoint(&e, &f, &p.y, &h, true)
	return v
}

// edwardsBaseBatch is baseBatch for Ed25519.
type edwardsBaseBatch struct {
	digits     [maxBaseBatchSize]baseDigits
	terms      [maxBaseBatchSize * baseWindowCount]weierstrassPoint
	numerators [maxBaseBatchSize * (baseWindowCount / 2)]fp.Elt
}

var edwardsBaseBatchPool = sync.Pool{New: func() any { return new(edwardsBaseBatch) }}

// multiplyEdwardsBaseEach implements MultiplyBaseEach. Its branches and memory accesses depend only on len(scalars).
func multiplyEdwardsBaseEach(scalars []Scalar) []Point {
	products, doneCount := newPoints(edwardsGroup{}, len(scalars)), 0
	for part := range slices.Chunk(scalars, maxBaseBatchSize) {
		if len(part) >= minEdwardsBatchSize {
			storeEdwardsBaseProducts(products[doneCount:], part)
		} else {
			for index, s := range part {
				products[doneCount+index].MultiplyBase(s)
			}
		}
		doneCount += len(part)
	}
	return products
}

// storeEdwardsBaseProducts takes at most maxBaseBatchSize scalars.
func storeEdwardsBaseProducts(products []Point, scalars []Scalar) {
	table, batch := getEdwardsBaseTable(), edwardsBaseBatchPool.Get().(*edwardsBaseBatch)
	defer edwardsBaseBatchPool.Put(batch)
	for index, s := range scalars {
		table.recodeScalar(&batch.digits[index], s)
	}
	for window := range baseWindowCount {
		for index := range scalars {
			table.selectTerm(&batch.terms[index*baseWindowCount+window], &batch.digits[index], window)
		}
	}
	termCount := baseWindowCount
	for ; termCount > 2 && termCount/2*len(scalars) >= minWeierstrassAdditionCount; termCount = (termCount + 1) / 2 {
		batch.addAdjacentTerms(len(scalars), termCount)
	}
	var term edwardsPoint
	for index := range scalars {
		terms := batch.terms[index*baseWindowCount:][:termCount]
		product := getEdwardsPoint(products[index]).setWeierstrassPoint(&terms[0])
		for position := 1; position < termCount; position++ {
			product.addSignedPoint(product, term.setWeierstrassPoint(&terms[position]), false)
		}
	}
	clear(batch.terms[:len(scalars)*baseWindowCount]) // They reveal the scalars, which may be signing nonces.
	clear(batch.digits[:len(scalars)])
	clear(batch.numerators[:len(scalars)*(baseWindowCount/2)])
}

// addAdjacentTerms is that of baseBatch, in the other field.
func (b *edwardsBaseBatch) addAdjacentTerms(scalarCount, termCount int) {
	pairCount, product := termCount/2, edwardsOne
	var difference, slope, x fp.Elt
	for scalar := scalarCount - 1; scalar >= 0; scalar-- {
		terms, numerators := b.terms[scalar*baseWindowCount:], b.numerators[scalar*pairCount:]
		for pair := pairCount - 1; pair >= 0; pair-- {
			low, high := &terms[2*pair], &terms[2*pair+1]
			fp.Sub(&difference, &high.y, &low.y)
			fp.Sub(&high.y, &high.x, &low.x)
			fp.Mul(&numerators[pair], &difference, &product)
			fp.Mul(&product, &product, &high.y)
		}
	}
	inverse := &product
	fp.Inv(inverse, &product)
	for scalar := range scalarCount {
		terms, numerators := b.terms[scalar*baseWindowCount:], b.numerators[scalar*pairCount:]
		for pair := range pairCount {
			low, high := &terms[2*pair], &terms[2*pair+1]
			fp.Mul(&slope, &numerators[pair], inverse)
			fp.Mul(inverse, inverse, &high.y)
			fp.Sqr(&x, &slope)
			fp.Sub(&x, &x, &low.x)
			fp.Sub(&x, &x, &high.x)
			fp.Sub(&difference, &low.x, &x)
			fp.Mul(&difference, &difference, &slope)
			fp.Sub(&terms[pair].y, &difference, &low.y)
			terms[pair].x = x
		}
		if termCount%2 == 1 {
			terms[pairCount] = terms[termCount-1]
		}
	}
}
