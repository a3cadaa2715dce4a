package group

import (
	"unsafe"

	"gitlab.com/yawning/secp256k1-voi"
)

// secpElement has the memory layout of secp256k1-voi's field.Element: a reduced value in Montgomery form.
// The library does not export that type, so this file links to its constant-time methods. Each stores its result in
// dst, which may alias an operand, and returns dst. Linking fails if an upgrade removes one.
type secpElement [4]uint64

//go:linkname subtractElements gitlab.com/yawning/secp256k1-voi/internal/field.(*Element).Subtract
//go:noescape
func subtractElements(dst, a, b *secpElement) *secpElement

//go:linkname multiplyElements gitlab.com/yawning/secp256k1-voi/internal/field.(*Element).Multiply
//go:noescape
func multiplyElements(dst, a, b *secpElement) *secpElement

//go:linkname squareElement gitlab.com/yawning/secp256k1-voi/internal/field.(*Element).Square
//go:noescape
func squareElement(dst, a *secpElement) *secpElement

//go:linkname invertElement gitlab.com/yawning/secp256k1-voi/internal/field.(*Element).Invert
//go:noescape
func invertElement(dst, a *secpElement) *secpElement

//go:linkname negateElementIf gitlab.com/yawning/secp256k1-voi/internal/field.(*Element).ConditionalNegate
//go:noescape
func negateElementIf(dst, a *secpElement, condition uint64) *secpElement

// secpAffinePoint is a point other than the identity.
type secpAffinePoint struct{ x, y secpElement }

func (p *secpAffinePoint) getBlock() *limbBlock { return (*limbBlock)(unsafe.Pointer(p)) }

// convertToProjective stores p in dst, and returns the coordinates of dst.
func (p *secpAffinePoint) convertToProjective(dst *secp256k1.Point) *secpCoordinates {
	coordinates := getSecpCoordinates(dst.Identity())
	coordinates.x, coordinates.y, coordinates.z = p.x, p.y, secpOne
	return coordinates
}
