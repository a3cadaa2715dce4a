package group

import (
	"crypto/subtle"
	"encoding/binary"
	"math/bits"
)

// ShortTable multiplies one fixed point by short secret integers in constant
// time. It is safe for concurrent use.
type ShortTable struct{ windows windowTable }

// windowTable holds the multiples of one point for each signed digit of a multiplier.
type windowTable interface {
	// addMultiple adds value times the point to sum in constant time. value must be below 2^bitCount.
	addMultiple(sum Point, value *multiplier, bitCount int)
}

// NewShortTable prepares the public point p for multipliers below 2^maxBits.
func NewShortTable(g Group, p Point, maxBits int) *ShortTable {
	if g.GetID() == Ed25519 {
		return &ShortTable{newEdwardsWindowTable(p, maxBits)}
	}
	return &ShortTable{newSecpWindowTable(p, maxBits)}
}

// AddMultiples adds values[i] times the point to sums[i]. Each value must be
// below 2^bitCount. The running time does not depend on values.
func (t *ShortTable) AddMultiples(sums []Point, values []uint64, bitCount int) {
	var padded multiplier
	for i, value := range values {
		binary.LittleEndian.PutUint64(padded[1:], value)
		t.windows.addMultiple(sums[i], &padded, bitCount)
	}
}

// multiplier is a little-endian integer with one zero byte below it and four above.
type multiplier [1 + ScalarSize + 4]byte

// getBoothDigit returns a window's signed digit in constant time. Its magnitude is at most 2^(digitBits-1).
// It adds the highest bit of the window below, which that window counts as negative.
func (m *multiplier) getBoothDigit(window, digitBits int) (magnitude, isNegative uint64) {
	offset := window*digitBits + 7
	field := uint64(binary.LittleEndian.Uint32(m[offset/8:])) >> (offset % 8) & (2<<digitBits - 1)
	isNegative = field >> digitBits
	digit := (field+1)>>1 - isNegative<<digitBits
	return (digit ^ -isNegative) + isNegative, isNegative
}

// countWindows includes the window that absorbs the last carry.
func countWindows(bitCount, digitBits int) int { return bitCount/digitBits + 1 }

// listWindowMultiples returns m * 2^(w*digitBits) * p for each window w, and each m from 0 to 2^(digitBits-1).
func listWindowMultiples(g Group, p Point, maxBits, digitBits int) (multiples []Point) {
	for range countWindows(maxBits, digitBits) {
		multiple := g.NewPoint()
		multiples = append(multiples, multiple)
		for range 1 << (digitBits - 1) {
			multiple = g.NewPoint().Add(multiple, p)
			multiples = append(multiples, multiple)
		}
		p = g.NewPoint().Add(multiple, multiple)
	}
	return multiples
}

// selectLimb is subtle.ConstantTimeSelect for 64 bits.
func selectLimb(condition int, ifOne, ifZero uint64) uint64 {
	if bits.UintSize == 64 {
		return uint64(subtle.ConstantTimeSelect(condition, int(ifOne), int(ifZero)))
	}
	return ifZero ^ (ifOne^ifZero)&-uint64(condition)
}
