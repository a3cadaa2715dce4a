package group

import (
	"math/big"
	"math/bits"
)

// publicElement is an integer below secp256k1's field prime p, least significant limb first. Its methods run in
// variable time, so it must never hold a secret. They use the special form of p, which makes them about twice as fast
// as the library's Montgomery arithmetic (journal/public-field.md). The receiver may alias an operand.
type publicElement [4]uint64

// secpComplement is 2^256 - p.
const secpComplement = 1<<32 + 977

var (
	secpPrime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 256), big.NewInt(secpComplement))
	// The library stores x as x * 2^256 modulo p.
	secpRadix        = publicElement{secpComplement}
	secpRadixInverse = *new(publicElement).invertElement(&secpRadix)
)

func (e *publicElement) loadElement(a *secpElement) *publicElement {
	return e.multiplyElements((*publicElement)(a), &secpRadixInverse)
}

func (e *publicElement) storeElement(dst *secpElement) {
	(*publicElement)(dst).multiplyElements(e, &secpRadix)
}

func (e *publicElement) isZero() bool { return e[0]|e[1]|e[2]|e[3] == 0 }

func (e *publicElement) isEqual(a *publicElement) bool {
	return areLimbsEqual((*limbBlock)(e), (*limbBlock)(a))
}

// setReduced stores carry * 2^256 + r, which must be below 2p. That is at least p exactly if it reaches 2^256 with the
// complement of p.
func (e *publicElement) setReduced(r0, r1, r2, r3, carry uint64) *publicElement {
	_, overflow := bits.Add64(r0, secpComplement, 0)
	_, overflow = bits.Add64(r1&r2&r3, 0, overflow)
	e[0], carry = bits.Add64(r0, secpComplement&-(carry|overflow), 0)
	e[1], carry = bits.Add64(r1, 0, carry)
	e[2], carry = bits.Add64(r2, 0, carry)
	e[3], _ = bits.Add64(r3, 0, carry)
	return e
}

func (e *publicElement) addElements(a, b *publicElement) *publicElement {
	r0, carry := bits.Add64(a[0], b[0], 0)
	r1, carry := bits.Add64(a[1], b[1], carry)
	r2, carry := bits.Add64(a[2], b[2], carry)
	r3, carry := bits.Add64(a[3], b[3], carry)
	return e.setReduced(r0, r1, r2, r3, carry)
}

