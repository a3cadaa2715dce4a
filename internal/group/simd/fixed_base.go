package simd

const (
	tableWindowBits  = 5
	tableWindowCount = 52
	tableEntryCount  = 1 << (tableWindowBits - 1)
	// TableBits is the number of bits that the windows of a Table cover.
	TableBits = tableWindowBits * tableWindowCount
)

// Table multiplies a fixed point P. For a scalar k it returns (2k - 2^TableBits + 1) * P,
// which turns each digit d of k into the odd digit 2d - 31: half as many
// entries suffice, and none is the identity. It is safe for concurrent use.
type Table struct {
	curve *Curve
	// coordinates[w*addendCount + i] holds coordinate i of the addends (2j + 1) * 32^w * P.
	coordinates []elementTable
}

// NewTable returns the table of the cofactor times p, which must not have small order.
func (c *Curve) NewTable(p *Point) *Table {
	w := acquireWorkspace(2)
	defer workspacePool.Put(w)
	t, power, step := w.temporaries, &w.vectors[0], &w.vectors[1]
	c.loadVector(power, p)
	c.doubleRepeatedly(t, power, c.cofactorBits)
	// Each lane computes the entries of one window.
	entries := make([]vector, countVectors(tableWindowCount)*tableEntryCount)
	for window := range tableWindowCount {
		c.copyLanes(&entries[window/laneCount*tableEntryCount], power, allLanes<<(window%laneCount))
		c.doubleRepeatedly(t, power, tableWindowBits)
	}
	for i := range entries {
		if i%tableEntryCount == 0 {
			c.doubleVector(t, step, &entries[i])
		} else {
			c.addVectors(t, &entries[i], &entries[i-1], step)
		}
	}
	c.convertToAffine(w, entries, false)
	table := &Table{curve: c, coordinates: make([]elementTable, tableWindowCount*c.addendCount)}
	for i := range entries {
		c.convertToAddend(t, &entries[i])
		firstWindow := i / tableEntryCount * laneCount
		for lane := range min(laneCount, tableWindowCount-firstWindow) {
			window := table.getWindow(firstWindow + lane)
			for coordinate := range window {
				var value limbs
				entries[i][coordinate].readLane(&value, lane)
				window[coordinate].writeEntry(&value, uint(i)%tableEntryCount)
			}
		}
	}
	return table
}

func (t *Table) getWindow(window int) []elementTable {
	return t.coordinates[window*t.curve.addendCount:][:t.curve.addendCount]
}

// getOddDigit returns the table index of the magnitude of 2d - 31 for a window's digit d, and 1 if it is negative.
func (s *Scalar) getOddDigit(window int) (index uint8, sign laneMask) {
	offset := uint(window) * tableWindowBits
	word := uint(s[offset/8])
	if offset/8+1 < uint(len(s)) {
		word |= uint(s[offset/8+1]) << 8
	}
	digit := uint8(word >> (offset % 8))
	isNegative := ^digit >> (tableWindowBits - 1) & 1
	return (digit ^ -isNegative) & (tableEntryCount - 1), laneMask(isNegative)
}

// MultiplyEach stores the product for each scalar.
func (t *Table) MultiplyEach(products []*Point, scalars []Scalar) {
	t.SumWindows(products, &t.curve.identity, scalars, TableBits)
}

// SumWindows stores start + (2k - 2^b + 1) * P for each scalar k below 2^b, where b
// is bitCount rounded up to whole windows. A lane computes one sum.
func (t *Table) SumWindows(products []*Point, start *Point, scalars []Scalar, bitCount int) {
	c, w := t.curve, acquireWorkspace(1+countVectors(len(scalars)))
	defer workspacePool.Put(w)
	addend, sums := &w.vectors[0], w.vectors[1:]
	for position := range sums {
		c.loadVector(&sums[position], start)
	}
	for window := range (bitCount + tableWindowBits - 1) / tableWindowBits {
		coordinates := t.getWindow(window)
		for position := range sums {
			var indices laneIndices
			var negated laneMask
			lanes := getLanes(scalars, position)
			for lane := range lanes {
				index, sign := lanes[lane].getOddDigit(window)
				indices, negated = indices.setLane(lane, index), negated|sign<<lane
			}
			for i := range coordinates {
				lookUpElement(&addend[i], &coordinates[i], indices)
			}
			c.accumulateAddend(w.temporaries, &sums[position], addend, negated)
		}
	}
	for position := range sums {
		c.storeVector(&sums[position], getLanes(products, position)...)
	}
}

// MultiplyOne stores the product for one scalar. A lane sums every eighth window.
func (t *Table) MultiplyOne(product *Point, s *Scalar) {
	c, w := t.curve, acquireWorkspace(2)
	defer workspacePool.Put(w)
	addend, sum, entry := &w.vectors[0], &w.vectors[1], &w.temporaries[0]
	c.loadVector(sum, &c.identity)
	c.loadVector(addend, &c.identity)
	for position := countVectors(tableWindowCount) - 1; position >= 0; position-- {
		var negated laneMask
		usedCount := min(laneCount, tableWindowCount-position*laneCount)
		for lane := range usedCount {
			window := position*laneCount + lane
			index, sign := s.getOddDigit(window)
			negated |= sign << lane
			coordinates := t.getWindow(window)
			for i := range coordinates {
				lookUpElement(entry, &coordinates[i], laneIndices(0).setLane(lane, index))
				selectElement(&addend[i], entry, &addend[i], 1<<lane)
			}
		}
		c.accumulateAddend(w.temporaries, sum, addend, negated)
		if usedCount < laneCount { // Only in the first iteration.
			c.setVectorLanes(sum, &c.identity, allLanes<<usedCount)
		}
	}
	c.sumLanes(w.temporaries, product, sum, addend)
}
