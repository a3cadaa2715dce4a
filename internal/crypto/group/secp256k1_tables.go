package group

import (
	"crypto/subtle"
	"math/bits"
	"slices"
)

const (
	// secpDigitBits balances the scan of a window against the additions that combine the windows.
	secpDigitBits  = 6
	secpWindowSize = 1 << (secpDigitBits - 1)
)

// affineWindows holds windows of points, from which secrets select.
type affineWindows []scanTable

// newAffineWindows omits the identity.
func newAffineWindows(points []Point, windowSize int) affineWindows {
	blocks := make([]limbBlock, 0, len(points))
	for _, p := range normalizePoints(points) {
		if !p.isIdentity() {
			blocks = append(blocks, limbBlock{p.x[0], p.x[1], p.x[2], p.x[3], p.y[0], p.y[1], p.y[2], p.y[3]})
		}
	}
	return newScanTables(blocks, windowSize)
}

// selectPoint stores the point at index of a window in dst, negated if isNegative is 1. Its running time depends on
// neither index nor isNegative.
func (w affineWindows) selectPoint(dst *affinePoint, window, index, isNegative int) {
	var block limbBlock
	w[window].selectBlock(&block, index)
	dst.x[0], dst.x[1], dst.x[2], dst.x[3] = block[0], block[1], block[2], block[3]
	// y is not zero, so its negation is p - y: the complement of its bits, minus secpComplement - 1.
	mask := -uint64(isNegative)
	var borrow uint64
	dst.y[0], borrow = bits.Sub64(block[4]^mask, (secpComplement-1)&mask, 0)
	dst.y[1], borrow = bits.Sub64(block[5]^mask, 0, borrow)
	dst.y[2], borrow = bits.Sub64(block[6]^mask, 0, borrow)
	dst.y[3], _ = bits.Sub64(block[7]^mask, 0, borrow)
}

// addSelectedPoint adds the result of selectPoint for a digit with this magnitude. It computes a sum for a zero digit
// too, and discards it.
func (v *secpPoint) addSelectedPoint(selected *affinePoint, magnitude uint64) {
	var sum secpPoint
	isNonZero := 1 - subtle.ConstantTimeEq(int32(magnitude), 0)
	sum.addAffinePoint(v, selected)
	v.x.assignIf(isNonZero, &sum.x)
	v.y.assignIf(isNonZero, &sum.y)
	v.z.assignIf(isNonZero, &sum.z)
}

// secpWindowTable holds listWindowMultiples, without each window's identity. It is empty for the identity.
type secpWindowTable struct{ affineWindows }

// newSecpWindowTable takes a public point.
func newSecpWindowTable(p Point, maxBits int) *secpWindowTable {
	return &secpWindowTable{newAffineWindows(listWindowMultiples(secpGroup{}, p, maxBits, secpDigitBits), secpWindowSize)}
}

func (t *secpWindowTable) addMultiple(sum Point, value *multiplier, bitCount int) {
	if len(t.affineWindows) == 0 {
		return
	}
	var selected affinePoint
	for window := range countWindows(bitCount, secpDigitBits) {
		magnitude, isNegative := value.getBoothDigit(window, secpDigitBits)
		t.selectPoint(&selected, window, int(magnitude)-1, int(isNegative))
		getSecpPoint(sum).addSelectedPoint(&selected, magnitude)
	}
}

const (
	// splitDigitBits balances the multiples of a point against the additions of the two halves of its scalar.
	splitDigitBits  = 5
	splitWindowSize = 1 << (splitDigitBits - 1)
	// splitScalarBits bounds the results of splitMagnitudes.
	splitScalarBits = 128
)

// sumSecretSecpProducts implements SumSecretProducts by the method of Straus, on the halves of each scalar. Its running
// time depends only on the count, and on which points have a z of 0 or 1.
func sumSecretSecpProducts(scalars []Scalar, points []Point) secpPoint {
	type splitTerm struct {
		halves     [2]multiplier
		isNegative [2]int
	}
	terms, values := make([]splitTerm, 0, len(points)), make([]secpPoint, len(points)*splitWindowSize)
	multiples := make([]Point, 0, len(values))
	for i, point := range points {
		if point.IsIdentity() {
			continue
		}
		magnitudes, isNegative := splitMagnitudes(scalars[i])
		terms = append(terms, splitTerm{isNegative: isNegative})
		for half := range magnitudes {
			slices.Reverse(magnitudes[half][:])
			copy(terms[len(terms)-1].halves[half][1:], magnitudes[half][:])
		}
		row := values[len(multiples):][:splitWindowSize]
		for index := range row { // The element at index is index + 1 times the point.
			if index == 0 {
				row[0].Set(point)
			} else if index%2 == 1 {
				row[index].doublePoint(&row[index/2])
			} else {
				row[index].addPoints(&row[index-1], &row[0])
			}
			multiples = append(multiples, &row[index])
		}
	}
	windows, sum := newAffineWindows(multiples, splitWindowSize), secpIdentity
	var selected affinePoint
	for window := countWindows(splitScalarBits, splitDigitBits) - 1; window >= 0; window-- {
		for i := range terms {
			for half := range terms[i].halves {
				magnitude, isNegative := terms[i].halves[half].getBoothDigit(window, splitDigitBits)
				windows.selectPoint(&selected, i, int(magnitude)-1, int(isNegative)^terms[i].isNegative[half])
				if half == 1 {
					selected.x.multiplyElements(&selected.x, &secpBeta)
				}
				sum.addSelectedPoint(&selected, magnitude)
			}
		}
		for range min(window, 1) * splitDigitBits {
			sum.doublePoint(&sum)
		}
	}
	clear(terms)
	return sum
}
