package dkls

import (
	"encoding/binary"
	"math/bits"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// element is an integer below the group order q, least significant limb first. The VOLE uses it instead of
// group.Scalar, which converts each hash to and from Montgomery form, and reduces every product of a sum.
type element struct{ l0, l1, l2, l3 uint64 }

// The limbs of q, those of 2^256 - q, and -1/q modulo 2^64.
const (
	order0, order1, order2, order3 = 0xbfd25e8cd0364141, 0xbaaedce6af48a03b, 0xfffffffffffffffe, 0xffffffffffffffff
	complement0, complement1       = 0x402da1732fc9bebf, 0x4551231950b75fc4
	negatedOrderInverse            = 0x4b0dff665588b13f
)

// squaredRadix is 2^512 modulo q.
var squaredRadix = element{0x896cf21467d7d140, 0x741496c20e7cf878, 0xe697f5e45bcd07c6, 0x9d671cd581c69bc5}

// loadElement reads 32 big-endian bytes, which must be below q unless the caller reduces the result.
func loadElement(encoded []byte) element {
	_ = encoded[scalarSize-1]
	order := binary.BigEndian
	return element{order.Uint64(encoded[24:]), order.Uint64(encoded[16:]), order.Uint64(encoded[8:]),
		order.Uint64(encoded)}
}

func (a element) storeBytes(destination []byte) {
	_ = destination[scalarSize-1]
	binary.BigEndian.PutUint64(destination, a.l3)
	binary.BigEndian.PutUint64(destination[8:], a.l2)
	binary.BigEndian.PutUint64(destination[16:], a.l1)
	binary.BigEndian.PutUint64(destination[24:], a.l0)
}

// areScalarsCanonical reports whether each of the concatenated public scalars is below q.
func areScalarsCanonical(encoded []byte) bool {
	for ; len(encoded) > 0; encoded = encoded[scalarSize:] {
		if a := loadElement(encoded); a.l3 == order3 && a.reduceOnce(0) != a {
			return false
		}
	}
	return true
}

// reduceOnce returns a + carry·2^256 modulo q. That sum must be below 2q.
func (a element) reduceOnce(carry uint64) element {
	d0, borrow := bits.Sub64(a.l0, order0, 0)
	d1, borrow := bits.Sub64(a.l1, order1, borrow)
	d2, borrow := bits.Sub64(a.l2, order2, borrow)
	d3, borrow := bits.Sub64(a.l3, order3, borrow)
	keep := -(borrow &^ carry)
	return element{d0 ^ (d0^a.l0)&keep, d1 ^ (d1^a.l1)&keep, d2 ^ (d2^a.l2)&keep, d3 ^ (d3^a.l3)&keep}
}

func (a element) addElement(b element) element {
	s0, carry := bits.Add64(a.l0, b.l0, 0)
	s1, carry := bits.Add64(a.l1, b.l1, carry)
	s2, carry := bits.Add64(a.l2, b.l2, carry)
	s3, carry := bits.Add64(a.l3, b.l3, carry)
	return element{s0, s1, s2, s3}.reduceOnce(carry)
}

func (a element) subtractElement(b element) element {
	d0, borrow := bits.Sub64(a.l0, b.l0, 0)
	d1, borrow := bits.Sub64(a.l1, b.l1, borrow)
	d2, borrow := bits.Sub64(a.l2, b.l2, borrow)
	d3, borrow := bits.Sub64(a.l3, b.l3, borrow)
	addend := element{order0, order1, order2, order3}.applyMask(-borrow)
	d0, carry := bits.Add64(d0, addend.l0, 0)
	d1, carry = bits.Add64(d1, addend.l1, carry)
	d2, carry = bits.Add64(d2, addend.l2, carry)
	d3, _ = bits.Add64(d3, addend.l3, carry)
	return element{d0, d1, d2, d3}
}

// applyMask returns a if every bit of mask is set, and zero if none is.
func (a element) applyMask(mask uint64) element {
	return element{a.l0 & mask, a.l1 & mask, a.l2 & mask, a.l3 & mask}
}

// multiplyByRadix returns a·2^256, which cancels the division in productSum.divideByRadix.
func (a element) multiplyByRadix() element {
	var sum productSum
	sum.addProduct(a, squaredRadix)
	return sum.divideByRadix()
}

func convertScalar(s group.Scalar) element {
	encoded := s.Append(make([]byte, 0, scalarSize))
	defer clear(encoded)
	return loadElement(encoded)
}

func (a element) convertToScalar() group.Scalar {
	var encoded [scalarSize]byte
	defer clear(encoded[:])
	a.storeBytes(encoded[:])
	return reduceDigest(encoded)
}

// productSum is an unreduced sum of up to 2^32 products, least significant limb first.
type productSum [9]uint64

// multiplyAndAdd returns a·b + c + d.
func multiplyAndAdd(a, b, c, d uint64) (high, low uint64) {
	high, low = bits.Mul64(a, b)
	low, carry := bits.Add64(low, c, 0)
	high, _ = bits.Add64(high, 0, carry)
	low, carry = bits.Add64(low, d, 0)
	high, _ = bits.Add64(high, 0, carry)
	return high, low
}

func (s *productSum) addProduct(a, b element) {
	var high, carry uint64
	for i, limb := range [...]uint64{a.l0, a.l1, a.l2, a.l3} {
		high, s[i] = multiplyAndAdd(limb, b.l0, s[i], 0)
		high, s[i+1] = multiplyAndAdd(limb, b.l1, s[i+1], high)
		high, s[i+2] = multiplyAndAdd(limb, b.l2, s[i+2], high)
		high, s[i+3] = multiplyAndAdd(limb, b.l3, s[i+3], high)
		s[i+4], carry = bits.Add64(s[i+4], high, carry)
	}
	s[8] += carry
}

// divideByRadix returns the sum divided by 2^256 modulo q (Montgomery reduction), and resets the sum to zero.
func (s *productSum) divideByRadix() element {
	var high, carry uint64
	for i := range 4 {
		factor := s[i] * negatedOrderInverse
		high, _ = multiplyAndAdd(factor, order0, s[i], 0)
		high, s[i+1] = multiplyAndAdd(factor, order1, s[i+1], high)
		high, s[i+2] = multiplyAndAdd(factor, order2, s[i+2], high)
		high, s[i+3] = multiplyAndAdd(factor, order3, s[i+3], high)
		s[i+4], carry = bits.Add64(s[i+4], high, carry)
	}
	// The top limb counts multiples of 2^256, which equals 2^128 + complement modulo q.
	var result element
	top := s[8] + carry
	high, result.l0 = multiplyAndAdd(top, complement0, s[4], 0)
	high, result.l1 = multiplyAndAdd(top, complement1, s[5], high)
	result.l2, carry = bits.Add64(s[6], top+high, 0)
	result.l3, carry = bits.Add64(s[7], 0, carry)
	*s = productSum{}
	return result.reduceOnce(carry)
}

// reduceSum returns the sum modulo q, and resets it to zero.
func (s *productSum) reduceSum() element { return s.divideByRadix().multiplyByRadix() }
