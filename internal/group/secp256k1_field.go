package group

import (
	"encoding/binary"
	"math/big"
	_ "unsafe" // For go:linkname.

	dcrd "github.com/decred/dcrd/dcrec/secp256k1/v4"
)

// secpElement is a coordinate as secp256k1-voi stores it: four reduced limbs in Montgomery form, least significant
// first. The library's field, which fiat-crypto generated with a proof, is in an internal package, so this file links to
// it. Linking fails if an upgrade removes a function. dst may alias an operand.
type secpElement = limbBlock

//go:linkname addElements gitlab.com/yawning/secp256k1-voi/internal/fiat/secp256k1montgomery.Add
//go:noescape
func addElements(dst, a, b *secpElement)

//go:linkname subtractElements gitlab.com/yawning/secp256k1-voi/internal/fiat/secp256k1montgomery.Sub
//go:noescape
func subtractElements(dst, a, b *secpElement)

//go:linkname multiplyElements gitlab.com/yawning/secp256k1-voi/internal/fiat/secp256k1montgomery.Mul
//go:noescape
func multiplyElements(dst, a, b *secpElement)

//go:linkname squareElement gitlab.com/yawning/secp256k1-voi/internal/fiat/secp256k1montgomery.Square
//go:noescape
func squareElement(dst, a *secpElement)

// addAffinePoint is the library's complete addition of p and an affine point, which cannot be the identity. It sets only
// the coordinates of dst.
//
//go:linkname addAffinePoint gitlab.com/yawning/secp256k1-voi.(*Point).addMixed
//go:noescape
func addAffinePoint(dst, p *secpCoordinates, x, y *secpElement) *secpCoordinates

// secpRadixCube is R^3 for the Montgomery radix R = 2^256.
var secpRadixCube = convertToElement(new(big.Int).Exp(big.NewInt(2), big.NewInt(3*256), dcrd.Params().P))

func convertToElement(value *big.Int) (element secpElement) {
	var encoded [32]byte
	value.FillBytes(encoded[:])
	for i := range element {
		element[i] = binary.BigEndian.Uint64(encoded[24-8*i:])
	}
	return element
}

// invertPublicElement takes a nonzero element. It runs in variable time, and takes half as long as the library.
func invertPublicElement(a *secpElement) secpElement {
	var encoded [32]byte
	for i, limb := range a {
		binary.BigEndian.PutUint64(encoded[24-8*i:], limb)
	}
	value := new(big.Int).SetBytes(encoded[:])
	inverse := convertToElement(value.ModInverse(value, dcrd.Params().P))
	multiplyElements(&inverse, &inverse, &secpRadixCube) // It turns 1/(aR) into R/a.
	return inverse
}
