package simd

import (
	"encoding/binary"
	"math/bits"
)

const (
	// minBucketPointCount is the size from which the bucket method is faster than tables of multiples.
	minBucketPointCount = 128
	maxBucketBits       = 10
)

// bucketTerm holds, from the highest bit down, a point's vector, three bits for its lane, and the sign of its digit.
type bucketTerm uint32

// bucketWindow lists the terms of one window by descending magnitude of their digits.
type bucketWindow struct {
	terms []bucketTerm
	// ends[k] is the number of terms in the k+1 buckets of the largest magnitudes. The last bucket has the digit 0.
	ends []int
}

// countBucketWindows leaves room for the sign of the highest digit.
func countBucketWindows(windowBits int) int { return 8*len(Scalar{})/windowBits + 1 }

func chooseBucketBits(pointCount int) int {
	estimateCost := func(windowBits int) int {
		return countVectors(countBucketWindows(windowBits)) * (pointCount + 1<<windowBits)
	}
	best := maxBucketBits
	for windowBits := digitBits; windowBits < maxBucketBits; windowBits++ {
		if estimateCost(windowBits) < estimateCost(best) {
			best = windowBits
		}
	}
	return best
}

// getBoothDigit returns a window's signed digit, whose magnitude is at most 2^(windowBits-1). It adds the
// highest bit of the window below, which that window counts as negative.
func (s *Scalar) getBoothDigit(window, windowBits int) int {
	offset := window * windowBits
	start := min(max(offset-1, 0)/8, len(s)-4)
	field := int(uint64(binary.LittleEndian.Uint32(s[start:]))<<1>>(offset-8*start)) & (2<<windowBits - 1)
	return (field+1)>>1 - field>>windowBits<<windowBits
}

// getMagnitude has no branch, which random signs would mispredict.
func getMagnitude(digit int) int {
	sign := digit >> (bits.UintSize - 1)
	return digit ^ sign - sign
}

// sortTerms is a counting sort. It overwrites digits.
func (b *bucketWindow) sortTerms(scalars []Scalar, digits []int, window, windowBits int) {
	maxMagnitude, laneBits := len(b.ends)-1, bits.TrailingZeros(uint(laneCount))
	clear(b.ends)
	for i := range scalars {
		digits[i] = scalars[i].getBoothDigit(window, windowBits)
		b.ends[maxMagnitude-getMagnitude(digits[i])]++
	}
	start := 0
	for bucket, count := range b.ends {
		b.ends[bucket], start = start, start+count
	}
	for i, digit := range digits {
		end := &b.ends[maxMagnitude-getMagnitude(digit)]
		b.terms[*end] = bucketTerm(i>>laneBits<<4|i&(laneCount-1)<<1) | bucketTerm(uint32(digit)>>31)
		*end++
	}
}

// prepareAddends converts points for accumulateAddend. The point at infinity has no such form, so its scalar is cleared.
func (c *Curve) prepareAddends(w *workspace, addends []vector, scalars []Scalar, points []*Point) {
	for position := range addends {
		c.loadVector(&addends[position], getLanes(points, position)...)
		infinite := c.field.findZeroLanes(&addends[position][coordinateZ])
		for lane := range getLanes(scalars, position) {
			if infinite>>lane&1 == 1 {
				scalars[position*laneCount+lane] = Scalar{}
			}
		}
	}
	c.convertToAffine(w, addends, false)
	for position := range addends {
		c.convertToAddend(w.temporaries, &addends[position])
	}
}

// sumBuckets is SumProducts by Pippenger's method. A lane takes one window, and adds its points by descending
// digit magnitude. The window's sum is the sum of that running sum's values at the end of each bucket.
func (c *Curve) sumBuckets(sum *Point, scalars []Scalar, points []*Point) {
	windowBits := chooseBucketBits(len(points))
	bucketCount, windowSums, digits := 1<<(windowBits-1), make([]Point, countBucketWindows(windowBits)), make([]int, len(points))
	w := acquireWorkspace(2 + bucketCount + countVectors(len(points)))
	defer workspacePool.Put(w)
	t, total, addend, partialSums := w.temporaries, &w.vectors[0], &w.vectors[1], w.vectors[2:][:bucketCount]
	addends := w.vectors[2+bucketCount:]
	c.prepareAddends(w, addends, scalars, points)
	windows := make([]bucketWindow, laneCount)
	for lane := range windows {
		windows[lane] = bucketWindow{make([]bucketTerm, len(points)), make([]int, bucketCount+1)}
	}
	for position := range countVectors(len(windowSums)) {
		laneSums := getLanes(windowSums, position)
		for lane := range laneSums {
			windows[lane].sortTerms(scalars, digits, position*laneCount+lane, windowBits)
		}
		c.accumulateBuckets(w, partialSums, windows[:len(laneSums)], addends)
		*total = partialSums[0]
		for bucket := 1; bucket < bucketCount; bucket++ {
			c.addVectors(t, total, total, &partialSums[bucket])
		}
		for lane := range laneSums {
			c.storeLane(&laneSums[lane], total, lane)
		}
	}
	c.loadVector(total, &windowSums[len(windowSums)-1])
	for window := len(windowSums) - 2; window >= 0; window-- {
		c.doubleRepeatedly(t, total, windowBits)
		c.loadVector(addend, &windowSums[window])
		c.addVectors(t, total, total, addend)
	}
	c.storeVector(total, sum)
}

// accumulateBuckets stores each window's running sum at the end of each bucket with a nonzero digit.
// Lanes beyond the windows keep their values. It overwrites the first two vectors of w.
func (c *Curve) accumulateBuckets(w *workspace, partialSums []vector, windows []bucketWindow, addends []vector) {
	running, addend := &w.vectors[0], &w.vectors[1]
	c.loadVector(running, &c.identity)
	c.loadVector(addend, &c.identity)
	nextBuckets := make([]int, len(windows))
	for step := 0; ; step++ {
		var negated, unfinished laneMask
		for lane := range windows {
			window, bucket := &windows[lane], &nextBuckets[lane]
			for ; *bucket < len(partialSums) && window.ends[*bucket] == step; *bucket++ {
				for i := range c.coordinateCount {
					partialSums[*bucket][i].copyLane(lane, &running[i], lane)
				}
			}
			if *bucket < len(partialSums) {
				term := window.terms[step]
				negated, unfinished = negated|laneMask(term&1)<<lane, unfinished|1<<lane
				source := &addends[term>>4]
				for i := range c.addendCount {
					addend[i].copyLane(lane, &source[i], int(term>>1&7))
				}
			}
		}
		if unfinished == 0 {
			return
		}
		c.accumulateAddend(w.temporaries, running, addend, negated)
	}
}
