// Package frost implements two-round threshold Schnorr signatures: RFC 9591 on
// Ed25519, and BIP 445 (version 0.14.1) on secp256k1. The results are RFC 8032
// and BIP 340 signatures. docs/cryptography.md specifies the equations.
//
// Each signer calls GenerateNonce. Every party then builds the same Session from
// the public nonces, to sign, to verify partial signatures or to aggregate them.
// Shares and secret nonces enter only constant-time operations.
package frost

import "github.com/fuller-keyforge/keyforge/internal/crypto/group"

// Sizes in bytes, on both curves.
const (
	PublicKeySize = 32
	PartialSize   = group.ScalarSize
	SignatureSize = PublicKeySize + group.ScalarSize
)

// ciphersuite holds what differs between RFC 9591 and BIP 445.
type ciphersuite interface {
	// deriveNonce hashes fresh random bytes with the share, which protects against a predictable generator.
	deriveNonce(random *nonceRandomness, share group.Scalar) nonceScalars
	// encodePoint returns the form that keys and signatures use, and whether it denotes the negation of point.
	encodePoint(point group.Point) (encoded []byte, isNegated bool)
	// bindNonces returns the binding factor of each signer and the nonce point of the signature.
	bindNonces(key *Key, indices []int, nonces []noncePoints, message []byte) ([]group.Scalar, group.Point)
	computeChallenge(groupNonce, publicKey, message []byte) group.Scalar
	// verifySignature takes PublicKeySize and SignatureSize bytes.
	verifySignature(publicKey, message, signature []byte) bool
}

var ciphersuites = map[group.ID]ciphersuite{group.Ed25519: rfc9591{}, group.Secp256k1: bip445{}}

// VerifySignature reports whether signature is valid by RFC 8032 (Ed25519) or BIP 340 (secp256k1).
// publicKey has the form that Key.GetPublicKey returns.
func VerifySignature(g group.Group, publicKey, message, signature []byte) bool {
	return len(publicKey) == PublicKeySize && len(signature) == SignatureSize &&
		ciphersuites[g.GetID()].verifySignature(publicKey, message, signature)
}
