package simd

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"

	edwardsfield "filippo.io/edwards25519/field"
)

var zeroElement element

// field is the integers modulo p = 2^modulusBits - deficit.
type field struct {
	limbMask, topMask uint64
	// overflow is 2^256 mod p. It must be below 2^33.
	overflow uint64
	// bias is a multiple of p whose limbs exceed those of every element.
	bias [limbCount]uint64
	// The AVX2 kernels read these constants, each in four lanes. halfWrap is 2^260 mod p.
	halfMask, halfTopMask  [4]uint64
	halfOverflow, halfWrap [2][4]uint64
	halfBias               [2 * limbCount][4]uint64

	modulusBits uint
	deficit     uint64
}

func newField(modulusBits uint, deficit uint64) *field {
	const topMask = 1<<(256-4*limbBits) - 1
	overflow := deficit << (256 - modulusBits)
	repeatValue := func(value uint64) [4]uint64 { return [4]uint64{value, value, value, value} }
	f := &field{
		limbMask: limbMask, topMask: topMask, overflow: overflow, modulusBits: modulusBits, deficit: deficit,
		bias:     [limbCount]uint64{4 * (1<<limbBits - overflow), 4 * limbMask, 4 * limbMask, 4 * limbMask, 4 * topMask},
		halfMask: repeatValue(halfMask), halfTopMask: repeatValue(topMask >> halfBits),
		halfOverflow: [2][4]uint64{repeatValue(overflow & halfMask), repeatValue(overflow >> halfBits)},
		halfWrap:     [2][4]uint64{repeatValue(16 * overflow & halfMask), repeatValue(16 * overflow >> halfBits)},
	}
	for i, limb := range f.bias {
		f.halfBias[2*i], f.halfBias[2*i+1] = repeatValue(4*(limb/4&halfMask)), repeatValue(4*(limb/4>>halfBits))
	}
	return f
}

// decodeLimbs reads a little-endian integer.
func decodeLimbs(encoded *[32]byte) limbs {
	w0, w1 := binary.LittleEndian.Uint64(encoded[0:]), binary.LittleEndian.Uint64(encoded[8:])
	w2, w3 := binary.LittleEndian.Uint64(encoded[16:]), binary.LittleEndian.Uint64(encoded[24:])
	return limbs{w0 & limbMask, (w0>>52 | w1<<12) & limbMask, (w1>>40 | w2<<24) & limbMask, (w2>>28 | w3<<36) & limbMask, w3 >> 16}
}

// encodeLimbs is the inverse of decodeLimbs, for a value below 2^256.
func encodeLimbs(l limbs) (encoded [32]byte) {
	binary.LittleEndian.PutUint64(encoded[0:], l[0]|l[1]<<52)
	binary.LittleEndian.PutUint64(encoded[8:], l[1]>>12|l[2]<<40)
	binary.LittleEndian.PutUint64(encoded[16:], l[2]>>24|l[3]<<28)
	binary.LittleEndian.PutUint64(encoded[24:], l[3]>>36|l[4]<<16)
	return encoded
}

// newConstant returns an element with a hexadecimal constant in every lane. It calls no kernel.
func newConstant(hexadecimal string) *element {
	value, _ := new(big.Int).SetString(hexadecimal, 16)
	var encoded [32]byte
	slices.Reverse(value.FillBytes(encoded[:]))
	constant := new(element)
	for lane := range laneCount {
		constant.writeLane(decodeLimbs(&encoded), lane)
	}
	return constant
}

// reduceLane returns the value of one lane as an integer below p.
func (f *field) reduceLane(e *element, lane int) limbs {
	shift := (f.modulusBits - 4*limbBits) % 64
	var l limbs
	e.readLane(&l, lane)
	l0, l1, l2, l3, l4 := l[0], l[1], l[2], l[3], l[4]
	l0 += l4 >> shift * f.deficit
	l4 &= 1<<shift - 1
	// The value is now below 2p. It is at least p exactly if adding deficit carries out of the modulus's bits.
	quotient := (l4 + (l3+(l2+(l1+(l0+f.deficit)>>limbBits)>>limbBits)>>limbBits)>>limbBits) >> shift
	l0 += quotient * f.deficit
	l1 += l0 >> limbBits
	l2 += l1 >> limbBits
	l3 += l2 >> limbBits
	l4 += l3 >> limbBits
	return limbs{l0 & limbMask, l1 & limbMask, l2 & limbMask, l3 & limbMask, l4 & (1<<shift - 1)}
}

// isReduced reports whether l is below p.
func (f *field) isReduced(l *limbs) bool {
	carry := f.deficit
	for _, limb := range l[:limbCount-1] {
		carry = (limb + carry) >> limbBits
	}
	return (l[limbCount-1]+carry)>>(f.modulusBits-4*limbBits) == 0
}

func (f *field) findZeroLanes(e *element) (mask laneMask) {
	for lane := range laneCount {
		l := f.reduceLane(e, lane)
		mask |= laneMask(((l[0]|l[1]|l[2]|l[3]|l[4])-1)>>63) << lane
	}
	return mask
}

func (f *field) findOddLanes(e *element) (mask laneMask) {
	for lane := range laneCount {
		mask |= laneMask(f.reduceLane(e, lane)[0]&1) << lane
	}
	return mask
}

// negateLanes negates the lanes of mask, and overwrites temporary.
func (f *field) negateLanes(e, temporary *element, mask laneMask) {
	subtractElements(f, temporary, &zeroElement, e)
	selectElement(e, temporary, e, mask)
}

// exponent has the binary digits of leadingOnes ones, followed by suffix.
type exponent struct {
	leadingOnes uint
	suffix      string
	// raiseOne, if set, computes the power of one element in under half the time of a vector.
	raiseOne func(power, base *edwardsfield.Element) *edwardsfield.Element
}

// raiseElements replaces at most blockSize values by their powers. It alternates
// between them, because a squaring's latency is up to twice its cost.
// isUniform promises a single value whose lanes are equal.
func (f *field) raiseElements(t *temporaries, values []element, e exponent, isUniform bool) {
	if isUniform && e.raiseOne != nil {
		encoded := encodeLimbs(f.reduceLane(&values[0], 0))
		base, _ := new(edwardsfield.Element).SetBytes(encoded[:]) // Fails only for a length other than 32.
		setLanes(&values[0], new(decodeLimbs((*[32]byte)(e.raiseOne(new(edwardsfield.Element), base).Bytes()))), allLanes)
		return
	}
	bases, previous := t[:len(values)], t[blockSize:][:len(values)]
	squareValues := func(count uint) {
		for range count {
			for i := range values {
				squareElement(f, &values[i], &values[i])
			}
		}
	}
	multiplyValues := func(factors []element) {
		for i := range values {
			multiplyElements(f, &values[i], &values[i], &factors[i])
		}
	}
	copy(bases, values)
	for bit := bits.Len(e.leadingOnes) - 2; bit >= 0; bit-- {
		copy(previous, values)
		squareValues(e.leadingOnes >> (bit + 1))
		multiplyValues(previous)
		if e.leadingOnes>>bit&1 == 1 {
			squareValues(1)
			multiplyValues(bases)
		}
	}
	for _, digit := range e.suffix {
		squareValues(1)
		if digit == '1' {
			multiplyValues(bases)
		}
	}
}
