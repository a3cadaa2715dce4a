package protocol

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Scheme is the signature scheme of a key. It is fixed at the key's creation, so that a flaw in one scheme's signing
// protocol cannot reveal the keys of the other.
type Scheme uint8

// The schemes.
const (
	// SchemeSchnorr signs by RFC 8032 or BIP 340, depending on the curve.
	SchemeSchnorr Scheme = iota
	// SchemeECDSA exists from Version6, only on secp256k1, and only for pinned keys.
	SchemeECDSA
)

// ECDSADigestSize is the size of what an ECDSA key signs.
const ECDSADigestSize = 32

func (s Scheme) String() string { return wire.FormatEnum(s, "schnorr", "ecdsa") }

// ParseScheme is the inverse of Scheme.String. An empty name selects SchemeSchnorr.
func ParseScheme(name string) (Scheme, error) {
	switch name {
	case "", SchemeSchnorr.String():
		return SchemeSchnorr, nil
	case SchemeECDSA.String():
		return SchemeECDSA, nil
	}
	return 0, fmt.Errorf("unknown scheme %q, expected %s or %s", name, SchemeSchnorr, SchemeECDSA)
}

// MarshalText implements encoding.TextMarshaler.
func (s Scheme) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Scheme) UnmarshalText(text []byte) (err error) {
	*s, err = ParseScheme(string(text))
	return err
}

// GetSigningPurpose returns the only purpose for which the holders of a key with the scheme sign.
func (s Scheme) GetSigningPurpose() Purpose {
	if s == SchemeECDSA {
		return PurposeSignECDSA
	}
	return PurposeSign
}

// KeyType is what a tenant chooses when it creates a key.
type KeyType struct {
	Curve  group.ID
	Scheme Scheme
}

func (t KeyType) String() string { return t.Curve.String() + " " + t.Scheme.String() }

// ParseKeyType validates the names of a curve and a scheme. An empty curve name selects secp256k1 for ECDSA, and
// Ed25519 otherwise.
func ParseKeyType(curveName, schemeName string) (keyType KeyType, err error) {
	if keyType.Scheme, err = ParseScheme(schemeName); err != nil {
		return keyType, err
	}
	switch {
	case curveName != "":
		if keyType.Curve, err = group.ParseID(curveName); err != nil {
			return keyType, err
		}
	case keyType.Scheme == SchemeECDSA:
		keyType.Curve = group.Secp256k1
	default:
		keyType.Curve = group.Ed25519
	}
	return keyType, keyType.ValidateType()
}

// ValidateType checks that the curve exists, and supports the scheme.
func (t KeyType) ValidateType() error {
	if _, err := group.Get(t.Curve); err != nil {
		return err
	}
	switch {
	case t.Scheme > SchemeECDSA:
		return fmt.Errorf("unknown scheme %d", uint8(t.Scheme))
	case t.Scheme == SchemeECDSA && t.Curve != group.Secp256k1:
		return fmt.Errorf("scheme %s needs curve %s, not %s", t.Scheme, group.Secp256k1, t.Curve)
	}
	return nil
}

// GetKeyType returns the curve and the scheme of the session's key.
func (d *Descriptor) GetKeyType() KeyType { return KeyType{d.Curve, d.Scheme} }
