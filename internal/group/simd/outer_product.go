package simd

// combStride is the number of digits that share a table of multiples. It suits about ten scalars per point.
const (
	combStride     = 5
	combTableCount = digitCount / combStride
)

// MultiplyOuter stores scalars[j] times the cofactor times points[i] at products[i*len(scalars) + j].
// The products of one point share its doublings, through a table for every combStride digits (the comb method).
func (c *Curve) MultiplyOuter(products []*Point, scalars []Scalar, points []*Point) {
	w := acquireWorkspace(2 + combTableCount*multipleCount)
	defer workspacePool.Put(w)
	t, product, addend := w.temporaries, &w.vectors[0], &w.vectors[1]
	getTable := func(table int) *multipleTable { return (*multipleTable)(w.vectors[2+table*multipleCount:]) }
	laneScalars := make([]Scalar, laneCount)
	for position := range countVectors(len(points)) {
		// Each copy of the points in the lanes multiplies by its own scalar.
		lanePoints := getLanes(points, position)
		pointCount, copyCount := len(lanePoints), laneCount/len(lanePoints)
		for lane := range laneCount {
			c.setVectorLanes(product, lanePoints[lane%pointCount], allLanes<<lane)
		}
		c.doubleRepeatedly(t, product, c.cofactorBits)
		for table := range combTableCount {
			if table > 0 {
				*product = getTable(table - 1)[multipleCount-1]
				c.doubleRepeatedly(t, product, combStride*digitBits-(digitBits-1))
			}
			getTable(table)[1] = *product
			c.completeMultiples(t, getTable(table))
		}
		for first := 0; first < len(scalars); first += copyCount {
			usedCount := pointCount * min(copyCount, len(scalars)-first)
			for lane := range usedCount {
				laneScalars[lane] = scalars[first+lane/pointCount]
			}
			digits := recodeScalars(laneScalars[:usedCount])
			c.loadVector(product, &c.identity)
			for offset := combStride - 1; offset >= 0; offset-- {
				for table := range combTableCount {
					c.selectMultiple(t, addend, getTable(table), digits[table*combStride+offset])
					c.addVectors(t, product, product, addend)
				}
				if offset > 0 {
					c.doubleRepeatedly(t, product, digitBits)
				}
			}
			for lane := range usedCount {
				c.storeLane(products[(position*laneCount+lane%pointCount)*len(scalars)+first+lane/pointCount], product, lane)
			}
		}
	}
}
