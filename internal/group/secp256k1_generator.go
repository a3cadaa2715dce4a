package group

import (
	"encoding/binary"
	"slices"
	"sync"

	"gitlab.com/yawning/secp256k1-voi"
)

// A product of the secp256k1 generator is the sum of one table entry per window of the scalar. Every digit is odd,
// which permits addition formulas that exclude the identity and equal x coordinates:
//
// Divided by the weight of their lowest window, the sum and the difference of two adjacent ranges of windows are odd
// integers. Unless the ranges cover all windows, their magnitudes are below 2^255, so neither is a multiple of the
// group order. Only the last addition covers all windows, and it uses the library's complete formula.
const (
	// generatorDigitBits balances the scan of a window against the additions that combine the windows.
	generatorDigitBits   = 5
	generatorWindowSize  = 1 << (generatorDigitBits - 1)
	generatorWindowCount = 255/generatorDigitBits + 1
	// minAffineAdditionCount is the number of affine additions that amortizes their shared inversion.
	minAffineAdditionCount = 48
)

// generatorTable holds the odd multiples of each window's weight.
type generatorTable struct {
	multiples []limbBlock
	// The bits of (s + bias) * half, with each 0 read as -1, sum to the scalar s.
	bias, half secp256k1.Scalar
}

var getGeneratorTable = sync.OnceValue(func() *generatorTable {
	g, table, weight := secpGroup{}, new(generatorTable), new(secpPoint)
	weight.value.Generator()
	table.bias.One()
	for range generatorWindowCount {
		window, step := []Point{weight}, g.NewPoint().Add(weight, weight)
		for index := range generatorWindowSize - 1 {
			window = append(window, g.NewPoint().Add(window[index], step))
		}
		table.multiples = appendAffineBlocks(table.multiples, window)
		weight.MultiplyByPowerOfTwo(generatorDigitBits, weight)
		table.bias.Multiply(&table.bias, secp256k1.NewScalarFromUint64(1<<generatorDigitBits))
	}
	table.bias.Subtract(&table.bias, secp256k1.NewScalarFromUint64(1))
	table.half.Invert(secp256k1.NewScalarFromUint64(2))
	return table
})

// selectTerms stores the table entry of each window of s in terms[window*stride], in constant time.
func (t *generatorTable) selectTerms(terms []secpAffinePoint, stride int, s Scalar) {
	var recoded secpScalar
	var encoded [ScalarSize + 1]byte
	recoded.value.Add(getSecpScalar(s), &t.bias).Multiply(&recoded.value, &t.half)
	recoded.AppendLittleEndian(encoded[:0])
	for window := range generatorWindowCount {
		offset, term := window*generatorDigitBits, &terms[window*stride]
		bits := uint64(binary.LittleEndian.Uint16(encoded[offset/8:])) >> (offset % 8)
		isNegative := ^bits >> (generatorDigitBits - 1) & 1
		selectBlock(term.getBlock(), t.multiples[window*generatorWindowSize:][:generatorWindowSize],
			(bits^-isNegative)&(generatorWindowSize-1))
		negateElementIf(&term.y, &term.y, isNegative)
	}
}

// generatorBuffers takes 4 KB per scalar, so it is pooled.
type generatorBuffers struct {
	terms    []secpAffinePoint
	products []secpElement
}

var generatorBufferPool = sync.Pool{New: func() any { return new(generatorBuffers) }}

// multiplySecpGenerator stores scalars[i] times the generator in products[i], in constant time.
func multiplySecpGenerator(products []Point, scalars []Scalar) {
	count, buffers := len(scalars), generatorBufferPool.Get().(*generatorBuffers)
	buffers.terms = resizeBuffer(buffers.terms, generatorWindowCount*count)
	for index, s := range scalars {
		getGeneratorTable().selectTerms(buffers.terms[index:], count, s)
	}
	// Each window whose index is a multiple of span holds the sum of span windows.
	span := 1
	for ; 2*span < generatorWindowCount && count*generatorWindowCount >= 2*span*minAffineAdditionCount; span *= 2 {
		buffers.mergeRanges(count, span)
	}
	for index, product := range products {
		var last secp256k1.Point
		sum, window := buffers.terms[index].convertToProjective(getSecpPoint(product)), span
		for ; window+span < generatorWindowCount; window += span {
			sum.addDistinctPoint(&buffers.terms[window*count+index])
		}
		buffers.terms[window*count+index].convertToProjective(&last)
		getSecpPoint(product).Add(getSecpPoint(product), &last)
	}
	clear(buffers.terms) // They reveal the scalars.
	generatorBufferPool.Put(buffers)
}

// mergeRanges adds the count terms of window w + span to those of window w, for each multiple w of 2 * span.
// The slopes share one inversion (Montgomery's trick), so an addition takes 6 multiplications instead of 14.
func (b *generatorBuffers) mergeRanges(count, span int) {
	rangeCount := (generatorWindowCount + span - 1) / span
	b.products = resizeBuffer(b.products, rangeCount/2*count)
	var difference, slope, x secpElement
	product := secpOne
	for pair := range rangeCount / 2 {
		for index := range count {
			p, q := &b.terms[2*pair*span*count+index], &b.terms[(2*pair+1)*span*count+index]
			b.products[pair*count+index] = product
			multiplyElements(&product, &product, subtractElements(&difference, &q.x, &p.x))
		}
	}
	var inverse secpElement
	invertElement(&inverse, &product)
	for pair := rangeCount/2 - 1; pair >= 0; pair-- {
		for index, preceding := range slices.Backward(b.products[pair*count:][:count]) {
			p, q := &b.terms[2*pair*span*count+index], &b.terms[(2*pair+1)*span*count+index]
			multiplyElements(&slope, subtractElements(&slope, &q.y, &p.y), multiplyElements(&x, &preceding, &inverse))
			multiplyElements(&inverse, &inverse, subtractElements(&difference, &q.x, &p.x))
			subtractElements(&x, subtractElements(&x, squareElement(&x, &slope), &p.x), &q.x)
			multiplyElements(&slope, &slope, subtractElements(&difference, &p.x, &x))
			subtractElements(&p.y, &slope, &p.y)
			p.x = x
		}
	}
	clear(b.products)
}

// addDistinctPoint adds q to p, which must be neither q, -q nor the identity. It uses the mixed projective addition
// of Cohen, Miyaji and Ono (ASIACRYPT 1998), which takes 11 multiplications.
func (p *secpCoordinates) addDistinctPoint(q *secpAffinePoint) {
	var u, v, vCubed, r, a secpElement
	subtractElements(&u, multiplyElements(&u, &q.y, &p.z), &p.y)
	subtractElements(&v, multiplyElements(&v, &q.x, &p.z), &p.x)
	multiplyElements(&vCubed, squareElement(&r, &v), &v)
	multiplyElements(&r, &r, &p.x)
	subtractElements(&a, multiplyElements(&a, squareElement(&a, &u), &p.z), &vCubed)
	subtractElements(&a, subtractElements(&a, &a, &r), &r)
	multiplyElements(&p.x, &v, &a)
	multiplyElements(&r, subtractElements(&r, &r, &a), &u)
	subtractElements(&p.y, &r, multiplyElements(&p.y, &p.y, &vCubed))
	multiplyElements(&p.z, &p.z, &vCubed)
}
