// Package vss implements Feldman verifiable secret sharing and the Schnorr and
// Chaum-Pedersen proofs that accompany it. docs/cryptography.md specifies the
// encodings and equations.
package vss

import (
	"fmt"
	"math/bits"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// Polynomial holds secret coefficients, constant term first.
type Polynomial []group.Scalar

// Evaluate returns the share with the given non-negative index.
func (p Polynomial) Evaluate(g group.Group, index int) group.Scalar {
	x := g.NewScalar().SetUint64(uint64(index))
	value := g.NewScalar()
	for i := len(p) - 1; i >= 0; i-- {
		value.Multiply(value, x).Add(value, p[i])
	}
	return value
}

// ListShares returns the shares with the indices 1 to count.
func (p Polynomial) ListShares(g group.Group, count int) []group.Scalar {
	return group.TabulateScalars(g, p, count)
}

// Commit returns the Feldman commitments to the coefficients.
func (p Polynomial) Commit(g group.Group) Commitments {
	return group.MultiplyBaseEach(g, p)
}

// Commitments holds each coefficient times the generator, constant term first.
type Commitments []group.Point

// DecodeCommitments parses exactly count concatenated wire points.
func DecodeCommitments(g group.Group, encoded []byte, count int) (Commitments, error) {
	return DecodeHintedCommitments(g, encoded, nil, count)
}

// DecodeHintedCommitments is DecodeCommitments with the untrusted hints of group.DecodeHintedPoints.
func DecodeHintedCommitments(g group.Group, encoded, hints []byte, count int) (Commitments, error) {
	size := g.GetPointSize()
	if len(encoded)%size != 0 || len(encoded)/size != count {
		return nil, fmt.Errorf("commitments are %d bytes, expected %d points of %d bytes", len(encoded), count, size)
	}
	commitments, err := group.DecodeHintedPoints(g, encoded, hints)
	if err != nil {
		return nil, fmt.Errorf("commitment %d: %w", len(commitments), err)
	}
	return commitments, nil
}

// Append appends the wire encoding of every commitment.
func (c Commitments) Append(dst []byte) []byte { return group.AppendPoints(dst, c) }

// Evaluate returns the public share with the given non-negative index.
func (c Commitments) Evaluate(g group.Group, index int) group.Point {
	if len(c) == 0 {
		return g.NewPoint()
	}
	if index == 0 {
		return g.NewPoint().Set(c[0])
	}
	value := group.SumPowers(g, c[1:], index)
	return value.Add(value, c[0])
}

// EvaluateEach returns the public shares with the given non-negative indices.
func (c Commitments) EvaluateEach(g group.Group, indices []int) []group.Point {
	values := make([]group.Point, len(indices))
	for sliceIndex, index := range indices {
		values[sliceIndex] = c.Evaluate(g, index)
	}
	return values
}

// ListPublicShares returns the public shares with the indices 1 to count.
func (c Commitments) ListPublicShares(g group.Group, count int) []group.Point {
	return group.TabulatePoints(g, c, count)
}

// VerifyShare reports whether share is the committed polynomial's value at index.
func (c Commitments) VerifyShare(g group.Group, index int, share group.Scalar) bool {
	return g.NewPoint().MultiplyBase(share).Equal(c.Evaluate(g, index))
}

// ComputeLagrangeWeights returns the weights that interpolate a polynomial at
// zero from its values at indices, which must be positive and distinct.
func ComputeLagrangeWeights(g group.Group, indices []int) []group.Scalar {
	xs := make([]group.Scalar, len(indices))
	numerator := g.NewScalar().SetUint64(1)
	for i, index := range indices {
		xs[i] = g.NewScalar().SetUint64(uint64(index))
		numerator.Multiply(numerator, xs[i])
	}
	// weight[i] = numerator / (x[i] * product over j != i of (x[j] - x[i])).
	// The prefix products of the denominators let one inversion serve all.
	weights := make([]group.Scalar, len(xs))
	denominators := make([]group.Scalar, len(xs))
	product := g.NewScalar().SetUint64(1)
	for i := range xs {
		denominator := computeLagrangeDenominator(g, indices, i)
		denominators[i] = denominator
		weights[i] = g.NewScalar().Set(product)
		product.Multiply(product, denominator)
	}
	product.Invert(product).Multiply(product, numerator)
	for i := len(xs) - 1; i >= 0; i-- {
		weights[i].Multiply(weights[i], product)
		product.Multiply(product, denominators[i])
	}
	return weights
}

// computeLagrangeDenominator multiplies in machine words while the product fits one.
func computeLagrangeDenominator(g group.Group, indices []int, i int) group.Scalar {
	denominator, factor := g.NewScalar().SetUint64(1), g.NewScalar()
	word, isNegative := uint64(indices[i]), false
	for j, other := range indices {
		if j == i {
			continue
		}
		difference := other - indices[i]
		magnitude := uint64(max(difference, -difference))
		if overflow, _ := bits.Mul64(word, magnitude); overflow != 0 {
			denominator.Multiply(denominator, factor.SetUint64(word))
			word = 1
		}
		word, isNegative = word*magnitude, isNegative != (difference < 0)
	}
	denominator.Multiply(denominator, factor.SetUint64(word))
	if isNegative {
		denominator.Negate(denominator)
	}
	return denominator
}

// Interpolate returns the constant term of the polynomial whose value at
// indices[i] is shares[i]. The indices must be positive and distinct.
func Interpolate(g group.Group, indices []int, shares []group.Scalar) group.Scalar {
	secret := g.NewScalar()
	for i, weight := range ComputeLagrangeWeights(g, indices) {
		secret.Add(secret, weight.Multiply(weight, shares[i]))
	}
	return secret
}
