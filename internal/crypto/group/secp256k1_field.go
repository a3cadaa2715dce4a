package group

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// fieldElement is an integer below secp256k1's field prime p, least significant limb first. Its methods run in constant
// time, unless their documentation says otherwise, and the receiver may alias an operand. They use the special form of
// p, which makes them faster than the library's Montgomery arithmetic. journal/one-field.md derives their bounds.
type fieldElement [4]uint64

// secpComplement is 2^256 - p.
const secpComplement = 1<<32 + 977

// decodeElement reads a big-endian integer, and reports whether it is below p. Otherwise it stores the remainder.
func (e *fieldElement) decodeElement(encoded []byte) (isCanonical bool) {
	value := fieldElement(loadLimbs((*[32]byte)(encoded)))
	return e.setReduced(value[0], value[1], value[2], value[3], 0).isEqual(&value)
}

// appendElement appends 32 big-endian bytes.
func (e *fieldElement) appendElement(dst []byte) []byte {
	for _, limb := range slices.Backward(e[:]) {
		dst = binary.BigEndian.AppendUint64(dst, limb)
	}
	return dst
}

// loadLimbs reads a big-endian integer.
func loadLimbs(encoded *[32]byte) (limbs [4]uint64) {
	for i := range limbs {
		limbs[i] = binary.BigEndian.Uint64(encoded[24-8*i:])
	}
	return limbs
}

func (e *fieldElement) isZero() bool { return e[0]|e[1]|e[2]|e[3] == 0 }

func (e *fieldElement) isOne() bool { return (e[0]^1)|e[1]|e[2]|e[3] == 0 }

// isEqual compares all limbs, unlike the operator ==.
func (e *fieldElement) isEqual(a *fieldElement) bool {
	return (e[0]^a[0])|(e[1]^a[1])|(e[2]^a[2])|(e[3]^a[3]) == 0
}

// assignIf copies source if condition is 1, and not if it is 0.
func (e *fieldElement) assignIf(condition int, source *fieldElement) {
	e[0], e[1] = selectLimb(condition, source[0], e[0]), selectLimb(condition, source[1], e[1])
	e[2], e[3] = selectLimb(condition, source[2], e[2]), selectLimb(condition, source[3], e[3])
}

// negateIf negates the element if condition is 1, and not if it is 0.
func (e *fieldElement) negateIf(condition int) {
	var negated fieldElement
	e.assignIf(condition, negated.negateElement(e))
}

// setReduced stores carry * 2^256 + r, which must be below 2p. That is at least p exactly if it reaches 2^256 with the
// complement of p.
func (e *fieldElement) setReduced(r0, r1, r2, r3, carry uint64) *fieldElement {
	_, overflow := bits.Add64(r0, secpComplement, 0)
	_, overflow = bits.Add64(r1&r2&r3, 0, overflow)
	e[0], carry = bits.Add64(r0, secpComplement&-(carry|overflow), 0)
	e[1], carry = bits.Add64(r1, 0, carry)
	e[2], carry = bits.Add64(r2, 0, carry)
	e[3], _ = bits.Add64(r3, 0, carry)
	return e
}

func (e *fieldElement) addElements(a, b *fieldElement) *fieldElement {
	r0, carry := bits.Add64(a[0], b[0], 0)
	r1, carry := bits.Add64(a[1], b[1], carry)
	r2, carry := bits.Add64(a[2], b[2], carry)
	r3, carry := bits.Add64(a[3], b[3], carry)
	return e.setReduced(r0, r1, r2, r3, carry)
}

func (e *fieldElement) subtractElements(a, b *fieldElement) *fieldElement {
	r0, borrow := bits.Sub64(a[0], b[0], 0)
	r1, borrow := bits.Sub64(a[1], b[1], borrow)
	r2, borrow := bits.Sub64(a[2], b[2], borrow)
	r3, borrow := bits.Sub64(a[3], b[3], borrow)
	// After a borrow, r is a - b + 2^256, which exceeds the result by the complement of p.
	e[0], borrow = bits.Sub64(r0, secpComplement&-borrow, 0)
	e[1], borrow = bits.Sub64(r1, 0, borrow)
	e[2], borrow = bits.Sub64(r2, 0, borrow)
	e[3], _ = bits.Sub64(r3, 0, borrow)
	return e
}

