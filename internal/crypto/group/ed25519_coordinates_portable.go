//go:build !(amd64 || arm64) || force32bit

package group

import (
	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
)

// setLibraryPoint goes through the encoding, as does storeLibraryPoint. Unlike decodeCompressed, both libraries decode
// a curve point in constant time, and they cannot fail for one.
func (v *edwardsPoint) setLibraryPoint(p *curve.EdwardsPoint) *edwardsPoint {
	decoded, _ := new(edwards25519.Point).SetBytes(new(curve.CompressedEdwardsY).SetEdwardsPoint(p)[:])
	x, y, z, t := decoded.ExtendedCoordinates()
	*v = edwardsPoint{fp.Elt(x.Bytes()), fp.Elt(y.Bytes()), fp.Elt(z.Bytes()), fp.Elt(t.Bytes())}
	return v
}

// storeLibraryPoint stores v in dst, and returns dst.
func (v *edwardsPoint) storeLibraryPoint(dst *curve.EdwardsPoint) *curve.EdwardsPoint {
	_, _ = dst.SetCompressedY((*curve.CompressedEdwardsY)(v.Append(nil)))
	return dst
}
