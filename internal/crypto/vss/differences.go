package vss

import "slices"

// summand is group.Scalar or group.Point.
type summand[T any] interface {
	Set(a T) T
	Add(a, b T) T
}

// tabulatePolynomial returns the values at 1 to count of a polynomial with at least one coefficient.
// It converts the polynomial to its forward differences at zero, after which a value costs only
// additions. scaleValue stores value times a factor below len(coefficients) in product.
func tabulatePolynomial[T summand[T]](
	coefficients []T, count int, newZero func() T, scaleValue func(product, value T, factor int) T,
) []T {
	differences, sum := make([]T, 0, len(coefficients)), newZero()
	// Horner's rule: multiplying by x turns difference k into k times the sum of the differences k and k - 1.
	for _, coefficient := range slices.Backward(coefficients) {
		differences = append(differences, newZero())
		for k := len(differences) - 1; k > 0; k-- {
			scaleValue(differences[k], sum.Add(differences[k], differences[k-1]), k)
		}
		differences[0].Set(coefficient)
	}
	values := make([]T, count)
	for index := range values {
		for k := range min(len(differences)-1, count-index) {
			differences[k].Add(differences[k], differences[k+1])
		}
		values[index] = newZero().Set(differences[0])
	}
	return values
}
