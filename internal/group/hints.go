package group

// HintSize is the length in bytes of the decoding hint of one point.
const HintSize = 32

// AppendHintedPoints is AppendPoints that also returns hints for DecodeHintedPoints.
func AppendHintedPoints(dst []byte, points []Point) (extended, hints []byte) {
	return AppendPoints(dst, points), nil
}

// DecodeHintedPoints returns what DecodePoints returns, whatever hints holds.
func DecodeHintedPoints(g Group, encoded, _ []byte) ([]Point, error) { return DecodePoints(g, encoded) }
