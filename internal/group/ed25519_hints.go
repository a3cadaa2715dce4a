package group

import (
	"bytes"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"github.com/oasisprotocol/curve25519-voi/curve"
)

// hintedEdwardsPoint is a public point in the library that accepts coordinates. Converting it
// to a Point costs two decodings, so it pays only where many points become one.
type hintedEdwardsPoint struct{ value edwards25519.Point }

// computeEdwardsHints returns the x coordinates of valid encodings, at the cost of decoding them.
func computeEdwardsHints(encoded []byte) (hints []byte) {
	for element := range slices.Chunk(encoded, curve.CompressedPointSize) {
		point, err := new(edwards25519.Point).SetBytes(element)
		if err != nil {
			return nil
		}
		x, _, _, _ := point.ExtendedCoordinates() // SetBytes sets Z to 1.
		hints = append(hints, x.Bytes()...)
	}
	return hints
}

// decodeHintedEdwardsPoints returns nil unless each hint completes its encoding to the point that DecodePoint returns.
func decodeHintedEdwardsPoints(encoded, hints []byte) []*hintedEdwardsPoint {
	if len(hints) != len(encoded) || len(hints)%HintSize != 0 {
		return nil
	}
	points := make([]*hintedEdwardsPoint, len(hints)/HintSize)
	for i := range points {
		compressed := curve.CompressedEdwardsY(encoded[i*curve.CompressedPointSize:])
		var x, y, z, t field.Element
		_, _ = x.SetBytes(hints[i*HintSize:][:HintSize]) // Fails only for a length other than 32.
		_, _ = y.SetBytes(compressed[:])
		canonical := y.Bytes()
		canonical[len(canonical)-1] |= byte(x.IsNegative() << 7)
		points[i] = new(hintedEdwardsPoint)
		_, err := points[i].value.SetExtendedCoordinates(&x, &y, z.One(), t.Multiply(&x, &y))
		if err != nil || !bytes.Equal(canonical, compressed[:]) || slices.Contains(smallOrderEncodings, compressed) {
			return nil
		}
	}
	return points
}

func newHintedEdwardsIdentity() *hintedEdwardsPoint {
	return &hintedEdwardsPoint{*edwards25519.NewIdentityPoint()}
}

func (v *hintedEdwardsPoint) convertToPoint() Point {
	point := new(edwardsPoint)
	_ = point.value.UnmarshalBinary(v.value.Bytes()) // Every curve point decompresses.
	return point
}

func (v *hintedEdwardsPoint) Set(p *hintedEdwardsPoint) *hintedEdwardsPoint {
	v.value.Set(&p.value)
	return v
}

func (v *hintedEdwardsPoint) Add(p, q *hintedEdwardsPoint) *hintedEdwardsPoint {
	v.value.Add(&p.value, &q.value)
	return v
}

func (v *hintedEdwardsPoint) Subtract(p, q *hintedEdwardsPoint) *hintedEdwardsPoint {
	v.value.Subtract(&p.value, &q.value)
	return v
}

func (v *hintedEdwardsPoint) MultiplyByPowerOfTwo(exponent int, p *hintedEdwardsPoint) *hintedEdwardsPoint {
	v.Set(p)
	for range exponent {
		v.value.Double(&v.value)
	}
	return v
}
