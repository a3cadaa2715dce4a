package group

import (
	"slices"
	"sync"
)

const (
	// minAffinePointCount is the size from which a sum fills affine batches.
	minAffinePointCount = 8
	// A round has one step for every rowsPerStep rows, and at least minRoundSize. That balances the length of an addition
	// chain against its inversions, which are one per round.
	minRoundSize, rowsPerStep = 3, 7
	// publicBaseDigitBits gives the generator a table of 272 KB, which only replicas and coordinators build.
	publicBaseDigitBits = 8
)

// nafTerm is digit times the point with pointIndex. The digit is odd.
type nafTerm struct{ pointIndex, digit int32 }

// sumSecpProducts implements MultiplyMany by the method of Straus. It first sums the terms of each bit position, which
// are independent of the other positions and so fill affine batches.
func sumSecpProducts(weights []uint256, points []Point) Point {
	batch := getAffineBatch()
	defer affineBatchPool.Put(batch)
	multiples, terms := tabulateOddMultiples(batch, normalizePoints(points)), listNAFTerms(weights)
	sums := make([]affinePoint, len(terms))
	for round, isDone := 0, false; !isDone; round++ {
		isDone = true
		for position := range terms {
			if round >= len(terms[position]) {
				continue
			}
			term := terms[position][round]
			batch.addSignedPoint(&sums[position], &multiples[max(term.digit, -term.digit)/2][term.pointIndex], term.digit < 0)
			isDone = false
		}
		batch.flushAdditions()
	}
	var total jacobianPoint
	for _, sum := range slices.Backward(sums) {
		total.MultiplyByPowerOfTwo(1, &total).Add(&total, new(sum.convertToJacobian()))
	}
	return total.convertToPoint()
}

// sumFewSecpProducts implements MultiplyMany below minAffinePointCount. Doublings then dominate, and the endomorphism
// halves them.
func sumFewSecpProducts(scalars []Scalar, points []Point) Point {
	halves := make([]halfProduct, 0, 4) // The usual one or two points need no allocation.
	length := 0
	for i, point := range points {
		halves = append(halves, halfProduct{}, halfProduct{})
		plain, mapped := &halves[2*i], &halves[2*i+1]
		plain.multiples[0] = getSecpPoint(point).convertToJacobian()
		double := new(jacobianPoint).MultiplyByPowerOfTwo(1, &plain.multiples[0])
		for j := range oddMultipleCount {
			if j > 0 {
				plain.multiples[j].Add(&plain.multiples[j-1], double)
			}
			mapped.multiples[j] = plain.multiples[j]
			mapped.multiples[j].x.multiplyElements(&plain.multiples[j].x, &secpBeta)
		}
		magnitudes, isNegative := splitMagnitudes(scalars[i])
		length = max(length, plain.setDigits(&magnitudes[0], isNegative[0]), mapped.setDigits(&magnitudes[1], isNegative[1]))
	}
	var total jacobianPoint
	for position := length - 1; position >= 0; position-- {
		total.MultiplyByPowerOfTwo(1, &total)
		for i := range halves {
			if digit := halves[i].digits[position]; digit > 0 {
				total.Add(&total, &halves[i].multiples[digit/2])
			} else if digit < 0 {
				total.Subtract(&total, &halves[i].multiples[-digit/2])
			}
		}
	}
	return total.convertToPoint()
}

// halfProduct is a point's odd multiples, and the non-adjacent form of a result of splitScalar.
type halfProduct struct {
	multiples [oddMultipleCount]jacobianPoint
	digits    [positionCount]int8
}

// setDigits expands a big-endian magnitude, with negated digits if isNegative is 1. It returns the number of positions.
func (h *halfProduct) setDigits(magnitude *[ScalarSize]byte, isNegative int) (length int) {
	weight := uint256(loadLimbs(magnitude))
	for position, digit := range enumerateNAFDigits(&weight, nafWidth) {
		h.digits[position], length = int8(1-2*isNegative)*digit, position+1
	}
	return length
}

var getPublicBaseTable = sync.OnceValue(func() []affinePoint {
	return normalizePoints(listWindowMultiples(secpGroup{}, new(secpGenerator), 8*ScalarSize, publicBaseDigitBits))
})

// multiplySecpBasePublic implements MultiplyBaseEachPublic, in one batch per window.
func multiplySecpBasePublic(scalars []Scalar) []Point {
	batch := getAffineBatch()
	defer affineBatchPool.Put(batch)
	multipliers, sums := make([]multiplier, len(scalars)), make([]affinePoint, len(scalars))
	for i, s := range scalars {
		s.AppendLittleEndian(multipliers[i][:1])
	}
	for window := range countWindows(8*ScalarSize, publicBaseDigitBits) {
		multiples := getPublicBaseTable()[window*(1<<(publicBaseDigitBits-1)+1):]
		for i := range sums {
			magnitude, isNegative := multipliers[i].getBoothDigit(window, publicBaseDigitBits)
			batch.addSignedPoint(&sums[i], &multiples[magnitude], isNegative == 1)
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
	terms, usedCount := make([][]nafTerm, positionCount), 0
	expectedLength := len(weights)/nafWidth + 4
	storage := make([]nafTerm, positionCount*expectedLength)
	for position := range terms {
		terms[position] = storage[position*expectedLength:][:0:expectedLength]
	}
	for index := range weights {
		for position, digit := range enumerateNAFDigits(&weights[index], nafWidth) {
			terms[position] = append(terms[position], nafTerm{int32(index), int32(digit)})
			usedCount = max(usedCount, position+1)
		}
	}
	return terms[:usedCount]
}

// loadAffineRows returns the first len(rows[0]) points of each row, with room for as many further rows and one more.
func loadAffineRows(rows [][]Point) [][]affinePoint {
	columnCount := len(rows[0])
	points := make([]Point, 0, len(rows)*columnCount)
	for _, row := range rows {
		points = append(points, row[:columnCount]...)
	}
	affine, registers := normalizePoints(points), make([][]affinePoint, len(rows), 2*len(rows)+1)
	for i := range registers {
		registers[i] = affine[i*columnCount:][:columnCount]
	}
	return registers
}

// combineAffineRows implements combineRows with one affine batch per round of the chain, for all columns together. It
// overwrites rows.
func combineAffineRows(weights []uint256, rows [][]affinePoint) []Point {
	batch := getAffineBatch()
	defer affineBatchPool.Put(batch)
	columnCount := len(rows[0])
	registers := append(rows, make([]affinePoint, columnCount))
	for round := range generateAdditionChain(weights, max(minRoundSize, len(weights)/rowsPerStep)) {
		for _, step := range round {
			for column := range columnCount {
				batch.addPoint(&registers[step.target][column], &registers[step.source][column])
			}
		}
		batch.flushAdditions()
	}
	return convertToProjectivePoints(registers[len(rows)])
}
