//go:build (amd64 || arm64) && !force32bit

package group

import (
	"encoding/binary"
	"unsafe"

	fp "github.com/cloudflare/circl/math/fp25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
)

// libraryCoordinates has the memory layout of curve.EdwardsPoint, which exports no coordinates: on these platforms it
// stores x, y, z and t as five limbs in radix 2^51. Only this file relies on that. TestEdwardsCoordinateLayout fails if
// an upgrade changes it.
type libraryCoordinates [4][5]uint64

// This declaration compiles only if the two types have the same size.
var _ [unsafe.Sizeof(curve.EdwardsPoint{})]byte = [unsafe.Sizeof(libraryCoordinates{})]byte{}

const (
	libraryLimbBits = 51
	libraryLimbMask = 1<<libraryLimbBits - 1
)

// setLibraryPoint runs in constant time, as does storeLibraryPoint.
func (v *edwardsPoint) setLibraryPoint(p *curve.EdwardsPoint) *edwardsPoint {
	for i, coordinate := range [...]*fp.Elt{&v.x, &v.y, &v.z, &v.t} {
		// The library's limbs are below 2^54, and 2^255 is congruent to 19. The last limb ends at no more than 2^51 + 8.
		limbs := &(*libraryCoordinates)(unsafe.Pointer(p))[i]
		l0 := limbs[0] + 19*(limbs[4]>>libraryLimbBits)
		l1 := limbs[1] + l0>>libraryLimbBits
		l2 := limbs[2] + l1>>libraryLimbBits
		l3 := limbs[3] + l2>>libraryLimbBits
		l4 := limbs[4]&libraryLimbMask + l3>>libraryLimbBits
		binary.LittleEndian.PutUint64(coordinate[0:], l0&libraryLimbMask|l1<<51)
		binary.LittleEndian.PutUint64(coordinate[8:], l1&libraryLimbMask>>13|l2<<38)
		binary.LittleEndian.PutUint64(coordinate[16:], l2&libraryLimbMask>>26|l3<<25)
		binary.LittleEndian.PutUint64(coordinate[24:], l3&libraryLimbMask>>39|l4<<12)
	}
	return v
}

// storeLibraryPoint stores v in dst, with limbs below 2^52, and returns dst.
func (v *edwardsPoint) storeLibraryPoint(dst *curve.EdwardsPoint) *curve.EdwardsPoint {
	order := binary.LittleEndian
	for i, c := range [...]*fp.Elt{&v.x, &v.y, &v.z, &v.t} {
		w0, w1, w2, w3 := order.Uint64(c[0:]), order.Uint64(c[8:]), order.Uint64(c[16:]), order.Uint64(c[24:])
		(*libraryCoordinates)(unsafe.Pointer(dst))[i] = [5]uint64{w0 & libraryLimbMask,
			(w0>>51 | w1<<13) & libraryLimbMask, (w1>>38 | w2<<26) & libraryLimbMask, (w2>>25 | w3<<39) & libraryLimbMask,
			w3 >> 12}
	}
	return dst
}
