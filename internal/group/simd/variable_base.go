package simd

import (
	"iter"
	"math/bits"
	"slices"
)

const (
	digitBits     = 4
	digitCount    = 256/digitBits + 1
	multipleCount = 1<<(digitBits-1) + 1
)

// multipleTable holds 0 to 8 times the point of each lane.
type multipleTable [multipleCount]vector

// digitVector holds one signed digit, from -8 to 7, per lane.
type digitVector struct {
	magnitudes laneIndices
	negated    laneMask
}

// recodeScalars returns the digits of at most laneCount scalars, least significant first. Other lanes are zero.
func recodeScalars(scalars []Scalar) (digits [digitCount]digitVector) {
	const ones = 0x0101010101010101 // Each byte of a word belongs to one lane.
	var carries, column uint64
	for position := range digits {
		column >>= digitBits
		if position%2 == 0 {
			column = 0
			for lane := 0; lane < len(scalars) && position/2 < len(Scalar{}); lane++ {
				column |= uint64(scalars[lane][position/2]) << (8 * lane)
			}
		}
		values := column&(15*ones) + carries
		carries = (values + 8*ones) >> digitBits & ones
		magnitudes := values ^ (values^(16*ones-values))&(carries*0xff)
		// The product moves the lowest bit of each byte into the highest byte.
		digits[position] = digitVector{laneIndices(magnitudes), laneMask(carries * 0x0102040810204080 >> 56)}
	}
	return digits
}

func (c *Curve) fillMultiples(t *temporaries, multiples *multipleTable, points []*Point) {
	c.loadVector(&multiples[1], points...)
	c.completeMultiples(t, multiples)
}

// completeMultiples computes the other entries from entry 1.
func (c *Curve) completeMultiples(t *temporaries, multiples *multipleTable) {
	c.loadVector(&multiples[0], &c.identity)
	for i := 2; i < multipleCount; i++ {
		if i%2 == 0 {
			c.doubleVector(t, &multiples[i], &multiples[i/2])
		} else {
			c.addVectors(t, &multiples[i], &multiples[i-1], &multiples[1])
		}
	}
}

func (c *Curve) selectMultiple(t *temporaries, result *vector, multiples *multipleTable, digit digitVector) {
	for i := range c.coordinateCount {
		lookUpMultiple(&result[i], multiples, i, digit.magnitudes)
	}
	c.negateVector(t, result, digit.negated)
}

// MultiplyEach stores scalars[i] times the cofactor times points[i].
func (c *Curve) MultiplyEach(products []*Point, scalars []Scalar, points []*Point) {
	w := acquireWorkspace(2 + multipleCount)
	defer workspacePool.Put(w)
	t, product, addend, multiples := w.temporaries, &w.vectors[0], &w.vectors[1], (*multipleTable)(w.vectors[2:])
	for position := range countVectors(len(scalars)) {
		c.fillMultiples(t, multiples, getLanes(points, position))
		digits := recodeScalars(getLanes(scalars, position))
		c.selectMultiple(t, product, multiples, digits[digitCount-1])
		for _, digit := range slices.Backward(digits[:digitCount-1]) {
			c.selectMultiple(t, addend, multiples, digit)
			c.doubleRepeatedly(t, product, digitBits)
			c.addVectors(t, product, product, addend)
		}
		c.doubleRepeatedly(t, product, c.cofactorBits)
		c.storeVector(product, getLanes(products, position)...)
	}
}

// SumProducts stores the sum of scalars[i] * points[i], in variable time. It overwrites both slices.
func (c *Curve) SumProducts(sum *Point, scalars []Scalar, points []*Point) {
	if len(points) >= minBucketPointCount {
		c.sumBuckets(sum, scalars, points)
		return
	}
	// A vector costs as much as its longest scalar, so those of at most 128 bits go together.
	longCount := 0
	for i := range scalars {
		if [16]byte(scalars[i][16:]) != [16]byte{} {
			scalars[i], scalars[longCount] = scalars[longCount], scalars[i]
			points[i], points[longCount] = points[longCount], points[i]
			longCount++
		}
	}
	c.sumInterleaved(sum, scalars, points, false)
}

// SumSecretProducts stores the sum of scalars[i] times the cofactor times points[i].
func (c *Curve) SumSecretProducts(sum *Point, scalars []Scalar, points []*Point) {
	c.sumInterleaved(sum, scalars, points, true)
}

