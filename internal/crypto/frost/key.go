package frost

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
)

// Tweak adds Value times the generator to a secp256k1 key.
type Tweak struct {
	// Value is a big-endian integer below the group order.
	Value [group.ScalarSize]byte
	// IsXOnly first negates a key with an odd y, as in BIP 341. BIP 32 uses plain tweaks.
	IsXOnly bool
}

// Key is the public data of a shared key with its tweaks. It is immutable and safe for concurrent use.
type Key struct {
	group       group.Group
	suite       ciphersuite
	commitments vss.Commitments
	publicKey   []byte
	// The secret of publicKey is offset plus the shared secret, or minus it if isNegated.
	offset    group.Scalar
	isNegated bool
}

// NewKey applies tweaks, in order, to the key with the given Feldman commitments.
// Their count is the threshold. The caller must not modify them afterwards.
func NewKey(g group.Group, commitments vss.Commitments, tweaks ...Tweak) (*Key, error) {
	if len(commitments) == 0 || commitments[0].IsIdentity() {
		return nil, errors.New("the public key is missing or is the identity")
	}
	if len(tweaks) > 0 && g.GetID() != group.Secp256k1 {
		return nil, fmt.Errorf("tweaks need a secp256k1 key, and this key is on %s", g.GetID())
	}
	key := &Key{group: g, suite: ciphersuites[g.GetID()], commitments: commitments, offset: g.NewScalar()}
	point := g.NewPoint().Set(commitments[0])
	for i, tweak := range tweaks {
		value, err := g.DecodeScalar(tweak.Value[:])
		if err != nil {
			return nil, fmt.Errorf("tweak %d: %w", i, err)
		}
		if tweak.IsXOnly {
			key.normalizePoint(point)
		}
		key.offset.Add(key.offset, value)
		if point.Add(point, g.NewPoint().MultiplyBase(value)).IsIdentity() {
			return nil, fmt.Errorf("tweak %d maps the public key to the identity", i)
		}
	}
	key.publicKey = key.normalizePoint(point)
	return key, nil
}

// normalizePoint returns the encoding of point, and negates point and the key if the encoding denotes the negation.
func (k *Key) normalizePoint(point group.Point) []byte {
	encoded, isNegated := k.suite.encodePoint(point)
	if isNegated {
		point.Negate(point)
		k.offset.Negate(k.offset)
		k.isNegated = !k.isNegated
	}
	return encoded
}

// GetPublicKey returns the tweaked key that verifies signatures: RFC 8032 on Ed25519, x-only on secp256k1.
func (k *Key) GetPublicKey() []byte { return slices.Clone(k.publicKey) }

// ComputeTaprootTweak returns the BIP 341 tweak from a secp256k1 internalKey to its output key.
// merkleRoot is the 32-byte root of the script tree, or empty for an output without scripts (BIP 86).
func ComputeTaprootTweak(internalKey group.Point, merkleRoot []byte) Tweak {
	encoded, _ := bip445{}.encodePoint(internalKey)
	return Tweak{Value: [group.ScalarSize]byte(hashTagged("TapTweak", encoded, merkleRoot)), IsXOnly: true}
}
