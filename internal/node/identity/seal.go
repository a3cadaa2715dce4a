package identity

import (
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/sha512"
	"fmt"

	"filippo.io/edwards25519"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// SealedSecret is a Secret that only the holder of one identity key can decrypt.
type SealedSecret = [protocol.SealedVRFKeySize]byte

const sealInfo = "keyforge/v1/sealed-secret"

// SealSecret encrypts secret with HPKE (RFC 9180: X25519, HKDF-SHA256, ChaCha20-Poly1305) to the Montgomery form
// of recipient.
func SealSecret(recipient signature.PublicKey, secret Secret) (SealedSecret, error) {
	point, err := new(edwards25519.Point).SetBytes(recipient[:])
	if err != nil {
		return SealedSecret{}, fmt.Errorf("identity key %s: %w", recipient, err)
	}
	key, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(point.BytesMontgomery())
	if err != nil {
		return SealedSecret{}, err
	}
	sealed, err := hpke.Seal(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(sealInfo), secret[:])
	if err != nil {
		return SealedSecret{}, err
	}
	return SealedSecret(sealed), nil
}

// OpenSecret is the inverse of SealSecret.
func OpenSecret(recipient *signature.PrivateKey, sealed SealedSecret) (Secret, error) {
	seed := recipient.GetSeed()
	expanded := sha512.Sum512(seed[:]) // Its first half is the scalar of RFC 8032.
	key, err := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(expanded[:32])
	if err != nil {
		return Secret{}, err
	}
	secret, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(sealInfo), sealed[:])
	if err != nil {
		return Secret{}, fmt.Errorf("the secret is not sealed for identity key %s: %w", recipient.GetPublicKey(), err)
	}
	return Secret(secret), nil
}
