package group

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
)

// additionStep adds register source to register target, which may be the same. A chain of steps computes a weighted
// sum of n points in n + 1 registers. The first n start as the points. The last starts as the identity and ends as
// the sum.
type additionStep struct{ target, source int }

// CombineRows returns, for each column, the sum of weights[i] * rows[i][column].
// There must be one weight per row, and at least one row. It runs in variable time, so all arguments must be public.
func CombineRows(g Group, weights []uint64, rows [][]Point) []Point {
	integers := make([]uint256, len(weights))
	for i, weight := range weights {
		integers[i][0] = weight
	}
	return combineRows(g, integers, rows)
}

// maxEdwardsChainBits is the size of weights up to which a chain is faster than MultiplyMany.
const maxEdwardsChainBits = 80

// CombineRowsByScalars is CombineRows for weights of any size. It is faster if they or their negations are short.
func CombineRowsByScalars(g Group, weights []Scalar, rows [][]Point) []Point {
	negations := NewScalars(g, len(weights))
	for i, weight := range weights {
		negations[i].Negate(weight)
	}
	integers, signedRows, areShort := listIntegers(g, weights), slices.Clone(rows), true
	for i, negation := range listIntegers(g, negations) {
		if negation.isBelow(&integers[i]) {
			integers[i], signedRows[i] = negation, newPoints(g, len(rows[i]))
			for column, point := range rows[i] {
				signedRows[i][column].Negate(point)
			}
		}
		areShort = areShort && integers[i].isBelow(&uint256{0, 1 << (maxEdwardsChainBits - 64)})
	}
	if g.GetID() == Secp256k1 || areShort {
		return combineRows(g, integers, signedRows)
	}
	sums, points := make([]Point, len(rows[0])), make([]Point, len(rows))
	for column := range sums {
		for i, row := range rows {
			points[i] = row[column]
		}
		sums[column] = g.MultiplyMany(weights, points)
	}
	return sums
}

func combineRows(g Group, integers []uint256, rows [][]Point) []Point {
	if g.GetID() == Secp256k1 {
		return combineAffineRows(integers, loadAffineRows(rows))
	}
	if !slices.ContainsFunc(integers, func(integer uint256) bool { return integer != uint256{1} }) { // A plain sum.
		return combineSparseRows(integers, rows)
	}
	registers := newPoints(g, len(rows)+1)
	var chain []additionStep
	for round := range generateAdditionChain(integers, 1) {
		chain = append(chain, round...)
	}
	sums := newPoints(g, len(rows[0]))
	for column := range sums {
		for i, row := range rows {
			registers[i].Set(row[column])
		}
		registers[len(rows)] = sums[column]
		for _, step := range chain {
			registers[step.target].Add(registers[step.target], registers[step.source])
		}
	}
	return sums
}

// generateAdditionChain uses the method of Bos and Coster: for the two largest weights a >= b, it rewrites aP + bQ as
// (a-b)P + b(P+Q). That needs no tables and almost no doublings. A round also does so for the following pairs, in up to
// roundSize steps that share no register. The chain is shortest if roundSize is 1. A round is valid until the next one.
func generateAdditionChain(weights []uint256, roundSize int) iter.Seq[[]additionStep] {
	return func(yield func([]additionStep) bool) {
		// The register of the sum has the weight zero, and stays last in order.
		weights := append(slices.Clone(weights), uint256{})
		order, sumRegister := make([]int, len(weights)), len(weights)-1
		for index := range order {
			order[index] = index
		}
		round := make([]additionStep, 0, roundSize)
		for sortByWeight(order, weights); weights[order[0]] != (uint256{}); sortByWeight(order, weights) {
			round = round[:0]
			for pair := range slices.Chunk(order[:min(2*roundSize, len(order)&^1)], 2) {
				larger, smaller := &weights[pair[0]], &weights[pair[1]]
				if quarter := larger.shiftRight(2); !quarter.isBelow(smaller) {
					break
				}
				larger.subtractValue(smaller)
				round = append(round, additionStep{pair[1], pair[0]})
			}
			// Halving bounds the length of the chain when one weight dominates.
			if largest := &weights[order[0]]; len(round) == 0 && largest[0]%2 == 1 {
				largest[0]--
				round = append(round, additionStep{sumRegister, order[0]})
			} else if len(round) == 0 {
				*largest = largest.shiftRight(1)
				round = append(round, additionStep{order[0], order[0]})
			}
			if !yield(round) {
				return
			}
		}
	}
}

// sortByWeight is a stable insertion sort in descending order. A round leaves few indices out of order.
func sortByWeight(order []int, weights []uint256) {
	for end := 1; end < len(order); end++ {
		for i := end; i > 0 && weights[order[i-1]].isBelow(&weights[order[i]]); i-- {
			order[i-1], order[i] = order[i], order[i-1]
		}
	}
}

// uint256 is an integer, least significant limb first.
type uint256 [4]uint64

func (a *uint256) isBelow(b *uint256) bool {
	var borrow uint64
	_, borrow = bits.Sub64(a[0], b[0], borrow)
	_, borrow = bits.Sub64(a[1], b[1], borrow)
	_, borrow = bits.Sub64(a[2], b[2], borrow)
	_, borrow = bits.Sub64(a[3], b[3], borrow)
	return borrow == 1
}

func (a *uint256) subtractValue(b *uint256) {
	var borrow uint64
	for limb := range a {
		a[limb], borrow = bits.Sub64(a[limb], b[limb], borrow)
	}
}

func (a *uint256) appendLittleEndian(dst []byte) []byte {
	for _, limb := range a {
		dst = binary.LittleEndian.AppendUint64(dst, limb)
	}
	return dst
}

func (a *uint256) setBit(position int) { a[position/64] |= 1 << (position % 64) }

func (a *uint256) shiftRight(count uint) uint256 {
	return uint256{a[0]>>count | a[1]<<(64-count), a[1]>>count | a[2]<<(64-count), a[2]>>count | a[3]<<(64-count),
		a[3] >> count}
}

// readBits returns the 64 bits from position upward. Those above the highest limb are zero.
func (a *uint256) readBits(position int) (word uint64) {
	limb, shift := position/64, position%64
	if limb < len(a) {
		word = a[limb] >> shift
	}
	if limb+1 < len(a) {
		word |= a[limb+1] << (64 - shift)
	}
	return word
}
