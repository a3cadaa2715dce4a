package group

import "math/bits"

// scalarField is the arithmetic modulo a group's order q, on integers below q and in constant time. A result may alias
// an operand. Unlike the libraries' Montgomery forms, plain integers need no conversion, and most scalars are only
// hashed, added and encoded. journal/plain-scalars.md derives the bounds.
type scalarField struct {
	order uint256
	// 2^256 is congruent to C = 2^128 + complement, or to -C if negationMask has all bits set.
	complement   [2]uint64
	negationMask uint64
	// q * 2^spareBitCount differs from 2^256 by C.
	spareBitCount uint
	// bias is q + C + 1 with a negationMask, and otherwise zero.
	bias uint256
}

var scalarFields = [...]scalarField{
	Ed25519: {order: uint256{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60},
		complement: [2]uint64{0x812631a5cf5d3ed0, 0x4def9dea2f79cd65}, negationMask: 1<<64 - 1, spareBitCount: 4,
		bias: uint256{0xd93894c02c5312be, 0x62ce97c8d2716a3b, 0x1, 0x1000000000000000}},
	Secp256k1: {order: uint256{0xbfd25e8cd0364141, 0xbaaedce6af48a03b, 1<<64 - 2, 1<<64 - 1},
		complement: [2]uint64{0x402da1732fc9bebf, 0x4551231950b75fc4}},
}

// setReduced stores carry * 2^256 + r, which must be below 2q.
func (f *scalarField) setReduced(dst *uint256, r0, r1, r2, r3, carry uint64) {
	d0, borrow := bits.Sub64(r0, f.order[0], 0)
	d1, borrow := bits.Sub64(r1, f.order[1], borrow)
	d2, borrow := bits.Sub64(r2, f.order[2], borrow)
	d3, borrow := bits.Sub64(r3, f.order[3], borrow)
	isBelow := -(borrow &^ carry) // This is a mask.
	dst[0], dst[1], dst[2], dst[3] = d0^(d0^r0)&isBelow, d1^(d1^r1)&isBelow, d2^(d2^r2)&isBelow, d3^(d3^r3)&isBelow
}

func (f *scalarField) addIntegers(dst, a, b *uint256) {
	r0, carry := bits.Add64(a[0], b[0], 0)
	r1, carry := bits.Add64(a[1], b[1], carry)
	r2, carry := bits.Add64(a[2], b[2], carry)
	r3, carry := bits.Add64(a[3], b[3], carry)
	f.setReduced(dst, r0, r1, r2, r3, carry)
}

func (f *scalarField) subtractIntegers(dst, a, b *uint256) {
	r0, borrow := bits.Sub64(a[0], b[0], 0)
	r1, borrow := bits.Sub64(a[1], b[1], borrow)
	r2, borrow := bits.Sub64(a[2], b[2], borrow)
	r3, borrow := bits.Sub64(a[3], b[3], borrow)
	r0, carry := bits.Add64(r0, f.order[0]&-borrow, 0)
	r1, carry = bits.Add64(r1, f.order[1]&-borrow, carry)
	r2, carry = bits.Add64(r2, f.order[2]&-borrow, carry)
	r3, _ = bits.Add64(r3, f.order[3]&-borrow, carry)
	dst[0], dst[1], dst[2], dst[3] = r0, r1, r2, r3
}

func (f *scalarField) multiplyIntegers(dst, a, b *uint256) {
	var product wideInteger
	for index, limb := range b {
		addRow((*[5]uint64)(product[index:]), a, limb)
	}
	f.reduceInteger(dst, &product)
}

