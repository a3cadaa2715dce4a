package group

import (
	"math/bits"
	"slices"
)

// publicPoint is Point or *jacobianPoint.
type publicPoint[T any] interface {
	Set(a T) T
	Add(a, b T) T
	Subtract(a, b T) T
	MultiplyByPowerOfTwo(exponent int, p T) T
}

// scalePoint stores a small positive public factor times point in product, which must be another variable.
// It uses signed binary digits, so that 31 costs one subtraction instead of four additions.
func scalePoint[T publicPoint[T]](product, point T, factor int) T {
	switch exponent := bits.TrailingZeros(uint(factor)); {
	case factor == 1:
		return product.Set(point)
	case exponent > 0:
		return product.MultiplyByPowerOfTwo(exponent, scalePoint(product, point, factor>>exponent))
	case factor%8 == 7:
		return product.Subtract(scalePoint(product, point, factor+1), point)
	default:
		return product.Add(scalePoint(product, point, factor-1), point)
	}
}

// SumPowers returns the sum of base^(i+1) * points[i] for a small positive base. It uses Horner's rule, which needs
// about six point additions per term. It runs in variable time, so all arguments must be public.
func SumPowers(g Group, points []Point, base int) Point {
	if g.GetID() == Secp256k1 {
		return sumPowers(loadJacobianPoints(points), base, newJacobianPoint).convertToPoint()
	}
	return sumPowers(points, base, g.NewPoint)
}

func sumPowers[T publicPoint[T]](points []T, base int, newIdentity func() T) T {
	sum, term := newIdentity(), newIdentity()
	for _, point := range slices.Backward(points) {
		scalePoint(sum, term.Add(sum, point), base)
	}
	return sum
}

// TabulatePoints is TabulateScalars for public points, in variable time.
func TabulatePoints(g Group, coefficients []Point, count int) []Point {
	if g.GetID() != Secp256k1 {
		return tabulatePolynomial(coefficients, count, g.NewPoint)
	}
	points := make([]Point, count)
	for i, value := range tabulatePolynomial(loadJacobianPoints(coefficients), count, newJacobianPoint) {
		points[i] = value.convertToPoint()
	}
	return points
}

// tabulatePolynomial converts the polynomial to its forward differences at zero, after which a value costs only
// additions.
func tabulatePolynomial[T publicPoint[T]](coefficients []T, count int, newZero func() T) []T {
	differences, sum := make([]T, 0, len(coefficients)), newZero()
	// Horner's rule: multiplying by x turns difference k into k times the sum of the differences k and k - 1.
	for _, coefficient := range slices.Backward(coefficients) {
		differences = append(differences, newZero())
		for k := len(differences) - 1; k > 0; k-- {
			scalePoint(differences[k], sum.Add(differences[k], differences[k-1]), k)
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
