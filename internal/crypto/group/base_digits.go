package group

import "encoding/binary"

// Products of secret scalars and a generator, in constant time.
//
// A scalar is a sum of odd signed digits, one per window, so each window selects a point that is not the identity.
// Adjacent windows are then summed pairwise in affine coordinates, with one inversion for all scalars of a batch: that
// takes 6 field multiplications per addition. The affine formula fails for equal or opposite points, and these cannot
// occur. Divided by the weight of their lowest window, the sum and the difference of two adjacent groups of windows are
// odd integers below 2^192, and so not multiples of the group's order. The last addition, which covers more bits,
// always uses a complete formula. See journal/light-operators.md.
const (
	// baseDigitBits balances the scan of a window against the additions that combine the windows.
	baseDigitBits   = 6
	baseWindowSize  = 1 << (baseDigitBits - 1)
	baseWindowCount = (8*ScalarSize + baseDigitBits - 1) / baseDigitBits
	// maxBaseBatchSize keeps a batch in the second-level cache.
	maxBaseBatchSize = 32
)

// baseDigits holds the digits of a recoded scalar, in little-endian order.
type baseDigits [ScalarSize + 4]byte

// getDigit returns the index of one window's point, and 1 if that is negated.
func (d *baseDigits) getDigit(window int) (index, isNegative int) {
	offset := window * baseDigitBits
	digit := int(binary.LittleEndian.Uint32(d[offset/8:]) >> (offset % 8) & (1<<baseDigitBits - 1))
	isNegative = 1 - digit>>(baseDigitBits-1)
	return (digit ^ -isNegative) & (baseWindowSize - 1), isNegative
}

// baseRecoder gives k the digits 2d - (2^baseDigitBits - 1), for the digits d of (k + offset) * half.
type baseRecoder struct{ offset, half Scalar }

func (r *baseRecoder) recodeScalar(digits *baseDigits, s Scalar) {
	recoded := scalar{id: r.half.(*scalar).id}
	recoded.Add(s, r.offset)
	recoded.Multiply(&recoded, r.half)
	recoded.value.appendLittleEndian(digits[:0])
}

// listBaseMultiples returns (2j + 1) * 2^(w*baseDigitBits) * generator at index j of window w, and the recoder of g.
func listBaseMultiples(g Group, generator Point) (multiples []Point, recoder baseRecoder) {
	base, offset := g.NewPoint().Set(generator), g.NewScalar().SetUint64(1)
	for range baseWindowCount {
		double := g.NewPoint().Add(base, base)
		multiples = append(multiples, g.NewPoint().Set(base))
		for range baseWindowSize - 1 {
			multiples = append(multiples, g.NewPoint().Add(multiples[len(multiples)-1], double))
		}
		base.MultiplyByPowerOfTwo(baseDigitBits, base)
		offset.Multiply(offset, g.NewScalar().SetUint64(1<<baseDigitBits))
	}
	offset.Subtract(offset, g.NewScalar().SetUint64(1))
	return multiples, baseRecoder{offset, g.NewScalar().Invert(g.NewScalar().SetUint64(2))}
}
