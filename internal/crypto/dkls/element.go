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
	sum.addProduct(&a, &squaredRadix)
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

// accumulator is an integer of three limbs.
type accumulator struct{ low, middle, high uint64 }

func (s accumulator) addProduct(a, b uint64) accumulator {
	high, low := bits.Mul64(a, b)
	low, carry := bits.Add64(s.low, low, 0)
	s.middle, carry = bits.Add64(s.middle, high, carry)
	s.high, _ = bits.Add64(s.high, 0, carry)
	return accumulator{low, s.middle, s.high}
}

// addCarry adds previous divided by 2^64.
func (s accumulator) addCarry(previous accumulator) accumulator {
	low, carry := bits.Add64(s.low, previous.middle, 0)
	s.middle, carry = bits.Add64(s.middle, previous.high, carry)
	s.high, _ = bits.Add64(s.high, 0, carry)
	return accumulator{low, s.middle, s.high}
}

// productSum is an unreduced sum of up to 2^32 products. Accumulator k has the weight 2^(64k), so that no carry chain
// is longer than three limbs.
type productSum [7]accumulator

// addProduct also takes integers that are not below q.
func (s *productSum) addProduct(a, b *element) {
	s[0] = s[0].addProduct(a.l0, b.l0)
	s[1] = s[1].addProduct(a.l0, b.l1).addProduct(a.l1, b.l0)
	s[2] = s[2].addProduct(a.l0, b.l2).addProduct(a.l1, b.l1).addProduct(a.l2, b.l0)
	s[3] = s[3].addProduct(a.l0, b.l3).addProduct(a.l1, b.l2).addProduct(a.l2, b.l1).addProduct(a.l3, b.l0)
	s[4] = s[4].addProduct(a.l1, b.l3).addProduct(a.l2, b.l2).addProduct(a.l3, b.l1)
	s[5] = s[5].addProduct(a.l2, b.l3).addProduct(a.l3, b.l2)
	s[6] = s[6].addProduct(a.l3, b.l3)
}

// addMultiple adds a times factor.
func (s *productSum) addMultiple(a *element, factor uint64) {
	s[0], s[1] = s[0].addProduct(a.l0, factor), s[1].addProduct(a.l1, factor)
	s[2], s[3] = s[2].addProduct(a.l2, factor), s[3].addProduct(a.l3, factor)
}

// divideByRadix returns the sum divided by 2^256 modulo q (Montgomery reduction), and resets the sum to zero.
func (s *productSum) divideByRadix() element {
	// The limbs f0 to f3 form the multiple of q whose addition clears the lowest four limbs.
	f0 := s[0].low * negatedOrderInverse
	sum := s[1].addCarry(s[0].addProduct(f0, order0)).addProduct(f0, order1)
	f1 := sum.low * negatedOrderInverse
	sum = s[2].addCarry(sum.addProduct(f1, order0)).addProduct(f0, order2).addProduct(f1, order1)
	f2 := sum.low * negatedOrderInverse
	sum = s[3].addCarry(sum.addProduct(f2, order0)).addProduct(f0, order3).addProduct(f1, order2).addProduct(f2, order1)
	f3 := sum.low * negatedOrderInverse
	sum = s[4].addCarry(sum.addProduct(f3, order0)).addProduct(f1, order3).addProduct(f2, order2).addProduct(f3, order1)
	result := element{l0: sum.low}
	sum = s[5].addCarry(sum).addProduct(f2, order3).addProduct(f3, order2)
	result.l1 = sum.low
	sum = s[6].addCarry(sum).addProduct(f3, order3)
	*s = productSum{}

	// The top limb counts multiples of 2^256, which equals 2^128 + complement modulo q.
	folded := accumulator{}.addProduct(sum.high, complement0)
	upper := accumulator{middle: sum.high}.addCarry(folded).addProduct(sum.high, complement1)
	var carry uint64
	result.l0, carry = bits.Add64(result.l0, folded.low, 0)
	result.l1, carry = bits.Add64(result.l1, upper.low, carry)
	result.l2, carry = bits.Add64(sum.low, upper.middle, carry)
	result.l3, carry = bits.Add64(sum.middle, 0, carry)
	return result.reduceOnce(carry)
}

// reduceSum returns the sum modulo q, and resets it to zero.
func (s *productSum) reduceSum() element { return s.divideByRadix().multiplyByRadix() }
