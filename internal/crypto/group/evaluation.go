package group

import (
	"math/bits"
	"slices"
)

// ScalePoint stores a small positive public factor times point in product, which must be another variable.
// It uses signed binary digits, so that 31 costs one subtraction instead of four additions.
func ScalePoint(product, point Point, factor int) Point {
	switch exponent := bits.TrailingZeros(uint(factor)); {
	case factor == 1:
		return product.Set(point)
	case exponent > 0:
		return product.MultiplyByPowerOfTwo(exponent, ScalePoint(product, point, factor>>exponent))
	case factor%8 == 7:
		return product.Subtract(ScalePoint(product, point, factor+1), point)
	default:
		return product.Add(ScalePoint(product, point, factor-1), point)
	}
}

// SumPowers returns the sum of base^(i+1) * points[i] for a small positive public base.
// It uses Horner's rule, which needs about six point additions per term.
func SumPowers(g Group, points []Point, base int) Point {
	sum, term := g.NewPoint(), g.NewPoint()
	for _, point := range slices.Backward(points) {
		ScalePoint(sum, term.Add(sum, point), base)
	}
	return sum
}
