// Package signature provides Ed25519 signatures over 32-byte digests, verified
// by the rules of ZIP 215, and the verifiable random function of RFC 9381.
package signature

import (
	"crypto"
	stded25519 "crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// PublicKey is an RFC 8032 public key. Its text form is hexadecimal.
type PublicKey [32]byte

// Signature is an RFC 8032 signature. Its text form is hexadecimal.
type Signature [64]byte

// PrivateKey is an Ed25519 signing key. Every fmt verb prints it redacted.
type PrivateKey struct {
	// fmt cannot call Format through an unexported field, and then follows at
	// most one pointer. The second one makes it print an address.
	key **expandedKey
}

// expandedKey holds what RFC 8032 derives from a seed.
type expandedKey struct {
	encoded     ed25519.PrivateKey
	scalar      group.Scalar
	noncePrefix [32]byte
}

// cofactor converts a scalar to the multiplier whose product has the encoding of RFC 8032 as its wire encoding.
var cofactor = group.Ed25519Group.NewScalar().SetUint64(8)

// NewPrivateKey expands an RFC 8032 seed.
func NewPrivateKey(seed [32]byte) *PrivateKey {
	hashed := sha512.Sum512(seed[:])
	key := &expandedKey{encoded: ed25519.NewKeyFromSeed(seed[:]), noncePrefix: [32]byte(hashed[32:])}
	hashed[0], hashed[31] = hashed[0]&248, hashed[31]&127|64
	clear(hashed[32:])
	key.scalar = group.Ed25519Group.ReduceScalar(&hashed)
	return &PrivateKey{key: &key}
}

// GetPublicKey returns the public key.
func (k *PrivateKey) GetPublicKey() PublicKey { return PublicKey((*k.key).encoded[ed25519.SeedSize:]) }

// GetSeed returns the secret from which NewPrivateKey recreates the key.
func (k *PrivateKey) GetSeed() [32]byte { return [32]byte((*k.key).encoded[:ed25519.SeedSize]) }

// Sign returns the deterministic signature of the message digest.
func (k *PrivateKey) Sign(digest [32]byte) Signature {
	signed, _ := k.SignHinted(digest)
	return signed
}

// SignHinted is Sign that also returns the argument of Batch.SetHint.
func (k *PrivateKey) SignHinted(digest [32]byte) (Signature, group.Hint) {
	signatures, hints := k.SignEach(digest)
	return signatures[0], group.GetHint(hints, 0)
}

// SignEach returns Sign of each digest, and the hints of their nonce points. The signatures share one field inversion.
func (k *PrivateKey) SignEach(digests ...[32]byte) (signatures []Signature, hints []byte) {
	g, key := group.Ed25519Group, *k.key
	scalars := group.NewScalars(g, 2*len(digests))
	nonces, temporaries := scalars[:len(digests)], scalars[len(digests):]
	for i := range digests {
		hashed := append(append(make([]byte, 0, 64), key.noncePrefix[:]...), digests[i][:]...)
		temporaries[i].Multiply(group.SetReduced(nonces[i], new(sha512.Sum512(hashed))), cofactor)
	}
	noncePoints, hints := group.AppendHintedPoints(nil, group.MultiplyBaseEach(g, temporaries))
	signatures = make([]Signature, len(digests))
	for i := range digests {
		entry := batchEntry{key: k.GetPublicKey(), digest: digests[i]}
		copy(entry.signature[:g.GetPointSize()], noncePoints[i*g.GetPointSize():])
		response := entry.computeChallenge(temporaries[i])
		signatures[i] = entry.signature
		response.Multiply(response, key.scalar).Add(response, nonces[i]).Append(signatures[i][:g.GetPointSize()])
	}
	return signatures, hints
}

// Signer is a PrivateKey, or a key outside the process, whose signatures can fail.
type Signer interface {
	GetPublicKey() PublicKey
	SignDigest(digest [32]byte) (Signature, error)
	GetSigner() crypto.Signer
}

// SignDigest implements Signer. It never fails.
func (k *PrivateKey) SignDigest(digest [32]byte) (Signature, error) { return k.Sign(digest), nil }

// GetSigner returns the key as the type that crypto/x509 and crypto/tls accept.
func (k *PrivateKey) GetSigner() crypto.Signer {
	return stded25519.NewKeyFromSeed((*k.key).encoded.Seed())
}

// Format implements fmt.Formatter.
func (PrivateKey) Format(state fmt.State, _ rune) {
	_, _ = state.Write([]byte("[redacted private key]"))
}

// ValidatePublicKey accepts only the canonical encoding of a point of prime
// order. Verify accepts any curve point, so keys are validated on admission.
func ValidatePublicKey(key PublicKey) error {
	if _, err := group.Ed25519Group.DecodePublicPoint(key[:]); err != nil {
		return fmt.Errorf("public key %s: %w", key, err)
	}
	return nil
}

// String returns the key in hexadecimal.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return wire.DecodeHex(k[:], text, "public key") }

// String returns the signature in hexadecimal.
func (s Signature) String() string { return hex.EncodeToString(s[:]) }

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return wire.DecodeHex(s[:], text, "signature") }