func (e *fieldElement) negateElement(a *fieldElement) *fieldElement {
	return e.subtractElements(&fieldElement{}, a)
}

// halveElement adds p to an odd a, and drops the lowest bit.
func (e *fieldElement) halveElement(a *fieldElement) *fieldElement {
	isOdd := a[0] & 1
	r0, borrow := bits.Sub64(a[0], secpComplement&-isOdd, 0)
	r1, borrow := bits.Sub64(a[1], 0, borrow)
	r2, borrow := bits.Sub64(a[2], 0, borrow)
	r3, borrow := bits.Sub64(a[3], 0, borrow)
	e[0], e[1], e[2], e[3] = r0>>1|r1<<63, r1>>1|r2<<63, r2>>1|r3<<63, r3>>1|(isOdd-borrow)<<63
	return e
}

// multiplyElements repeats the block of a row, because the compiler does not inline a function of that size. A block
// adds a limb times four limbs to four limbs, first the odd ones and then the even ones. The sum is below 2^320, so its
// highest limb cannot overflow.
//
// The compiler would start with all 16 products and spill them. It does not move a load before a store, so each store
// to low, including those that are overwritten, keeps the next two products behind the preceding additions. See
// journal/field-scheduling.md.
func (e *fieldElement) multiplyElements(a, b *fieldElement) *fieldElement {
	var low [4]uint64
	h0, t0 := bits.Mul64(a[0], b[0])
	h1, l1 := bits.Mul64(a[0], b[1])
	h2, l0 := bits.Mul64(a[0], b[2])
	t4, t3 := bits.Mul64(a[0], b[3])
	t1, carry := bits.Add64(l1, h0, 0)
	t2, carry := bits.Add64(l0, h1, carry)
	t3, carry = bits.Add64(t3, h2, carry)
	t4, _ = bits.Add64(t4, 0, carry)
	low[0] = t0

	h0, l0 = bits.Mul64(a[1], b[1])
	h1, l1 = bits.Mul64(a[1], b[3])
	t2, carry = bits.Add64(t2, l0, 0)
	t3, carry = bits.Add64(t3, h0, carry)
	t4, carry = bits.Add64(t4, l1, carry)
	t5, _ := bits.Add64(h1, 0, carry)
	low[1] = t2
	h0, l0 = bits.Mul64(a[1], b[0])
	h1, l1 = bits.Mul64(a[1], b[2])
	low[1], carry = bits.Add64(t1, l0, 0)
	t2, carry = bits.Add64(t2, h0, carry)
	t3, carry = bits.Add64(t3, l1, carry)
	t4, carry = bits.Add64(t4, h1, carry)
	t5, _ = bits.Add64(t5, 0, carry)

	h0, l0 = bits.Mul64(a[2], b[1])
	h1, l1 = bits.Mul64(a[2], b[3])
	t3, carry = bits.Add64(t3, l0, 0)
	t4, carry = bits.Add64(t4, h0, carry)
	t5, carry = bits.Add64(t5, l1, carry)
	t6, _ := bits.Add64(h1, 0, carry)
	low[2] = t3
	h0, l0 = bits.Mul64(a[2], b[0])
	h1, l1 = bits.Mul64(a[2], b[2])
	low[2], carry = bits.Add64(t2, l0, 0)
	t3, carry = bits.Add64(t3, h0, carry)
	t4, carry = bits.Add64(t4, l1, carry)
	t5, carry = bits.Add64(t5, h1, carry)
	t6, _ = bits.Add64(t6, 0, carry)

	h0, l0 = bits.Mul64(a[3], b[1])
	h1, l1 = bits.Mul64(a[3], b[3])
	t4, carry = bits.Add64(t4, l0, 0)
	t5, carry = bits.Add64(t5, h0, carry)
	t6, carry = bits.Add64(t6, l1, carry)
	t7, _ := bits.Add64(h1, 0, carry)
	low[3] = t4
	h0, l0 = bits.Mul64(a[3], b[0])
	h1, l1 = bits.Mul64(a[3], b[2])
	low[3], carry = bits.Add64(t3, l0, 0)
	t4, carry = bits.Add64(t4, h0, carry)
	t5, carry = bits.Add64(t5, l1, carry)
	t6, carry = bits.Add64(t6, h1, carry)
	t7, _ = bits.Add64(t7, 0, carry)

	// 2^256 is congruent to the complement of p. This block leaves a fifth limb of at most the complement, and top is
	// one more. The block after it is foldLimb. A call for the two would add a tenth to the time.
	h0, l0 = bits.Mul64(t5, secpComplement)
	h1, l1 = bits.Mul64(t7, secpComplement)
	t1, carry = bits.Add64(low[1], l0, 0)
	t2, carry = bits.Add64(low[2], h0, carry)
	t3, carry = bits.Add64(low[3], l1, carry)
	top, _ := bits.Add64(h1, 1, carry)
	h0, l0 = bits.Mul64(t4, secpComplement)
	h1, l1 = bits.Mul64(t6, secpComplement)
	t0, carry = bits.Add64(low[0], l0, 0)
	t1, carry = bits.Add64(t1, h0, carry)
	t2, carry = bits.Add64(t2, l1, carry)
	t3, carry = bits.Add64(t3, h1, carry)
	top, _ = bits.Add64(top, 0, carry)

	h0, l0 = bits.Mul64(top, secpComplement)
	t0, carry = bits.Add64(t0, l0, 0)
	t1, carry = bits.Add64(t1, h0, carry)
	t2, carry = bits.Add64(t2, 0, carry)
	t3, carry = bits.Add64(t3, 0, carry)
	e[0], carry = bits.Sub64(t0, secpComplement&^-carry, 0)
	e[1], carry = bits.Sub64(t1, 0, carry)
	e[2], carry = bits.Sub64(t2, 0, carry)
	e[3], _ = bits.Sub64(t3, 0, carry)
	return e
}

