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
// There must be one weight per row, and at least one row. The running time depends on weights.
func CombineRows(g Group, weights []uint64, rows [][]Point) []Point {
	integers := make([]uint256, len(weights))
	for i, weight := range weights {
		integers[i][0] = weight
	}
	return combineRows(g, integers, rows)
}

// CombineRowsByScalars is CombineRows for weights of any size.
func CombineRowsByScalars(g Group, weights []Scalar, rows [][]Point) []Point {
	return combineRows(g, convertScalars(weights), rows)
}

func combineRows(g Group, integers []uint256, rows [][]Point) []Point {
	registers := make([]Point, len(rows)+1)
	for i := range rows {
		registers[i] = g.NewPoint()
	}
	chain := slices.Collect(generateAdditionChain(integers))
	sums := make([]Point, len(rows[0]))
	for column := range sums {
		for i, row := range rows {
			registers[i].Set(row[column])
		}
		sums[column] = g.NewPoint()
		registers[len(rows)] = sums[column]
		for _, step := range chain {
			step.applyTo(registers)
		}
	}
	return sums
}

// sumByAdditionChain implements MultiplyMany.
func sumByAdditionChain(g Group, scalars []Scalar, points []Point) Point {
	registers := make([]Point, len(points), len(points)+1)
	for i, point := range points {
		registers[i] = g.NewPoint().Set(point)
	}
	registers = append(registers, g.NewPoint())
	for step := range generateAdditionChain(convertScalars(scalars)) {
		step.applyTo(registers)
	}
	return registers[len(points)]
}

func convertScalars(scalars []Scalar) []uint256 {
	integers := make([]uint256, len(scalars))
	var encoded []byte
	for i, scalar := range scalars {
		encoded = scalar.AppendLittleEndian(encoded[:0])
		for limb := range integers[i] {
			integers[i][limb] = binary.LittleEndian.Uint64(encoded[8*limb:])
		}
	}
	return integers
}

func (s additionStep) applyTo(registers []Point) {
	registers[s.target].Add(registers[s.target], registers[s.source])
}

// generateAdditionChain uses the method of Bos and Coster: for the two largest weights a >= b,
// it rewrites aP + bQ as (a-b)P + b(P+Q). That needs no tables and almost no doublings.
func generateAdditionChain(weights []uint256) iter.Seq[additionStep] {
	return func(yield func(additionStep) bool) {
		heap := newWeightHeap(weights)
		for {
			first, second := heap.getTwoLargest()
			largest, next := &heap.weights[first], &heap.weights[second]
			if *largest == (uint256{}) {
				return
			}
			if quarter := largest.shiftRight(2); quarter.isBelow(next) {
				largest.subtractValue(next)
				if !yield(additionStep{second, first}) {
					return
				}
			} else { // Halving bounds the length of the chain when one weight dominates.
				if largest[0]%2 == 1 && !yield(additionStep{len(weights), first}) {
					return
				}
				if *largest = largest.shiftRight(1); *largest != (uint256{}) && !yield(additionStep{first, first}) {
					return
				}
			}
			heap.siftDown(0)
		}
	}
}

// weightHeap is a binary max-heap of indices into weights.
type weightHeap struct {
	weights []uint256
	indices []int
}

// newWeightHeap copies weights and appends zeros, so that the root always has two children.
func newWeightHeap(weights []uint256) *weightHeap {
	h := &weightHeap{weights: slices.Concat(weights, make([]uint256, 3))}
	for index := range h.weights {
		h.indices = append(h.indices, index)
	}
	for node := len(h.indices) / 2; node >= 0; node-- {
		h.siftDown(node)
	}
	return h
}

func (h *weightHeap) isBelow(node, other int) bool {
	return h.weights[h.indices[node]].isBelow(&h.weights[h.indices[other]])
}

func (h *weightHeap) findLargerChild(node int) int {
	child := 2*node + 1
	if child+1 < len(h.indices) && h.isBelow(child, child+1) {
		child++
	}
	return child
}

func (h *weightHeap) getTwoLargest() (first, second int) {
	return h.indices[0], h.indices[h.findLargerChild(0)]
}

func (h *weightHeap) siftDown(node int) {
	for child := h.findLargerChild(node); child < len(h.indices) && h.isBelow(node, child); {
		h.indices[node], h.indices[child] = h.indices[child], h.indices[node]
		node, child = child, h.findLargerChild(child)
	}
}

// uint256 is a public integer, least significant limb first.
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

func (a *uint256) shiftRight(count uint) uint256 {
	return uint256{a[0]>>count | a[1]<<(64-count), a[1]>>count | a[2]<<(64-count), a[2]>>count | a[3]<<(64-count),
		a[3] >> count}
}
