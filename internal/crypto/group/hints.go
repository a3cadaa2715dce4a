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

// DecodeHintedPoint is DecodeHintedPoints for exactly one point.
func DecodeHintedPoint(g Group, encoded, hint []byte) (Point, error) {
	if len(encoded) == g.GetPointSize() && len(hint) == HintSize {
		if g.GetID() == Ed25519 {
			if point := new(edwardsPoint); point.decodeHinted(encoded, hint) {
				return point, nil
			}
		} else if point := new(secpPoint); point.decodeHinted(encoded, hint) {
			return point, nil
		}
	}
	return g.DecodePoint(encoded)
}

// Hint is the decoding hint of one point. The zero value is a valid absence.
type Hint [HintSize]byte

// GetHint returns the element at index of hints, or zero if there is none.
func GetHint(hints []byte, index int) (hint Hint) {
	copy(hint[:], hints[min(len(hints), index*HintSize):])
	return hint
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
		element := encoded[i*pointSize:][:pointSize]
		if points[i] = point; point.decodeHinted(element, hints[i*HintSize:][:HintSize]) {
			continue
		}
		var err error
		if points[i], err = g.DecodePoint(element); err != nil {
			return points[:i], err
		}
	}
	return points, nil
}
