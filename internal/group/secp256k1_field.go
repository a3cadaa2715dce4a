package group

import _ "unsafe" // Required by go:linkname.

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