// squareElement computes the six products of different limbs once, and doubles their sum, which is below 2^448. Its
// stores and its reduction are those of multiplyElements.
func (e *fieldElement) squareElement(a *fieldElement) *fieldElement {
	var low [4]uint64
	h0, t1 := bits.Mul64(a[0], a[1])
	h1, l1 := bits.Mul64(a[0], a[2])
	t4, t3 := bits.Mul64(a[0], a[3])
	t2, carry := bits.Add64(l1, h0, 0)
	t3, carry = bits.Add64(t3, h1, carry)
	t4, _ = bits.Add64(t4, 0, carry)
	low[3] = t2
	h0, l0 := bits.Mul64(a[1], a[2])
	t6, t5 := bits.Mul64(a[2], a[3])
	t3, carry = bits.Add64(t3, l0, 0)
	t4, carry = bits.Add64(t4, h0, carry)
	t5, carry = bits.Add64(t5, 0, carry)
	t6, _ = bits.Add64(t6, 0, carry)
	low[3] = t3
	h0, l0 = bits.Mul64(a[1], a[3])
	t4, carry = bits.Add64(t4, l0, 0)
	t5, carry = bits.Add64(t5, h0, carry)
	t6, _ = bits.Add64(t6, 0, carry)

	low[1], carry = bits.Add64(t1, t1, 0)
	low[2], carry = bits.Add64(t2, t2, carry)
	low[3], carry = bits.Add64(t3, t3, carry)
	t4, carry = bits.Add64(t4, t4, carry)
	t5, carry = bits.Add64(t5, t5, carry)
	t6, t7 := bits.Add64(t6, t6, carry)

	h0, t0 := bits.Mul64(a[0], a[0])
	low[0] = t0
	h1, l1 = bits.Mul64(a[1], a[1])
	h2, l2 := bits.Mul64(a[2], a[2])
	h3, l3 := bits.Mul64(a[3], a[3])
	low[1], carry = bits.Add64(low[1], h0, 0)
	low[2], carry = bits.Add64(low[2], l1, carry)
	low[3], carry = bits.Add64(low[3], h1, carry)
	t4, carry = bits.Add64(t4, l2, carry)
	t5, carry = bits.Add64(t5, h2, carry)
	t6, carry = bits.Add64(t6, l3, carry)
	t7, _ = bits.Add64(t7, h3, carry)

	h0, l0 = bits.Mul64(t5, secpComplement)
	h1, l1 = bits.Mul64(t7, secpComplement)
	t1, carry = bits.Add64(low[1], l0, 0)
	t2, carry = bits.Add64(low[2], h0, carry)
	t3, carry = bits.Add64(low[3], l1, carry)
	top, _ := bits.Add64(h1, 1, carry)
	h0, l0 = bits.Mul64(t4, secpComplement)
	h1, l1 = bits.Mul64(t6, secpComplement)
	t0, carry = bits.Add64(low[0], l0, 0)
	t1, carry = bits.Add64(t1, h0, carry)
	t2, carry = bits.Add64(t2, l1, carry)
	t3, carry = bits.Add64(t3, h1, carry)
	top, _ = bits.Add64(top, 0, carry)

	h0, l0 = bits.Mul64(top, secpComplement)
	t0, carry = bits.Add64(t0, l0, 0)
	t1, carry = bits.Add64(t1, h0, carry)
	t2, carry = bits.Add64(t2, 0, carry)
	t3, carry = bits.Add64(t3, 0, carry)
	e[0], carry = bits.Sub64(t0, secpComplement&^-carry, 0)
	e[1], carry = bits.Sub64(t1, 0, carry)
	e[2], carry = bits.Sub64(t2, 0, carry)
	e[3], _ = bits.Sub64(t3, 0, carry)
	return e
}