// addRow replaces sum, whose last limb it ignores, by that plus a times factor. The result is below 2^320.
func addRow(sum *[5]uint64, a *uint256, factor uint64) {
	h0, l0 := bits.Mul64(a[0], factor)
	h1, l1 := bits.Mul64(a[1], factor)
	h2, l2 := bits.Mul64(a[2], factor)
	h3, l3 := bits.Mul64(a[3], factor)
	l1, carry := bits.Add64(l1, h0, 0)
	l2, carry = bits.Add64(l2, h1, carry)
	l3, carry = bits.Add64(l3, h2, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	l0, carry = bits.Add64(l0, sum[0], 0)
	l1, carry = bits.Add64(l1, sum[1], carry)
	l2, carry = bits.Add64(l2, sum[2], carry)
	l3, carry = bits.Add64(l3, sum[3], carry)
	h3, _ = bits.Add64(h3, 0, carry)
	sum[0], sum[1], sum[2], sum[3], sum[4] = l0, l1, l2, l3, h3
}

// multiplyByComplement returns C * (high * 2^64 + low), least significant limb first. It is below 2^257.
func (f *scalarField) multiplyByComplement(low, high uint64) (r0, r1, r2, r3, r4 uint64) {
	r1, r0 = bits.Mul64(low, f.complement[0])
	r3, r2 = bits.Mul64(high, f.complement[1])
	h0, l0 := bits.Mul64(low, f.complement[1])
	h1, l1 := bits.Mul64(high, f.complement[0])
	r1, carry := bits.Add64(r1, l0, 0)
	r2, carry = bits.Add64(r2, h0, carry)
	r3, _ = bits.Add64(r3, 0, carry)
	r1, carry = bits.Add64(r1, l1, 0)
	r2, carry = bits.Add64(r2, h1, carry)
	r3, _ = bits.Add64(r3, 0, carry)
	r2, carry = bits.Add64(r2, low, 0)
	r3, r4 = bits.Add64(r3, high, carry)
	return r0, r1, r2, r3, r4
}

// reduceInteger stores n modulo q. With u = C * (n >> 256) and v = C * (u >> 256), n is congruent to v, plus its own
// low 256 bits, plus or minus those of u.
func (f *scalarField) reduceInteger(dst *uint256, n *wideInteger) {
	// C is below 1.4 * 2^128, so u is below 2^385 and v below 2^257.
	u0, u1, u2, u3, u4 := f.multiplyByComplement(n[4], n[5])
	l0, l1, l2, u5, u6 := f.multiplyByComplement(n[6], n[7])
	u2, carry := bits.Add64(u2, l0, 0)
	u3, carry = bits.Add64(u3, l1, carry)
	u4, carry = bits.Add64(u4, l2, carry)
	u5, carry = bits.Add64(u5, 0, carry)
	u6 += carry
	t0, t1, t2, t3, t4 := f.multiplyByComplement(u4, u5)
	t2, carry = bits.Add64(t2, f.complement[0]&-u6, 0)
	t3, carry = bits.Add64(t3, f.complement[1]&-u6, carry)
	t4, _ = bits.Add64(t4, u6, carry)

	t0, carry = bits.Add64(t0, n[0], 0)
	t1, carry = bits.Add64(t1, n[1], carry)
	t2, carry = bits.Add64(t2, n[2], carry)
	t3, carry = bits.Add64(t3, n[3], carry)
	t4, _ = bits.Add64(t4, 0, carry)
	// The inverted bits are 2^256 - 1 minus the bits, and the bias cancels the first two terms.
	t0, carry = bits.Add64(t0, u0^f.negationMask, 0)
	t1, carry = bits.Add64(t1, u1^f.negationMask, carry)
	t2, carry = bits.Add64(t2, u2^f.negationMask, carry)
	t3, carry = bits.Add64(t3, u3^f.negationMask, carry)
	t4, _ = bits.Add64(t4, 0, carry)
	t0, carry = bits.Add64(t0, f.bias[0], 0)
	t1, carry = bits.Add64(t1, f.bias[1], carry)
	t2, carry = bits.Add64(t2, f.bias[2], carry)
	t3, carry = bits.Add64(t3, f.bias[3], carry)
	t4, _ = bits.Add64(t4, 0, carry)

	// The quotient is t / q or one less. If q exceeds a power of two, t's top bits can be one too many, and the bias
	// keeps them positive.
	var multiple [5]uint64
	addRow(&multiple, &f.order, t4<<f.spareBitCount+t3>>(64-f.spareBitCount)+f.negationMask)
	t0, borrow := bits.Sub64(t0, multiple[0], 0)
	t1, borrow = bits.Sub64(t1, multiple[1], borrow)
	t2, borrow = bits.Sub64(t2, multiple[2], borrow)
	t3, borrow = bits.Sub64(t3, multiple[3], borrow)
	t4, _ = bits.Sub64(t4, multiple[4], borrow)
	f.setReduced(dst, t0, t1, t2, t3, t4)
}
