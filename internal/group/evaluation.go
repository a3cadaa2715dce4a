package group

import (
	"math/bits"
	"slices"
)

// additivePoint is Point or *hintedEdwardsPoint.
type additivePoint[P any] interface {
	Set(p P) P
	Add(p, q P) P
	Subtract(p, q P) P
	MultiplyByPowerOfTwo(exponent int, p P) P
}

// ScalePoint stores a small positive public factor times point in product, which must be another variable.
// It uses signed binary digits, so that 31 costs one subtraction instead of four additions.
func ScalePoint[P additivePoint[P]](product, point P, factor int) P {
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

// sumPowers uses Horner's rule, which needs about six point additions per term for a small base.
func sumPowers[P additivePoint[P]](newIdentity func() P, points []P, base int) P {
	sum, term := newIdentity(), newIdentity()
	for _, point := range slices.Backward(points) {
		ScalePoint(sum, term.Add(sum, point), base)
	}
	return sum
}

// SumPowers returns the sum of base^(i+1) * points[i] for a small positive public base.
func SumPowers(g Group, points []Point, base int) Point { return sumPowers(g.NewPoint, points, base) }

// SumEncodedPowers returns what DecodePoints and SumPowers return, whatever hints holds.
func SumEncodedPowers(g Group, encoded, hints []byte, base int) (Point, error) {
	if g.GetID() == Ed25519 {
		if points := decodeHintedEdwardsPoints(encoded, hints); points != nil {
			return sumPowers(newHintedEdwardsIdentity, points, base).convertToPoint(), nil
		}
	}
	points, err := DecodeHintedPoints(g, encoded, hints)
	if err != nil {
		return nil, err
	}
	return SumPowers(g, points, base), nil
}
