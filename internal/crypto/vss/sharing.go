// Package vss implements Feldman verifiable secret sharing and the Schnorr and
// Chaum-Pedersen proofs that accompany it. docs/cryptography.md specifies the
// encodings and equations.
package vss

import (
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// From minTabulatedCount indices up to maxTabulatedIndex, all public shares together cost less than the single ones.
const minTabulatedCount, maxTabulatedIndex = 12, 64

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
	var table []group.Point
	if len(c) > 0 && len(indices) >= minTabulatedCount && slices.Max(indices) <= maxTabulatedIndex {
		table = c.ListPublicShares(g, slices.Max(indices))
	}
	for sliceIndex, index := range indices {
		if table != nil && index > 0 {
			values[sliceIndex] = g.NewPoint().Set(table[index-1])
		} else {
			values[sliceIndex] = c.Evaluate(g, index)
		}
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
