package group

import (
	"encoding/binary"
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

// generatorBuffers takes over 4 KB per scalar, so it is pooled.
type generatorBuffers struct {
	terms     []secpAffinePoint
	additions []affineAddition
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
func (b *generatorBuffers) mergeRanges(count, span int) {
	b.additions = resizeBuffer(b.additions, len(b.terms)/2)[:0]
	for window := 0; window+span < generatorWindowCount; window += 2 * span {
		for index := window * count; index < (window+1)*count; index++ {
			b.additions = append(b.additions, affineAddition{target: &b.terms[index], source: &b.terms[index+span*count]})
		}
	}
	if !runAffineAdditions(b.additions, invertSecretElement) {
		panic("group: two ranges of odd digits have the same x coordinate")
	}
	clear(b.additions)
}