// sumInterleaved is Straus's method. If isSecret, it keeps leading zero digits and multiplies by the cofactor.
func (c *Curve) sumInterleaved(sum *Point, scalars []Scalar, points []*Point, isSecret bool) {
	w := acquireWorkspace(2 + multipleCount + digitCount)
	defer workspacePool.Put(w)
	t, total, addend, multiples := w.temporaries, &w.vectors[0], &w.vectors[1], (*multipleTable)(w.vectors[2:])
	digitSums := w.vectors[2+multipleCount:][:0]
	for position := range countVectors(len(scalars)) {
		c.fillMultiples(t, multiples, getLanes(points, position))
		digits, length := recodeScalars(getLanes(scalars, position)), digitCount
		for !isSecret && length > 0 && digits[length-1].magnitudes == 0 {
			length--
		}
		for i, digit := range digits[:length] {
			if i == len(digitSums) {
				digitSums = digitSums[:i+1]
				c.selectMultiple(t, &digitSums[i], multiples, digit)
			} else {
				c.selectMultiple(t, addend, multiples, digit)
				c.addVectors(t, &digitSums[i], &digitSums[i], addend)
			}
		}
	}
	c.loadVector(total, &c.identity)
	for i := len(digitSums) - 1; i >= 0; i-- {
		c.doubleRepeatedly(t, total, digitBits)
		c.addVectors(t, total, total, &digitSums[i])
	}
	if isSecret {
		c.doubleRepeatedly(t, total, c.cofactorBits)
	}
	c.sumLanes(t, sum, total, addend)
}

// CombineRows runs an addition chain on each column of rows. Register i starts
// as rows[i][column]. One more starts as the identity, and ends as sums[column].
// A step adds its second register to its first.
func (c *Curve) CombineRows(sums []*Point, rows [][]*Point, steps iter.Seq2[int, int]) {
	w := acquireWorkspace(len(rows) + 1)
	defer workspacePool.Put(w)
	registers := w.vectors
	for position := range countVectors(len(sums)) {
		for i, row := range rows {
			c.loadVector(&registers[i], getLanes(row, position)...)
		}
		c.loadVector(&registers[len(rows)], &c.identity)
		for target, source := range steps {
			c.addVectors(w.temporaries, &registers[target], &registers[target], &registers[source])
		}
		c.storeVector(&registers[len(rows)], getLanes(sums, position)...)
	}
}

// EvaluateEach stores the value of polynomials[i], constant term first, at the non-negative indices[i].
// The polynomials must have one positive length. The running time depends on indices.
func (c *Curve) EvaluateEach(values []*Point, polynomials [][]*Point, indices []int) {
	w := acquireWorkspace(3)
	defer workspacePool.Put(w)
	t, value, addend, sum := w.temporaries, &w.vectors[0], &w.vectors[1], &w.vectors[2]
	for position := range countVectors(len(values)) {
		var lanesByBit [bits.UintSize]laneMask
		var usedLanes laneMask
		topBit := 0
		for lane, index := range getLanes(indices, position) {
			usedLanes |= 1 << lane
			for bit := range bits.Len(uint(index)) {
				lanesByBit[bit] |= laneMask(index>>bit&1) << lane
				topBit = max(topBit, bit)
			}
		}
		loadCoefficients := func(v *vector, degree int) {
			for lane, polynomial := range getLanes(polynomials, position) {
				c.setVectorLanes(v, polynomial[degree], allLanes<<lane)
			}
		}
		loadCoefficients(value, len(polynomials[0])-1)
		for degree := len(polynomials[0]) - 2; degree >= 0; degree-- {
			c.copyLanes(addend, value, allLanes)
			c.setVectorLanes(value, &c.identity, ^lanesByBit[topBit])
			for _, lanes := range slices.Backward(lanesByBit[:topBit]) {
				c.doubleVector(t, value, value)
				if lanes == usedLanes {
					c.addVectors(t, value, value, addend)
				} else if lanes != 0 {
					c.addVectors(t, sum, value, addend)
					c.copyLanes(value, sum, lanes)
				}
			}
			loadCoefficients(addend, degree)
			c.addVectors(t, value, value, addend)
		}
		c.storeVector(value, getLanes(values, position)...)
	}
}
