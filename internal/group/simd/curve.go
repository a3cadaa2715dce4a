// Package simd computes on several points of edwards25519 or secp256k1 at once,
// one per lane: eight with AVX-512 IFMA and four with AVX2. Only package group uses it,
// and tests it against independent libraries. journal/vector-arithmetic.md has the design.
//
// The addition formulas are complete: they have no exceptional inputs.
// Operations are constant-time unless their documentation says otherwise, and a
// result may alias the argument at the same position.
package simd

import (
	"slices"
	"sync"
)

// Positions of the projective coordinates. Only edwards25519 uses T = XY/Z.
const (
	coordinateX = iota
	coordinateY
	coordinateZ
	coordinateT
)

// blockSize is the number of vectors that are decoded together.
const blockSize = 4

// Point is a curve point. The zero value is not valid.
type Point [4]limbs

// Scalar is a little-endian integer.
type Scalar [32]byte

// vector holds one point per lane.
type vector [4]element

// temporaries are overwritten by every function that receives them.
type temporaries [2 * blockSize]element

// formulas are the operations that differ between the curves.
type formulas interface {
	addVectors(t *temporaries, sum, p, q *vector)
	doubleVector(t *temporaries, result, p *vector)
	negateVector(t *temporaries, p *vector, mask laneMask)
	// findSmallOrderLanes returns the lanes whose order divides the cofactor.
	findSmallOrderLanes(t *temporaries, p *vector) laneMask
	// convertToAddend turns affine x and y into the coordinates that accumulateAddend takes.
	convertToAddend(t *temporaries, p *vector)
	// accumulateAddend adds addend to sum, or subtracts it in the lanes of negated. It overwrites addend.
	accumulateAddend(t *temporaries, sum, addend *vector, negated laneMask)
	// parseEncoding returns the transmitted coordinate and the parity of the other one.
	parseEncoding(encoded []byte) (coordinate limbs, parity uint8, isValid bool)
	// decompressBlock completes at most blockSize vectors whose X holds the
	// transmitted coordinate, and returns the lanes that are curve points.
	decompressBlock(t *temporaries, block []vector, roots []element, parities [blockSize]laneMask, isUniform bool) [blockSize]laneMask
	// completeAffineVector sets the coordinates other than X and Y, and returns the lanes that are curve points.
	completeAffineVector(t *temporaries, p *vector) laneMask
	// appendEncoding appends the encoding of reduced affine coordinates, which are zero if Z was.
	appendEncoding(dst []byte, x, y limbs) []byte
}

// Curve is one of the two curves. It is safe for concurrent use.
type Curve struct {
	formulas
	field           *field
	inverseExponent exponent
	identity        Point
	coordinateCount int
	addendCount     int // The number of coordinates of an addend.
	encodingSize    int
	cofactorBits    int
	// An encoding holds one affine coordinate, and only the parity of the other.
	encodedCoordinate, omittedCoordinate int
}

var oneElement = newConstant("1")

// workspace is reused memory. The allocator aligns pointer-free objects of
// these sizes to cache lines, which it does not do for the stack.
type workspace struct {
	temporaries *temporaries
	roots       *[blockSize]element
	vectors     []vector
}

var workspacePool = sync.Pool{New: func() any {
	return &workspace{temporaries: new(temporaries), roots: new([blockSize]element)}
}}

// acquireWorkspace returns vectorCount vectors with arbitrary contents.
func acquireWorkspace(vectorCount int) *workspace {
	w := workspacePool.Get().(*workspace)
	w.vectors = slices.Grow(w.vectors[:0], vectorCount)[:vectorCount]
	return w
}

func countVectors(pointCount int) int { return (pointCount + laneCount - 1) / laneCount }

// getLanes returns the elements that the vector with the given position holds.
func getLanes[T any](elements []T, position int) []T {
	return elements[position*laneCount : min(len(elements), (position+1)*laneCount)]
}

func (c *Curve) setVectorLanes(v *vector, p *Point, mask laneMask) {
	for i := range c.coordinateCount {
		setLanes(&v[i], &p[i], mask)
	}
}

// loadVector fills v with 1 to laneCount points, and repeats the last one in the remaining lanes.
func (c *Curve) loadVector(v *vector, points ...*Point) {
	for lane, p := range points {
		c.setVectorLanes(v, p, allLanes<<lane)
	}
}

func (c *Curve) storeLane(p *Point, v *vector, lane int) {
	for i := range c.coordinateCount {
		v[i].readLane(&p[i], lane)
	}
}

func (c *Curve) storeVector(v *vector, points ...*Point) {
	for lane, p := range points {
		c.storeLane(p, v, lane)
	}
}

// copyLanes copies the lanes of mask from source to destination.
func (c *Curve) copyLanes(destination, source *vector, mask laneMask) {
	for i := range c.coordinateCount {
		selectElement(&destination[i], &source[i], &destination[i], mask)
	}
}

// sumLanes stores the sum of all lanes of v. It overwrites v and upper.
func (c *Curve) sumLanes(t *temporaries, sum *Point, v, upper *vector) {
	for width := laneCount / 2; width > 0; width /= 2 {
		for lane := range width {
			c.storeLane(sum, v, width+lane)
			c.setVectorLanes(upper, sum, allLanes<<lane)
		}
		c.addVectors(t, v, v, upper)
	}
	c.storeVector(v, sum)
}

func (c *Curve) doubleRepeatedly(t *temporaries, v *vector, count int) {
	for range count {
		c.doubleVector(t, v, v)
	}
}

// GetIdentity returns the neutral element.
func (c *Curve) GetIdentity() Point { return c.identity }

// SetIf copies q if condition is 1 and does nothing if it is 0.
func (p *Point) SetIf(condition int, q *Point) {
	mask := -uint64(condition)
	for i := range p {
		for limb := range limbCount {
			p[i][limb] ^= mask & (p[i][limb] ^ q[i][limb])
		}
	}
}

// AddPoints stores p + q.
func (c *Curve) AddPoints(sum, p, q *Point) { c.AddEach([]*Point{sum}, []*Point{p}, []*Point{q}) }

// AddEach stores left[i] + right[i].
func (c *Curve) AddEach(sums, left, right []*Point) {
	w := acquireWorkspace(2)
	defer workspacePool.Put(w)
	for position := range countVectors(len(sums)) {
		c.loadVector(&w.vectors[0], getLanes(left, position)...)
		c.loadVector(&w.vectors[1], getLanes(right, position)...)
		c.addVectors(w.temporaries, &w.vectors[0], &w.vectors[0], &w.vectors[1])
		c.storeVector(&w.vectors[0], getLanes(sums, position)...)
	}
}

// NegatePoint stores -p.
func (c *Curve) NegatePoint(result, p *Point) {
	w := acquireWorkspace(1)
	defer workspacePool.Put(w)
	c.loadVector(&w.vectors[0], p)
	c.negateVector(w.temporaries, &w.vectors[0], allLanes)
	c.storeVector(&w.vectors[0], result)
}

// HasSmallOrder reports whether the cofactor times p is the identity.
func (c *Curve) HasSmallOrder(p *Point) bool {
	w := acquireWorkspace(1)
	defer workspacePool.Put(w)
	c.loadVector(&w.vectors[0], p)
	return c.findSmallOrderLanes(w.temporaries, &w.vectors[0]) != 0
}