func (e *publicElement) subtractElements(a, b *publicElement) *publicElement {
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

func (e *publicElement) negateElement(a *publicElement) *publicElement {
	return e.subtractElements(&publicElement{}, a)
}

// multiplyElements repeats the block of a row, because the compiler does not inline a function of that size. A block
// adds a limb times four limbs to four limbs. The sum is below 2^320, so its highest limb cannot overflow.
func (e *publicElement) multiplyElements(a, b *publicElement) *publicElement {
	h0, t0 := bits.Mul64(a[0], b[0])
	h1, l1 := bits.Mul64(a[0], b[1])
	h2, l2 := bits.Mul64(a[0], b[2])
	h3, l3 := bits.Mul64(a[0], b[3])
	t1, carry := bits.Add64(l1, h0, 0)
	t2, carry := bits.Add64(l2, h1, carry)
	t3, carry := bits.Add64(l3, h2, carry)
	t4, _ := bits.Add64(h3, 0, carry)

	h0, l0 := bits.Mul64(a[1], b[0])
	h1, l1 = bits.Mul64(a[1], b[1])
	h2, l2 = bits.Mul64(a[1], b[2])
	h3, l3 = bits.Mul64(a[1], b[3])
	l1, carry = bits.Add64(l1, h0, 0)
	l2, carry = bits.Add64(l2, h1, carry)
	l3, carry = bits.Add64(l3, h2, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	t1, carry = bits.Add64(t1, l0, 0)
	t2, carry = bits.Add64(t2, l1, carry)
	t3, carry = bits.Add64(t3, l2, carry)
	t4, carry = bits.Add64(t4, l3, carry)
	t5, _ := bits.Add64(h3, 0, carry)

	h0, l0 = bits.Mul64(a[2], b[0])
	h1, l1 = bits.Mul64(a[2], b[1])
	h2, l2 = bits.Mul64(a[2], b[2])
	h3, l3 = bits.Mul64(a[2], b[3])
	l1, carry = bits.Add64(l1, h0, 0)
	l2, carry = bits.Add64(l2, h1, carry)
	l3, carry = bits.Add64(l3, h2, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	t2, carry = bits.Add64(t2, l0, 0)
	t3, carry = bits.Add64(t3, l1, carry)
	t4, carry = bits.Add64(t4, l2, carry)
	t5, carry = bits.Add64(t5, l3, carry)
	t6, _ := bits.Add64(h3, 0, carry)

	h0, l0 = bits.Mul64(a[3], b[0])
	h1, l1 = bits.Mul64(a[3], b[1])
	h2, l2 = bits.Mul64(a[3], b[2])
	h3, l3 = bits.Mul64(a[3], b[3])
	l1, carry = bits.Add64(l1, h0, 0)
	l2, carry = bits.Add64(l2, h1, carry)
	l3, carry = bits.Add64(l3, h2, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	t3, carry = bits.Add64(t3, l0, 0)
	t4, carry = bits.Add64(t4, l1, carry)
	t5, carry = bits.Add64(t5, l2, carry)
	t6, carry = bits.Add64(t6, l3, carry)
	t7, _ := bits.Add64(h3, 0, carry)

	// 2^256 is congruent to the complement of p. After this block, t4 is below 2^33.
	h0, l0 = bits.Mul64(t4, secpComplement)
	h1, l1 = bits.Mul64(t5, secpComplement)
	h2, l2 = bits.Mul64(t6, secpComplement)
	h3, l3 = bits.Mul64(t7, secpComplement)
	l1, carry = bits.Add64(l1, h0, 0)
	l2, carry = bits.Add64(l2, h1, carry)
	l3, carry = bits.Add64(l3, h2, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	t0, carry = bits.Add64(t0, l0, 0)
	t1, carry = bits.Add64(t1, l1, carry)
	t2, carry = bits.Add64(t2, l2, carry)
	t3, carry = bits.Add64(t3, l3, carry)
	t4, _ = bits.Add64(h3, 0, carry)

	h0, l0 = bits.Mul64(t4, secpComplement)
	t0, carry = bits.Add64(t0, l0, 0)
	t1, carry = bits.Add64(t1, h0, carry)
	t2, carry = bits.Add64(t2, 0, carry)
	t3, carry = bits.Add64(t3, 0, carry)
	if carry != 0 || t3 == 1<<64-1 {
		return e.setReduced(t0, t1, t2, t3, carry)
	}
	e[0], e[1], e[2], e[3] = t0, t1, t2, t3
	return e
}

func (e *publicElement) squareElement(a *publicElement) *publicElement {
	return e.multiplyElements(a, a)
}

// findSquareRoot stores a^((p+1)/4), and reports whether that is a square root of a.
func (e *publicElement) findSquareRoot(a *publicElement) bool {
	// appendBits returns high^(2^count) * low. The exponent is 223 ones, a zero, 22 ones, and 00001100.
	appendBits := func(high publicElement, count int, low publicElement) publicElement {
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
	root := appendBits(appendBits(appendBits(ones223, 23, ones22), 6, ones2), 2, publicElement{1})
	isRoot := new(publicElement).squareElement(&root).isEqual(a)
	*e = root
	return isRoot
}

// invertElement takes a nonzero element.
func (e *publicElement) invertElement(a *publicElement) *publicElement {
	var encoded [32]byte
	value := new(big.Int).SetBytes(appendLimbs(encoded[:0], (*limbBlock)(a)))
	value.ModInverse(value, secpPrime).FillBytes(encoded[:])
	*e = loadLimbs(&encoded)
	return e
}
