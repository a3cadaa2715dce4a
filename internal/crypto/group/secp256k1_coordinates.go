package group

import (
	"crypto/subtle"
	"slices"
	"unsafe"

	"gitlab.com/yawning/secp256k1-voi"
)

// secpCoordinates has the memory layout of secp256k1.Point, which exports no projective coordinates. Each has four
// limbs in Montgomery form. TestSecpCoordinateLayout fails if an upgrade changes it.
type secpCoordinates struct {
	x, y, z secpElement
	_       bool
}

// This declaration compiles only if the two types have the same size.
var _ [unsafe.Sizeof(secp256k1.Point{})]byte = [unsafe.Sizeof(secpCoordinates{})]byte{}

func getSecpCoordinates(p *secp256k1.Point) *secpCoordinates {
	return (*secpCoordinates)(unsafe.Pointer(p))
}

// normalizedPoint holds affine coordinates. They are zero for the identity.
type normalizedPoint struct{ x, y secpElement }

// normalizePoints shares one inversion among the points that need one (Montgomery's trick). A decoded point does not.
// Apart from invert, the running time depends only on which points have a z of 0 or 1.
func normalizePoints(points []Point, invert func(dst, a *secpElement) *secpElement) []normalizedPoint {
	affine, product := make([]normalizedPoint, len(points)), secpOne
	var scaledIndices []int
	for i, point := range points {
		switch c := getSecpCoordinates(getSecpPoint(point)); {
		case areLimbsEqual(&c.z, &secpElement{}):
		case areLimbsEqual(&c.z, &secpOne):
			affine[i] = normalizedPoint{c.x, c.y}
		default:
			affine[i].x, scaledIndices = product, append(scaledIndices, i)
			multiplyElements(&product, &product, &c.z)
		}
	}
	if len(scaledIndices) > 0 {
		invert(&product, &product)
	}
	var inverse secpElement
	for _, i := range slices.Backward(scaledIndices) {
		c := getSecpCoordinates(getSecpPoint(points[i]))
		multiplyElements(&inverse, &affine[i].x, &product)
		multiplyElements(&product, &product, &c.z)
		multiplyElements(&affine[i].x, &c.x, &inverse)
		multiplyElements(&affine[i].y, &c.y, &inverse)
	}
	return affine
}

// appendSecpPoints runs in constant time, except for the identity, which has no hint, and for decoded points. The hints
// are the y coordinates.
func appendSecpPoints(dst []byte, points []Point) (extended, hints []byte) {
	if len(points) == 0 || slices.ContainsFunc(points, Point.IsIdentity) {
		return appendEachPoint(dst, points), nil
	}
	dst, hints = slices.Grow(dst, len(points)*secp256k1.CompressedPointSize), make([]byte, 0, len(points)*HintSize)
	for _, affine := range normalizePoints(points, invertElement) {
		hints = appendElement(hints, &affine.y)
		dst = appendElement(append(dst, compressedPrefix|hints[len(hints)-1]&1), &affine.x)
	}
	return dst, hints
}

const (
	// secpDigitBits balances the scan of a window against the additions that combine the windows.
	secpDigitBits  = 6
	secpWindowSize = 1 << (secpDigitBits - 1)
)

// secpWindowTable holds the affine coordinates of listWindowMultiples, without each window's identity. It is empty for
// the identity.
type secpWindowTable struct{ xs, ys []secpElement }

// secpOne is the z of an affine point.
var secpOne = getSecpCoordinates(secp256k1.NewGeneratorPoint()).z

// newSecpWindowTable takes a public point.
func newSecpWindowTable(p Point, maxBits int) *secpWindowTable {
	table := new(secpWindowTable)
	for _, multiple := range normalizePoints(listWindowMultiples(secpGroup{}, p, maxBits, secpDigitBits), invertElement) {
		if multiple != (normalizedPoint{}) {
			table.xs, table.ys = append(table.xs, multiple.x), append(table.ys, multiple.y)
		}
	}
	return table
}

// addMultiple computes a sum for a zero digit too, and discards it, as the library does with its own table.
func (t *secpWindowTable) addMultiple(point Point, value *multiplier, bitCount int) {
	if len(t.xs) == 0 {
		return
	}
	total := getSecpCoordinates(getSecpPoint(point))
	var multiple, sum secpCoordinates
	for window := range countWindows(bitCount, secpDigitBits) {
		isNonZero := t.selectMultiple(&multiple, value, window)
		addAffinePoint(&sum, total, &multiple.x, &multiple.y)
		total.assignIf(isNonZero, &sum)
	}
}

// selectMultiple sets x and y of dst for a window's digit, in constant time. They are invalid if isNonZero is 0.
func (t *secpWindowTable) selectMultiple(dst *secpCoordinates, value *multiplier, window int) (isNonZero int) {
	magnitude, isNegative := value.getBoothDigit(window, secpDigitBits)
	selectBlock(&dst.x, t.xs[window*secpWindowSize:][:secpWindowSize], int(magnitude)-1)
	selectBlock(&dst.y, t.ys[window*secpWindowSize:][:secpWindowSize], int(magnitude)-1)
	var negated secpElement
	subtractElements(&negated, &negated, &dst.y)
	assignBlockIf(int(isNegative), &dst.y, &negated)
	return 1 - subtle.ConstantTimeEq(int32(magnitude), 0)
}

func (c *secpCoordinates) assignIf(condition int, source *secpCoordinates) {
	assignBlockIf(condition, &c.x, &source.x)
	assignBlockIf(condition, &c.y, &source.y)
	assignBlockIf(condition, &c.z, &source.z)
}
