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

// nafTerm is a point or its negation.
type nafTerm struct {
	point      *affinePoint
	isNegative bool
}

// secpSum is the memory of sumSecpProducts.
type secpSum struct {
	// terms holds those of each bit position. Position p sums them into partials[starts[p]:starts[p+1]].
	terms    [positionCount][]nafTerm
	starts   [positionCount + 1]int
	partials []affinePoint
	// multiples holds, for each point with a dense scalar, its odd multiples and then their images under secpBeta.
	multiples [][2][oddMultipleCount]affinePoint
}

// secpSumPool holds sums without terms.
var secpSumPool = sync.Pool{New: func() any { return new(secpSum) }}

// sumSecpProducts implements MultiplyMany by the method of Straus, on the halves of splitScalar. It first sums the
// terms of each bit position, which are independent of the other positions and so fill affine batches.
func sumSecpProducts(scalars []Scalar, points []Point) Point {
	batch, s := getAffineBatch(), secpSumPool.Get().(*secpSum)
	defer affineBatchPool.Put(batch)
	s.listTerms(batch, scalars, normalizePoints(points))
	s.sumPositions(batch)
	var total jacobianPoint
	for position := positionCount - 1; position >= 0; position-- {
		if !total.z.isZero() {
			total.MultiplyByPowerOfTwo(1, &total)
		}
		if len(s.terms[position]) > 0 {
			total.addAffinePoint(&s.partials[s.starts[position]])
			s.terms[position] = s.terms[position][:0]
		}
	}
	secpSumPool.Put(s) // This is not deferred, because s keeps its terms after a panic.
	return total.convertToPoint()
}

// listTerms overwrites points.
func (s *secpSum) listTerms(batch *affineBatch, scalars []Scalar, points []affinePoint) {
	s.multiples = slices.Grow(s.multiples[:0], len(points))
	var doubles []*affinePoint
	for index := range points {
		weight := getInteger(Secp256k1, scalars[index])
		if weight.isSparse() {
			s.appendTerms(weight, false, points[index:], plainNAFWidth)
			continue
		}
		s.multiples, doubles = s.multiples[:len(s.multiples)+1], append(doubles, &points[index])
		multiples := &s.multiples[len(s.multiples)-1]
		if multiples[0][0] = points[index]; weight[2]|weight[3] == 0 {
			s.appendTerms(weight, false, multiples[0][:], nafWidth)
			continue
		}
		magnitudes, isNegative := splitMagnitudes(scalars[index])
		for half := range magnitudes {
			s.appendTerms(new(uint256(loadLimbs(&magnitudes[half]))), isNegative[half] == 1, multiples[half][:], nafWidth)
		}
	}
	s.tabulateOddMultiples(batch, doubles)
}

func (s *secpSum) appendTerms(weight *uint256, isNegative bool, multiples []affinePoint, width int) {
	for position, digit := range enumerateNAFDigits(weight, width) {
		s.terms[position] = append(s.terms[position], nafTerm{&multiples[max(digit, -digit)/2], digit < 0 != isNegative})
	}
}

// tabulateOddMultiples completes s.multiples. steps holds a copy of the point of each, which it overwrites. A round
// adds twice the known multiples' count times the point to each of them.
func (s *secpSum) tabulateOddMultiples(batch *affineBatch, steps []*affinePoint) {
	for _, step := range steps {
		batch.addPoint(step, step)
	}
	batch.flushAdditions()
	for knownCount := 1; knownCount < oddMultipleCount; knownCount *= 2 {
		for index, step := range steps {
			plain := &s.multiples[index][0]
			for known := range knownCount {
				plain[knownCount+known] = plain[known]
				batch.addPoint(&plain[knownCount+known], step)
			}
			if 2*knownCount < oddMultipleCount {
				batch.addPoint(step, step)
			}
		}
		batch.flushAdditions()
	}
	for index := range s.multiples {
		plain, mapped := &s.multiples[index][0], &s.multiples[index][1]
		for i := range plain {
			mapped[i].x.multiplyElements(&plain[i].x, &secpBeta)
			mapped[i].y = plain[i].y
		}
	}
}

// sumPositions leaves the sum of each position's terms in its first partial. It adds pairs, so that a few rounds with
// full batches suffice.
func (s *secpSum) sumPositions(batch *affineBatch) {
	maxCount := 0
	for position, terms := range s.terms {
		s.starts[position+1], maxCount = s.starts[position]+(len(terms)+1)/2, max(maxCount, (len(terms)+1)/2)
	}
	s.partials = resizeBuffer(s.partials, s.starts[positionCount])
	for position, terms := range s.terms {
		for index, term := range terms {
			if partial := &s.partials[s.starts[position]+index/2]; index%2 == 1 {
				batch.addSignedPoint(partial, term.point, term.isNegative)
			} else if *partial = *term.point; term.isNegative {
				partial.y.negateElement(&partial.y)
			}
		}
	}
	batch.flushAdditions()
	for stride := 1; stride < maxCount; stride *= 2 {
		for position := range s.terms {
			for index := s.starts[position]; index+stride < s.starts[position+1]; index += 2 * stride {
				batch.addPoint(&s.partials[index], &s.partials[index+stride])
			}
		}
		batch.flushAdditions()
	}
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

// loadAffineRows returns the first len(rows[0]) points of each row, with room for one more row.
func loadAffineRows(rows [][]Point) [][]affinePoint {
	columnCount := len(rows[0])
	points := make([]Point, 0, len(rows)*columnCount)
	for _, row := range rows {
		points = append(points, row[:columnCount]...)
	}
	affine, registers := normalizePoints(points), make([][]affinePoint, len(rows), len(rows)+1)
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