// foldLimb stores t + t4 * 2^256 for a t4 below 2^63. That is congruent to u = t + t4 * secpComplement, which is below
// 2p. The sum of u and the complement overflows exactly if u is at least p, and its low limbs are then u - p.
func (e *fieldElement) foldLimb(t0, t1, t2, t3, t4 uint64) *fieldElement {
	high, low := bits.Mul64(t4+1, secpComplement)
	t0, carry := bits.Add64(t0, low, 0)
	t1, carry = bits.Add64(t1, high, carry)
	t2, carry = bits.Add64(t2, 0, carry)
	t3, carry = bits.Add64(t3, 0, carry)
	e[0], carry = bits.Sub64(t0, secpComplement&^-carry, 0)
	e[1], carry = bits.Sub64(t1, 0, carry)
	e[2], carry = bits.Sub64(t2, 0, carry)
	e[3], _ = bits.Sub64(t3, 0, carry)
	return e
}

// scaleElement stores a times factor, which must be below 2^63.
func (e *fieldElement) scaleElement(a *fieldElement, factor uint64) *fieldElement {
	h0, t0 := bits.Mul64(a[0], factor)
	h1, l1 := bits.Mul64(a[1], factor)
	h2, l2 := bits.Mul64(a[2], factor)
	h3, l3 := bits.Mul64(a[3], factor)
	t1, carry := bits.Add64(l1, h0, 0)
	t2, carry := bits.Add64(l2, h1, carry)
	t3, carry := bits.Add64(l3, h2, carry)
	t4, _ := bits.Add64(h3, 0, carry)
	return e.foldLimb(t0, t1, t2, t3, t4)
}

// findSquareRoot stores a^((p+1)/4), and reports whether that is a square root of a.
func (e *fieldElement) findSquareRoot(a *fieldElement) bool {
	// appendBits returns high^(2^count) * low. The exponent is 223 ones, a zero, 22 ones, and 00001100.
	appendBits := func(high fieldElement, count int, low fieldElement) fieldElement {
		for range count {
			high.squareElement(&high)
		}
		return *high.multiplyElements(&high, &low)
	}
	ones2 := appendBits(*a, 1, *a)
	ones3 := appendBits(ones2, 1, *a)
	ones11 := appendBits(appendBits(appendBits(ones3, 3, ones3), 3, ones3), 2, ones2)
	ones22 := appendBits(ones11, 11, ones11)
	ones44 := appendBits(ones22, 22, ones22)
	ones88 := appendBits(ones44, 44, ones44)
	ones223 := appendBits(appendBits(appendBits(ones88, 88, ones88), 44, ones44), 3, ones3)
	root := appendBits(appendBits(appendBits(ones223, 23, ones22), 6, ones2), 2, fieldElement{1})
	isRoot := new(fieldElement).squareElement(&root).isEqual(a)
	*e = root
	return isRoot
}
