package group

import "crypto/subtle"

// shortWindowBits balances the selections that scan a window against the
// point additions that combine the windows.
const shortWindowBits = 3

// ShortTable multiplies one fixed point by short secret integers in constant
// time. It is safe for concurrent use.
type ShortTable struct {
	group Group
	// windows[w][d] is d * 2^(w*shortWindowBits) times the point.
	windows [][1 << shortWindowBits]Point
}

// NewShortTable prepares p for multipliers below 2^maxBits.
func NewShortTable(g Group, p Point, maxBits int) *ShortTable {
	table := &ShortTable{group: g, windows: make([][1 << shortWindowBits]Point, countWindows(maxBits))}
	// Multiply removes a torsion component, through which the encoding of a
	// product would reveal the low bits of the multiplier.
	base := g.NewPoint().Multiply(g.NewScalar().SetUint64(1), p)
	for w := range table.windows {
		multiple := g.NewPoint()
		for digit := range table.windows[w] {
			table.windows[w][digit] = multiple
			multiple = g.NewPoint().Add(multiple, base)
		}
		base = multiple
	}
	return table
}

// AddMultiples adds values[i] times the point to sums[i]. Each value must be
// below 2^bitCount. The running time does not depend on values.
func (t *ShortTable) AddMultiples(sums []Point, values []uint64, bitCount int) {
	for i, value := range values {
		t.addMultiple(sums[i], value, bitCount)
	}
}

func (t *ShortTable) addMultiple(sum Point, value uint64, bitCount int) {
	selected := t.group.NewPoint()
	for _, window := range t.windows[:countWindows(bitCount)] {
		digit := uint8(value & (1<<shortWindowBits - 1))
		selected.Set(window[0])
		for candidate := 1; candidate < len(window); candidate++ {
			selected.SetIf(subtle.ConstantTimeByteEq(digit, uint8(candidate)), window[candidate])
		}
		sum.Add(sum, selected)
		value >>= shortWindowBits
	}
}

func countWindows(bitCount int) int { return (bitCount + shortWindowBits - 1) / shortWindowBits }
