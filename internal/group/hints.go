package group

import (
	"slices"

	"gitlab.com/yawning/secp256k1-voi"
)

// HintSize is the length in bytes of a decoding hint: the coordinate that a point's encoding omits.
const HintSize = secp256k1.CoordSize

// The first bytes of SEC 1 encodings. The compressed one also has the parity of y.
const (
	compressedPrefix   = 2
	uncompressedPrefix = 4
)

// AppendHintedPoints is AppendPoints that also returns hints for DecodeHintedPoints.
func AppendHintedPoints(dst []byte, points []Point) (extended, hints []byte) {
	if hasEdwardsPoints(points) {
		return appendEdwardsPoints(dst, points)
	}
	for i, point := range points {
		if point.IsIdentity() {
			return AppendPoints(dst, points[i:]), nil
		}
		uncompressed := point.(*secpPoint).value.UncompressedBytes()
		x, y := uncompressed[1:secp256k1.CompressedPointSize], uncompressed[secp256k1.CompressedPointSize:]
		dst = append(append(dst, compressedPrefix|y[HintSize-1]&1), x...)
		hints = append(slices.Grow(hints, (len(points)-i)*HintSize), y...)
	}
	return dst, hints
}

// DecodeHintedPoints returns what DecodePoints returns, whatever hints holds. With
// correct hints it checks the curve equation instead of computing square roots.
func DecodeHintedPoints(g Group, encoded, hints []byte) ([]Point, error) {
	count, pointSize := len(hints)/HintSize, g.GetPointSize()
	if len(encoded) != count*pointSize {
		return DecodePoints(g, encoded)
	}
	decodePoint := decodeHintedSecpPoint
	if g.GetID() == Ed25519 {
		decodePoint = decodeHintedEdwardsPoint
	}
	points := make([]Point, count)
	for i := range points {
		if points[i] = decodePoint(encoded[i*pointSize:][:pointSize], hints[i*HintSize:][:HintSize]); points[i] == nil {
			return DecodePoints(g, encoded)
		}
	}
	return points, nil
}

// decodeHintedSecpPoint returns nil unless y completes compressed to the point that DecodePoint returns.
func decodeHintedSecpPoint(compressed, y []byte) Point {
	uncompressed := [secp256k1.UncompressedPointSize]byte{uncompressedPrefix}
	copy(uncompressed[1:], compressed[1:])
	copy(uncompressed[secp256k1.CompressedPointSize:], y)
	point := new(secpPoint)
	if _, err := point.value.SetUncompressedBytes(uncompressed[:]); err != nil ||
		compressed[0] != compressedPrefix|y[HintSize-1]&1 {
		return nil
	}
	return point
}
