package simd

import (
	"math/bits"
	"slices"
)

// DecodePoints decodes one encoding into each of points, in variable time. It
// stops at the first that is not canonical, not on the curve or of small order,
// and returns the number of points before it.
func (c *Curve) DecodePoints(points []*Point, encoded []byte) (validCount int) {
	w := acquireWorkspace(blockSize)
	defer workspacePool.Put(w)
	for outputs := range slices.Chunk(points, blockSize*laneCount) {
		var parities, canonical [blockSize]laneMask
		block := w.vectors[:countVectors(len(outputs))]
		for i := range outputs {
			position, lane := i/laneCount, i%laneCount
			coordinate, parity, isValid := c.parseEncoding(encoded[(validCount+i)*c.encodingSize:][:c.encodingSize])
			setLanes(&block[position][coordinateX], &coordinate, allLanes<<lane)
			parities[position] |= laneMask(parity) << lane
			if isValid && c.field.isReduced(&coordinate) {
				canonical[position] |= 1 << lane
			}
		}
		onCurve := c.decompressBlock(w.temporaries, block, w.roots[:len(block)], parities, len(outputs) == 1)
		for position := range block {
			valid := canonical[position] & onCurve[position] &^ c.findSmallOrderLanes(w.temporaries, &block[position])
			lanes, count := getLanes(outputs, position), bits.TrailingZeros8(uint8(^valid))
			c.storeVector(&block[position], lanes[:count]...)
			if validCount += count; count < len(lanes) {
				return validCount
			}
		}
	}
	return validCount
}

// AppendPoints appends the encoding of each point.
func (c *Curve) AppendPoints(dst []byte, points ...*Point) []byte {
	return c.appendMultiples(dst, points, 0, nil)
}

// AppendCofactorMultiples appends the encoding of the cofactor times each point.
func (c *Curve) AppendCofactorMultiples(dst []byte, points ...*Point) []byte {
	return c.appendMultiples(dst, points, c.cofactorBits, nil)
}

// AppendHintedPoints is AppendPoints that also returns the hints for DecodeHintedPoints.
func (c *Curve) AppendHintedPoints(dst []byte, points []*Point) (extended, hints []byte) {
	hints = make([]byte, len(points)*HintSize)
	return c.appendMultiples(dst, points, 0, hints), hints
}

// appendMultiples also fills hints, unless that is nil.
func (c *Curve) appendMultiples(dst []byte, points []*Point, doublingCount int, hints []byte) []byte {
	w := acquireWorkspace(countVectors(len(points)))
	defer workspacePool.Put(w)
	for position := range w.vectors {
		c.loadVector(&w.vectors[position], getLanes(points, position)...)
		c.doubleRepeatedly(w.temporaries, &w.vectors[position], doublingCount)
	}
	c.convertToAffine(w, w.vectors, len(points) == 1)
	dst = slices.Grow(dst, len(points)*c.encodingSize)
	for i := range points {
		v, lane := &w.vectors[i/laneCount], i%laneCount
		affine := [...]limbs{c.field.reduceLane(&v[coordinateX], lane), c.field.reduceLane(&v[coordinateY], lane)}
		dst = c.appendEncoding(dst, affine[coordinateX], affine[coordinateY])
		if hints != nil {
			*(*[HintSize]byte)(hints[i*HintSize:]) = encodeLimbs(affine[c.omittedCoordinate])
		}
	}
	return dst
}

// convertToAffine divides X and Y by Z, or clears them where Z is zero. It
// overwrites Z and T. All vectors share one inversion: T holds the product of the preceding Z.
func (c *Curve) convertToAffine(w *workspace, vectors []vector, isUniform bool) {
	f, product := c.field, &w.roots[0]
	*product = *oneElement
	for i := range vectors {
		v := &vectors[i]
		zeroLanes := f.findZeroLanes(&v[coordinateZ])
		selectElement(&v[coordinateZ], oneElement, &v[coordinateZ], zeroLanes)
		selectElement(&v[coordinateT], &zeroElement, product, zeroLanes)
		multiplyElements(f, product, product, &v[coordinateZ])
	}
	f.raiseElements(w.temporaries, w.roots[:1], c.inverseExponent, isUniform)
	for i := len(vectors) - 1; i >= 0; i-- {
		v, inverse := &vectors[i], &vectors[i][coordinateT]
		multiplyElements(f, inverse, inverse, product)
		multiplyElements(f, product, product, &v[coordinateZ])
		multiplyElements(f, &v[coordinateX], &v[coordinateX], inverse)
		multiplyElements(f, &v[coordinateY], &v[coordinateY], inverse)
	}
}
