package group

import (
	"cmp"
	"slices"
)

// additionChain computes a weighted sum of n points in n + 1 registers. The
// first n start as the points. The last starts as the identity and ends as the sum.
type additionChain []additionStep

// additionStep adds register source to register target, which may be the same.
type additionStep struct{ target, source int }

// CombineRows returns, for each column, the sum of weights[i] * rows[i][column].
// There must be one weight per row, and at least one row. The running time depends on weights.
func CombineRows(g Group, weights []uint64, rows [][]Point) []Point {
	chain := buildAdditionChain(weights)
	registers := make([]Point, len(rows)+1)
	for i := range rows {
		registers[i] = g.NewPoint()
	}
	sums := make([]Point, len(rows[0]))
	for column := range sums {
		for i, row := range rows {
			registers[i].Set(row[column])
		}
		sums[column] = g.NewPoint()
		registers[len(rows)] = sums[column]
		for _, step := range chain {
			registers[step.target].Add(registers[step.target], registers[step.source])
		}
	}
	return sums
}

// buildAdditionChain uses the method of Bos and Coster: for the two largest
// weights a >= b, it rewrites aP + bQ as (a-b)P + b(P+Q). It needs no tables,
// which cost other methods more than the additions when the weights are short.
func buildAdditionChain(weights []uint64) additionChain {
	type term struct {
		weight   uint64
		register int
	}
	terms := make([]term, 0, len(weights)) // Non-zero, in ascending order of weight.
	insertTerm := func(inserted term) {
		if inserted.weight != 0 {
			index, _ := slices.BinarySearchFunc(terms, inserted, func(a, b term) int { return cmp.Compare(a.weight, b.weight) })
			terms = slices.Insert(terms, index, inserted)
		}
	}
	for register, weight := range weights {
		insertTerm(term{weight, register})
	}
	var chain additionChain
	for len(terms) > 0 {
		last := len(terms) - 1
		largest := terms[last]
		terms = terms[:last]
		if last > 0 && largest.weight/4 < terms[last-1].weight {
			chain = append(chain, additionStep{terms[last-1].register, largest.register})
			largest.weight -= terms[last-1].weight
		} else { // Halving bounds the length of the chain when one weight dominates.
			if largest.weight%2 == 1 {
				chain = append(chain, additionStep{len(weights), largest.register})
			}
			if largest.weight /= 2; largest.weight > 0 {
				chain = append(chain, additionStep{largest.register, largest.register})
			}
		}
		insertTerm(largest)
	}
	return chain
}
