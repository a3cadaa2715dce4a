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
// It returns none for Ed25519, because curve25519-voi neither shows nor accepts coordinates.
func AppendHintedPoints(dst []byte, points []Point) (extended, hints []byte) {
	for i, point := range points {
		secp, isSecp := point.(*secpPoint)
		if !isSecp || secp.IsIdentity() {
			return AppendPoints(dst, points[i:]), nil
		}
		uncompressed := secp.value.UncompressedBytes()
		x, y := uncompressed[1:secp256k1.CompressedPointSize], uncompressed[secp256k1.CompressedPointSize:]
		dst = append(append(dst, compressedPrefix|y[HintSize-1]&1), x...)
		hints = append(slices.Grow(hints, (len(points)-i)*HintSize), y...)
	}
	return dst, hints
}

// EncodeBroadcastPoints returns wire encodings, and hints for SumEncodedPowers. Ed25519 hints
// cost as much as one decoding, so they pay only for several receivers.
func EncodeBroadcastPoints(g Group, points []Point) (encoded, hints []byte) {
	if encoded, hints = AppendHintedPoints(nil, points); g.GetID() == Ed25519 {
		hints = computeEdwardsHints(encoded)
	}
	return encoded, hints
}

// DecodeHintedPoints returns what DecodePoints returns, whatever hints holds. With
// correct hints it checks the curve equation instead of computing square roots.
func DecodeHintedPoints(g Group, encoded, hints []byte) ([]Point, error) {
	count := len(hints) / HintSize
	if g.GetID() != Secp256k1 || len(encoded) != count*secp256k1.CompressedPointSize {
		return DecodePoints(g, encoded)
	}
	points := make([]Point, count)
	for i := range points {
		compressed, y := encoded[i*secp256k1.CompressedPointSize:], hints[i*HintSize:]
		uncompressed := [secp256k1.UncompressedPointSize]byte{uncompressedPrefix}
		copy(uncompressed[1:secp256k1.CompressedPointSize], compressed[1:])
		copy(uncompressed[secp256k1.CompressedPointSize:], y)
		point := new(secpPoint)
		if _, err := point.value.SetUncompressedBytes(uncompressed[:]); err != nil || compressed[0] != compressedPrefix|y[HintSize-1]&1 {
			return DecodePoints(g, encoded)
		}
		points[i] = point
	}
	return points, nil
}
