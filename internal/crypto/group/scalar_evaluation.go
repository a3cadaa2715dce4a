package group

import "math/bits"

// wideInteger is an integer of 512 bits, least significant limb first.
type wideInteger [8]uint64

// TabulateScalars returns the values at 1 to count of a polynomial with at least one coefficient, constant term first.
// It applies Horner's rule to plain integers, and reduces them only before they can overflow. Its running time depends
// only on count and on the number of coefficients.
func TabulateScalars(g Group, coefficients []Scalar, count int) []Scalar {
	integers, values, field := listIntegers(g, coefficients), NewScalars(g, count), &scalarFields[g.GetID()]
	defer clear(integers)
	for index, value := range values {
		// A step keeps the sum below 2^(256 + factorBits * stepCount), because the factor is below 2^factorBits.
		factor, stepCount := uint64(index+1), 0
		maxStepCount := 8 * ScalarSize / bits.Len64(factor)
		var sum wideInteger
		reduced := getInteger(g.GetID(), value)
		for degree := len(integers) - 1; degree >= 0; degree-- {
			if stepCount == maxStepCount {
				field.reduceInteger(reduced, &sum)
				sum, stepCount = wideInteger{reduced[0], reduced[1], reduced[2], reduced[3]}, 0
			}
			sum.multiplyAdd(factor, &integers[degree])
			stepCount++
		}
		field.reduceInteger(reduced, &sum)
	}
	return values
}

// multiplyAdd replaces n by n * factor + addend, which must fit.
func (n *wideInteger) multiplyAdd(factor uint64, addend *uint256) {
	h0, t0 := bits.Mul64(n[0], factor)
	h1, t1 := bits.Mul64(n[1], factor)
	h2, t2 := bits.Mul64(n[2], factor)
	h3, t3 := bits.Mul64(n[3], factor)
	t1, carry := bits.Add64(t1, h0, 0)
	t2, carry = bits.Add64(t2, h1, carry)
	t3, carry = bits.Add64(t3, h2, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	n[0], carry = bits.Add64(t0, addend[0], 0)
	n[1], carry = bits.Add64(t1, addend[1], carry)
	n[2], carry = bits.Add64(t2, addend[2], carry)
	n[3], carry = bits.Add64(t3, addend[3], carry)
	h3, _ = bits.Add64(h3, 0, carry)
	h0, t0 = bits.Mul64(n[4], factor)
	h1, t1 = bits.Mul64(n[5], factor)
	h2, t2 = bits.Mul64(n[6], factor)
	t3 = n[7] * factor
	n[4], carry = bits.Add64(t0, h3, 0)
	n[5], carry = bits.Add64(t1, h0, carry)
	n[6], carry = bits.Add64(t2, h1, carry)
	n[7], _ = bits.Add64(t3, h2, carry)
}
