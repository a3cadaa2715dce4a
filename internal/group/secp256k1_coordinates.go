package group

import (
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	dcrd "github.com/decred/dcrd/dcrec/secp256k1/v4"
	"gitlab.com/yawning/secp256k1-voi"
)

// secpCoordinates has the memory layout of secp256k1.Point, which exports no projective coordinates. Each has four
// limbs in Montgomery form. Only this file relies on that, and TestSecpCoordinateLayout fails if an upgrade changes it.
type secpCoordinates struct {
	xy limbBlock
	z  secpElement
	_  bool
}

// This declaration compiles only if the two types have the same size.
var _ [unsafe.Sizeof(secp256k1.Point{})]byte = [unsafe.Sizeof(secpCoordinates{})]byte{}

func getSecpCoordinates(p *secp256k1.Point) *secpCoordinates {
	return (*secpCoordinates)(unsafe.Pointer(p))
}

// loadSecpLimbs keeps the Montgomery factor, which cancels in a quotient of two coordinates.
func loadSecpLimbs(dst *dcrd.FieldVal, limbs []uint64) *dcrd.FieldVal {
	var encoded [secp256k1.CoordSize]byte
	for i, limb := range limbs {
		binary.BigEndian.PutUint64(encoded[24-8*i:], limb)
	}
	dst.SetBytes(&encoded)
	return dst
}

// appendSecpPoints shares one inversion among all points (Montgomery's trick). Its running time depends only on
// whether a point is the identity, which has no hint. The hints are the y coordinates.
func appendSecpPoints(dst []byte, points []Point) (extended, hints []byte) {
	if len(points) == 0 || slices.ContainsFunc(points, Point.IsIdentity) {
		return appendEachPoint(dst, points), nil
	}
	var product, x, y, z dcrd.FieldVal
	inverses := make([]dcrd.FieldVal, len(points))
	product.SetInt(1)
	for i, point := range points {
		inverses[i] = product
		product.Mul(loadSecpLimbs(&z, getSecpCoordinates(getSecpPoint(point)).z[:]))
	}
	product.Inverse()
	for i, point := range slices.Backward(points) {
		inverses[i].Mul(&product)
		product.Mul(loadSecpLimbs(&z, getSecpCoordinates(getSecpPoint(point)).z[:]))
	}
	dst, hints = slices.Grow(dst, len(points)*secp256k1.CompressedPointSize), make([]byte, 0, len(points)*HintSize)
	for i, point := range points {
		coordinates := getSecpCoordinates(getSecpPoint(point))
		loadSecpLimbs(&x, coordinates.xy[:4]).Mul(&inverses[i]).Normalize()
		loadSecpLimbs(&y, coordinates.xy[4:]).Mul(&inverses[i]).Normalize()
		dst = append(append(dst, compressedPrefix|byte(y.IsOddBit())), x.Bytes()[:]...)
		hints = append(hints, y.Bytes()[:]...)
	}
	return dst, hints
}

const (
	// secpDigitBits balances the scan of a window against the additions that combine the windows.
	secpDigitBits  = 6
	secpWindowSize = 1<<(secpDigitBits-1) + 1
)

// secpWindowTable holds the affine coordinates of listWindowMultiples. It is empty for the identity.
type secpWindowTable []limbBlock

// getSecpBaseTable needs 43 additions for a product, and the library's table 64.
var getSecpBaseTable = sync.OnceValue(func() secpWindowTable {
	generator := new(secpPoint)
	generator.value.Generator()
	return newSecpWindowTable(generator, 8*ScalarSize)
})

// secpOne is the z of an affine point.
var secpOne = getSecpCoordinates(secp256k1.NewGeneratorPoint()).z

func newSecpWindowTable(p Point, maxBits int) (table secpWindowTable) {
	if p.IsIdentity() {
		return nil
	}
	g := secpGroup{}
	for window := range slices.Chunk(listWindowMultiples(g, p, maxBits, secpDigitBits), secpWindowSize) {
		encoded, hints := appendSecpPoints(nil, window[1:])
		affine, _ := DecodeHintedPoints(g, encoded, hints) // Only window[0] is the identity.
		for _, point := range append(window[:1], affine...) {
			table = append(table, getSecpCoordinates(getSecpPoint(point)).xy)
		}
	}
	return table
}

func (t secpWindowTable) addMultiple(sum Point, value *multiplier, bitCount int) {
	if len(t) == 0 {
		return
	}
	var selected secp256k1.Point
	total, coordinates := getSecpPoint(sum), getSecpCoordinates(selected.Identity())
	for window := range countWindows(bitCount, secpDigitBits) {
		magnitude, isNegative := value.getBoothDigit(window, secpDigitBits)
		selectBlock(&coordinates.xy, t[window*secpWindowSize:][:secpWindowSize], magnitude)
		nonZeroMask := uint64(-int64(magnitude) >> 63)
		for i, limb := range &secpOne {
			coordinates.z[i] = limb & nonZeroMask
		}
		total.Add(total, selected.ConditionalNegate(&selected, isNegative))
	}
}
