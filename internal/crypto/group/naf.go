package group

import (
	"iter"
	"math/bits"
)

const (
	// positionCount includes the position of a last carry.
	positionCount = 8*ScalarSize + 1
	// nafWidth balances the 8 odd multiples of a point against one addition per 6 bits of its scalar.
	nafWidth         = 5
	oddMultipleCount = 1 << (nafWidth - 2)
	// plainNAFWidth gives the digits 1 and -1, which need no multiples.
	plainNAFWidth = 2
	// maxSparseDigitCount is the number of such digits up to which multiples gain nothing.
	maxSparseDigitCount = 16
)

// enumerateNAFDigits yields the position and the value of each nonzero digit of a non-adjacent form, lowest first. The
// digits are odd, and their magnitudes are below 2^(width-1). width is at most 7.
func enumerateNAFDigits(weight *uint256, width int) iter.Seq2[int, int8] {
	return func(yield func(int, int8) bool) {
		var carry uint64
		for position := 0; position < positionCount; {
			word := weight.readBits(position)
			if word&1 == carry { // The digits are zero as long as the bits equal the carry.
				position += bits.TrailingZeros64(word ^ -carry)
				continue
			}
			window := word&(1<<width-1) + carry
			carry = window >> (width - 1)
			if !yield(position, int8(window-carry<<width)) {
				return
			}
			position += width
		}
	}
}

// isSparse reports whether the form of plainNAFWidth has at most maxSparseDigitCount digits. It has one for each bit in
// which a differs from 3a.
func (a *uint256) isSparse() bool {
	var digitCount int
	var high, carry uint64
	for _, limb := range a {
		var triple uint64
		triple, carry = bits.Add64(limb, limb<<1|high, carry)
		digitCount, high = digitCount+bits.OnesCount64(triple^limb), limb>>63
	}
	return digitCount+bits.OnesCount64(high+carry) <= maxSparseDigitCount
}
