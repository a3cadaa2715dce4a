package group

import (
	"math/bits"
	"slices"

	"gitlab.com/yawning/secp256k1-voi"
)

const (
	// nafWidth balances the 8 odd multiples of a point against one addition per 6 bits of its scalar.
	nafWidth         = 5
	oddMultipleCount = 1 << (nafWidth - 2)
	// secpRoundSize balances the length of an addition chain against its inversions, which are one per round.
	secpRoundSize = 4
)

// nafTerm is digit times the point with pointIndex. The digit is odd.
type nafTerm struct{ pointIndex, digit int32 }

// sumSecpProducts implements MultiplyMany by the method of Straus. It first sums the terms of each bit position, which
// are independent of the other positions and so fill affine batches.
func sumSecpProducts(weights []uint256, points []Point) Point {
	var batch affineBatch
	multiples, terms := tabulateOddMultiples(&batch, loadAffinePoints(points)), listNAFTerms(weights)
	sums := make([]affinePoint, len(terms))
	for round, isDone := 0, false; !isDone; round++ {
		isDone = true
		for position := range terms {
			if round >= len(terms[position]) {
				continue
			}
			term := terms[position][round]
			batch.addSignedPoint(&sums[position], multiples[max(term.digit, -term.digit)/2][term.pointIndex], term.digit < 0)
			isDone = false
		}
		batch.flushAdditions()
	}
	total := new(secpPoint)
	coordinates := getSecpCoordinates(total.value.Identity())
	for _, sum := range slices.Backward(sums) {
		total.value.Double(&total.value)
		if !sum.isIdentity() {
			addAffinePoint(coordinates, coordinates, &sum.x, &sum.y)
		}
	}
	return total
}

// sumFewSecpProducts implements MultiplyMany for too few points to fill affine batches. Doublings then dominate, and
// the endomorphism halves them.
func sumFewSecpProducts(scalars []Scalar, points []Point) Point {
	halves, multiples := make([]Scalar, 2*len(points)), make([][oddMultipleCount]secp256k1.Point, 2*len(points))
	var double secp256k1.Point
	for i, point := range points {
		plain, mapped := &multiples[2*i], &multiples[2*i+1]
		double.Double(plain[0].Set(getSecpPoint(point)))
		for j := range plain {
			if j > 0 {
				plain[j].Add(&plain[j-1], &double)
			}
			multiplyByLambda(&mapped[j], &plain[j])
		}
		low, high := splitScalar(getSecpScalar(scalars[i]))
		halves[2*i], halves[2*i+1] = shortenHalf(low, plain), shortenHalf(high, mapped)
	}
	total := new(secpPoint)
	total.value.Identity()
	for _, terms := range slices.Backward(listNAFTerms(convertScalars(halves))) {
		total.value.Double(&total.value)
		for _, term := range terms {
			if term.digit > 0 {
				total.value.Add(&total.value, &multiples[term.pointIndex][term.digit/2])
			} else {
				total.value.Subtract(&total.value, &multiples[term.pointIndex][-term.digit/2])
			}
		}
	}
	return total
}

// shortenHalf returns a result of splitScalar, or its negation if that is shorter. It then negates multiples too.
func shortenHalf(half *secp256k1.Scalar, multiples *[oddMultipleCount]secp256k1.Point) Scalar {
	shortened := new(secpScalar)
	if shortened.value.Set(half).IsGreaterThanHalfN() == 0 {
		return shortened
	}
	for j := range multiples {
		multiples[j].Negate(&multiples[j])
	}
	return shortened.Negate(shortened)
}

// multiplySecpBasePublic implements MultiplyBaseEachPublic with the table of MultiplyBase, in one batch per window.
func multiplySecpBasePublic(scalars []Scalar) []Point {
	var batch affineBatch
	table, multipliers, sums := getSecpBaseTable(), make([]multiplier, len(scalars)), make([]affinePoint, len(scalars))
	for i, s := range scalars {
		s.AppendLittleEndian(multipliers[i][:1])
	}
	for window := range countWindows(8*ScalarSize, secpDigitBits) {
		for i := range sums {
			if magnitude, isNegative := multipliers[i].getBoothDigit(window, secpDigitBits); magnitude > 0 {
				entry := window*secpWindowSize + int(magnitude) - 1
				batch.addSignedPoint(&sums[i], affinePoint{table.xs[entry], table.ys[entry]}, isNegative == 1)
			}
		}
		batch.flushAdditions()
	}
	return convertToProjectivePoints(sums)
}

// tabulateOddMultiples returns (2i + 1) * points[j] at [i][j].
func tabulateOddMultiples(batch *affineBatch, points []affinePoint) (multiples [oddMultipleCount][]affinePoint) {
	addVectors := func(left, right []affinePoint) []affinePoint {
		sums := slices.Clone(left)
		for j := range sums {
			batch.addPoint(&sums[j], &right[j])
		}
		batch.flushAdditions()
		return sums
	}
	doubles := addVectors(points, points)
	multiples[0] = points
	for i := 1; i < oddMultipleCount; i++ {
		multiples[i] = addVectors(multiples[i-1], doubles)
	}
	return multiples
}

// listNAFTerms returns the nonzero digits of the weights' non-adjacent forms by bit position, up to the highest one.
func listNAFTerms(weights []uint256) [][]nafTerm {
	const positionCount = 8*ScalarSize + 1
	terms, usedCount := make([][]nafTerm, positionCount), 0
	expectedLength := len(weights)/nafWidth + 4
	storage := make([]nafTerm, positionCount*expectedLength)
	for position := range terms {
		terms[position] = storage[position*expectedLength:][:0:expectedLength]
	}
	for index := range weights {
		var carry uint64
		for position := 0; position < positionCount; {
			window := weights[index].readBits(position)&(1<<nafWidth-1) + carry
			if window%2 == 0 {
				position += min(bits.TrailingZeros64(window), nafWidth)
				continue
			}
			carry = window >> (nafWidth - 1)
			terms[position] = append(terms[position], nafTerm{int32(index), int32(window) - int32(carry<<nafWidth)})
			usedCount = max(usedCount, position+1)
			position += nafWidth
		}
	}
	return terms[:usedCount]
}

// combineSecpRows implements combineRows with one affine batch per round of the chain, for all columns together.
func combineSecpRows(weights []uint256, rows [][]Point) []Point {
	var batch affineBatch
	columnCount := len(rows[0])
	registers := make([][]affinePoint, 0, len(rows)+1)
	for _, row := range rows {
		registers = append(registers, loadAffinePoints(row[:columnCount]))
	}
	registers = append(registers, make([]affinePoint, columnCount))
	for round := range generateAdditionChain(weights, secpRoundSize) {
		for _, step := range round {
			for column := range columnCount {
				batch.addPoint(&registers[step.target][column], &registers[step.source][column])
			}
		}
		batch.flushAdditions()
	}
	return convertToProjectivePoints(registers[len(rows)])
}
