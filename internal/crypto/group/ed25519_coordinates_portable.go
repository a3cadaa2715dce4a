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

// PublicTable multiplies one fixed Ed25519 point by public scalars. It is safe for concurrent use.
type PublicTable struct{ table Table }

// NewPublicTable prepares the Ed25519 point p.
func NewPublicTable(p Point) *PublicTable { return &PublicTable{edwardsGroup{}.NewTable(p)} }

// AddMultiple adds s times the table's point to sum.
func (t *PublicTable) AddMultiple(sum Point, s Scalar) { sum.Add(sum, t.table.Multiply(s)) }
