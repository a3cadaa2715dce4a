//go:build !(amd64 || arm64) || force32bit

package group

func appendEdwardsPoints(dst []byte, points []Point) (extended, hints []byte) {
	return appendEachPoint(dst, points), nil
}

func decodeHintedEdwardsPoint(_, _ []byte) Point { return nil }
