package group

// HintSize is the length in bytes of a decoding hint: the coordinate that a point's encoding omits.
const HintSize = 32

// AppendHintedPoints is AppendPoints that also returns hints for DecodeHintedPoints.
func AppendHintedPoints(dst []byte, points []Point) (extended, hints []byte) {
	if hasEdwardsPoints(points) {
		return appendEdwardsPoints(dst, points)
	}
	return appendSecpPoints(dst, points)
}

// DecodeHintedPoints returns what DecodePoints returns, whatever hints holds. With
// correct hints it checks the curve equation instead of computing square roots.
func DecodeHintedPoints(g Group, encoded, hints []byte) ([]Point, error) {
	if g.GetID() == Ed25519 {
		return decodeHintedPoints[edwardsPoint](g, encoded, hints)
	}
	return decodeHintedPoints[secpPoint](g, encoded, hints)
}

// hintedPoint is a pointer to the point type T.
type hintedPoint[T any] interface {
	*T
	Point
	// decodeHinted returns false unless hint completes encoded to the point that DecodePoint returns.
	decodeHinted(encoded, hint []byte) bool
}

func decodeHintedPoints[T any, P hintedPoint[T]](g Group, encoded, hints []byte) ([]Point, error) {
	count, pointSize := len(hints)/HintSize, g.GetPointSize()
	if len(encoded) != count*pointSize {
		return DecodePoints(g, encoded)
	}
	values, points := make([]T, count), make([]Point, count)
	for i := range points {
		point := P(&values[i])
		if !point.decodeHinted(encoded[i*pointSize:][:pointSize], hints[i*HintSize:][:HintSize]) {
			return DecodePoints(g, encoded)
		}
		points[i] = point
	}
	return points, nil
}
