package vss

import (
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// MaxInterpolationIndex limits the indices of this file's functions, which must also be positive and distinct.
const MaxInterpolationIndex = 255

// smallIntegers holds functions of the integers from 0 to MaxInterpolationIndex, so that interpolation inverts nothing.
type smallIntegers struct{ values, inverses, factorials, inverseFactorials []group.Scalar }

var getSmallIntegers = map[group.ID]func() *smallIntegers{
	group.Ed25519:   sync.OnceValue(func() *smallIntegers { return newSmallIntegers(group.Ed25519Group) }),
	group.Secp256k1: sync.OnceValue(func() *smallIntegers { return newSmallIntegers(group.Secp256k1Group) }),
}

func newSmallIntegers(g group.Group) *smallIntegers {
	const count = MaxInterpolationIndex + 1
	s := &smallIntegers{group.NewScalars(g, count), group.NewScalars(g, count), group.NewScalars(g, count),
		group.NewScalars(g, count)}
	s.factorials[0].SetUint64(1)
	for n := 1; n < count; n++ {
		s.factorials[n].Multiply(s.factorials[n-1], s.values[n].SetUint64(uint64(n)))
	}
	s.inverseFactorials[count-1].Invert(s.factorials[count-1])
	for n := count - 1; n > 0; n-- {
		s.inverseFactorials[n-1].Multiply(s.inverseFactorials[n], s.values[n])
		s.inverses[n].Multiply(s.inverseFactorials[n], s.factorials[n-1])
	}
	return s
}

// ComputeLagrangeFractions returns the results of ComputeLagrangeWeights as numerators[i] * factor. The numerators are
// short integers or their negations, and factor is nil if it is 1. With the largest index n, and m ranging over the
// missing indices below n, the weight of index i is (-1)^(i-1) * binomial(n, i) * the product of (m - i) / m.
func ComputeLagrangeFractions(g group.Group, indices []int) (numerators []group.Scalar, factor group.Scalar) {
	if len(indices) == 0 {
		return nil, nil
	}
	small, largest := getSmallIntegers[g.GetID()](), slices.Max(indices)
	var missing []int
	for index := 1; index < largest; index++ {
		if slices.Contains(indices, index) {
			continue
		}
		if missing = append(missing, index); factor == nil {
			factor = g.NewScalar().SetUint64(1)
		}
		factor.Multiply(factor, small.inverses[index])
	}
	numerators, term := group.NewScalars(g, len(indices)), g.NewScalar()
	for position, index := range indices {
		numerator := numerators[position].Multiply(small.factorials[largest], small.inverseFactorials[index])
		numerator.Multiply(numerator, small.inverseFactorials[largest-index])
		word, isNegative := uint64(1), index%2 == 0 // The product stays in a machine word while it fits.
		for _, other := range missing {
			if bits.Len64(word)+bits.Len(MaxInterpolationIndex) > bits.Len64(math.MaxUint64) {
				numerator.Multiply(numerator, term.SetUint64(word))
				word = 1
			}
			word, isNegative = word*uint64(max(other-index, index-other)), isNegative != (other < index)
		}
		if numerator.Multiply(numerator, term.SetUint64(word)); isNegative {
			numerator.Negate(numerator)
		}
	}
	return numerators, factor
}

// ComputeLagrangeWeights returns the weights that interpolate a polynomial at zero from its values at indices.
func ComputeLagrangeWeights(g group.Group, indices []int) []group.Scalar {
	weights, factor := ComputeLagrangeFractions(g, indices)
	if factor != nil {
		for _, weight := range weights {
			weight.Multiply(weight, factor)
		}
	}
	return weights
}

// Interpolate returns the constant term of the polynomial whose value at indices[i] is shares[i].
func Interpolate(g group.Group, indices []int, shares []group.Scalar) group.Scalar {
	secret := g.NewScalar()
	for i, weight := range ComputeLagrangeWeights(g, indices) {
		secret.Add(secret, weight.Multiply(weight, shares[i]))
	}
	return secret
}

// InterpolateRows is Interpolate for each column of public points. rows has one row per index.
func InterpolateRows(g group.Group, indices []int, rows [][]group.Point) []group.Point {
	numerators, factor := ComputeLagrangeFractions(g, indices)
	sums := group.CombineRowsByScalars(g, numerators, rows)
	if factor != nil {
		for column := range sums {
			sums[column] = g.MultiplyMany([]group.Scalar{factor}, sums[column:column+1])
		}
	}
	return sums
}

// ConvertCoefficientWeights returns the weights of a polynomial's values at indices, which must ascend, whose sum
// equals that of its coefficients under coefficientWeights. That holds for every polynomial with len(indices)
// coefficients, so it solves a Vandermonde system, by the method of Björck and Pereyra.
func ConvertCoefficientWeights(g group.Group, indices []int, coefficientWeights []group.Scalar) []group.Scalar {
	small, weights, term := getSmallIntegers[g.GetID()](), group.NewScalars(g, len(indices)), g.NewScalar()
	for i, weight := range weights {
		weight.Set(coefficientWeights[i])
	}
	last := len(indices) - 1
	for k := range last {
		for i := last; i > k; i-- {
			weights[i].Subtract(weights[i], term.Multiply(weights[i-1], small.values[indices[k]]))
		}
	}
	for k := last - 1; k >= 0; k-- {
		for i := k + 1; i <= last; i++ {
			weights[i].Multiply(weights[i], small.inverses[indices[i]-indices[i-k-1]])
			weights[i-1].Subtract(weights[i-1], weights[i])
		}
	}
	return weights
}
