package group

import (
	"encoding/binary"
	"slices"
	_ "unsafe" // For go:linkname.

	"gitlab.com/yawning/secp256k1-voi"
)

// secpElement is a coordinate as secp256k1-voi stores it: four reduced limbs in Montgomery form, least significant
// first. The library's field, which fiat-crypto generated with a proof, is in an internal package, so this file links
// to its constant-time functions. Linking fails if an upgrade removes one. dst may alias an operand.
type secpElement = limbBlock

//go:linkname subtractElements gitlab.com/yawning/secp256k1-voi/internal/fiat/secp256k1montgomery.Sub
//go:noescape
func subtractElements(dst, a, b *secpElement)

//go:linkname multiplyElements gitlab.com/yawning/secp256k1-voi/internal/fiat/secp256k1montgomery.Mul
//go:noescape
func multiplyElements(dst, a, b *secpElement)

// invertElement maps zero to zero.
//
//go:linkname invertElement gitlab.com/yawning/secp256k1-voi/internal/field.(*Element).Invert
//go:noescape
func invertElement(dst, a *secpElement) *secpElement

// addAffinePoint is the library's complete addition of p and an affine point, which cannot be the identity. It sets
// only the coordinates of dst.
//
//go:linkname addAffinePoint gitlab.com/yawning/secp256k1-voi.(*Point).addMixed
//go:noescape
func addAffinePoint(dst, p *secpCoordinates, x, y *secpElement) *secpCoordinates

// splitScalar returns k1 and k2 with s = k1 + k2 * lambda. Each of them, or its negation, is below 2^128.
//
//go:linkname splitScalar gitlab.com/yawning/secp256k1-voi.(*Scalar).splitGLV
func splitScalar(s *secp256k1.Scalar) (k1, k2 *secp256k1.Scalar)

// multiplyByLambda applies the curve's endomorphism, in one field multiplication.
//
//go:linkname multiplyByLambda gitlab.com/yawning/secp256k1-voi.(*Point).mulBeta
//go:noescape
func multiplyByLambda(dst, p *secp256k1.Point) *secp256k1.Point

// appendElement appends the big-endian value of a, without the Montgomery factor.
func appendElement(dst []byte, a *secpElement) []byte {
	value := limbBlock{1}
	multiplyElements(&value, &value, a)
	return appendLimbs(dst, &value)
}

func appendLimbs(dst []byte, limbs *limbBlock) []byte {
	for _, limb := range slices.Backward(limbs[:]) {
		dst = binary.BigEndian.AppendUint64(dst, limb)
	}
	return dst
}

// loadLimbs reads a big-endian integer.
func loadLimbs(encoded *[32]byte) (limbs limbBlock) {
	for i := range limbs {
		limbs[i] = binary.BigEndian.Uint64(encoded[24-8*i:])
	}
	return limbs
}

// areLimbsEqual compares all limbs, unlike the operator ==.
func areLimbsEqual(a, b *limbBlock) bool {
	return (a[0]^b[0])|(a[1]^b[1])|(a[2]^b[2])|(a[3]^b[3]) == 0
}
