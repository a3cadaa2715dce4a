//go:build !(amd64 || arm64) || force32bit

package group

import "encoding/binary"

func appendEdwardsPoints(dst []byte, points []Point) (extended, hints []byte) {
	return appendEachPoint(dst, points), nil
}

func (v *edwardsPoint) decodeHinted(_, _ []byte) bool { return false }

func newEdwardsWindowTable(p Point, _ int) windowTable {
	return edwardsGroup{}.NewTable(p).(edwardsTable)
}

func (t edwardsTable) addMultiple(sum Point, value *multiplier, _ int) {
	sum.Add(sum, t.Multiply(new(edwardsScalar).SetUint64(binary.LittleEndian.Uint64(value[1:]))))
}
