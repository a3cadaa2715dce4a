// Package bip32 derives non-hardened child keys of a secp256k1 key (BIP 32), as tweaks that its holders can apply.
//
// A child's private key and the chain code reveal the parent's private key.
package bip32

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/address/v2/base58"

	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// ChainCodeSize is the length of a chain code, in bytes.
const ChainCodeSize = 32

// The version prefixes xpub, tpub, xprv and tprv.
const (
	mainnetPublicVersion  = 0x0488b21e
	testnetPublicVersion  = 0x043587cf
	mainnetPrivateVersion = 0x0488ade4
	testnetPrivateVersion = 0x04358394
)

// ExtendedKey is a public key and its chain code, at depth 0. It is immutable and safe for concurrent use.
type ExtendedKey struct {
	point     group.Point
	publicKey []byte
	chainCode [ChainCodeSize]byte
}

// Child is a derived key.
type Child struct {
	// PublicKey has the 33 bytes of a compressed point.
	PublicKey []byte
	// Tweak is the one plain tweak from the extended key to PublicKey. Its value is zero for the empty path.
	Tweak frost.Tweak
}

// NewExtendedKey takes a compressed secp256k1 publicKey. A vault's chainCode is protocol.DeriveChainCode.
func NewExtendedKey(publicKey []byte, chainCode [ChainCodeSize]byte) (*ExtendedKey, error) {
	point, err := group.Secp256k1Group.DecodePublicPoint(publicKey)
	if err != nil {
		return nil, fmt.Errorf("BIP 32 derivation needs a secp256k1 key: %w", err)
	}
	return &ExtendedKey{point: point, publicKey: point.AppendPublic(nil), chainCode: chainCode}, nil
}

// ParseExtendedKey is the inverse of EncodePublic.
func ParseExtendedKey(text string) (*ExtendedKey, error) {
	const textLength, size, chainCodeOffset, keyOffset, keyEnd = 111, 82, 13, 45, 78
	if len(text) == textLength {
		if decoded := base58.Decode(text); len(decoded) == size {
			key, err := NewExtendedKey(decoded[keyOffset:keyEnd], [ChainCodeSize]byte(decoded[chainCodeOffset:]))
			if err == nil && key.EncodePublic(text[0] == 'x') == text {
				return key, nil
			}
		}
	}
	return nil, errors.New("expected an xpub or a tpub of depth 0, with a valid checksum")
}

// DeriveChild returns the key at path.
func (k *ExtendedKey) DeriveChild(path Path) (Child, error) {
	if err := path.Validate(); err != nil {
		return Child{}, err
	}
	g := group.Secp256k1Group
	point, sum, chainCode := g.NewPoint().Set(k.point), g.NewScalar(), k.chainCode[:]
	child := Child{PublicKey: append([]byte(nil), k.publicKey...)}
	for depth, index := range path {
		mac := hmac.New(sha512.New, chainCode)
		mac.Write(binary.BigEndian.AppendUint32(child.PublicKey, index))
		output := mac.Sum(nil)
		tweak, err := g.DecodeScalar(output[:group.ScalarSize])
		if err != nil || point.Add(point, g.NewPoint().MultiplyBase(tweak)).IsIdentity() {
			return Child{}, fmt.Errorf("path %s has no key; use the next index", path[:depth+1])
		}
		sum.Add(sum, tweak)
		child.PublicKey, chainCode = point.AppendPublic(nil), output[group.ScalarSize:]
	}
	copy(child.Tweak.Value[:], sum.Append(nil))
	return child, nil
}

// GetFingerprint returns the four bytes that name the key in descriptors and PSBTs.
func (k *ExtendedKey) GetFingerprint() [4]byte { return [4]byte(address.Hash160(k.publicKey)) }

// EncodePublic returns the key's xpub, or its tpub unless isMainnet.
func (k *ExtendedKey) EncodePublic(isMainnet bool) string {
	if isMainnet {
		return k.encode(mainnetPublicVersion, k.publicKey)
	}
	return k.encode(testnetPublicVersion, k.publicKey)
}

// EncodePrivate returns the key's xprv, or its tprv unless isMainnet. privateKey must be that of the public key.
func (k *ExtendedKey) EncodePrivate(privateKey group.Scalar, isMainnet bool) (string, error) {
	if !group.Secp256k1Group.NewPoint().MultiplyBase(privateKey).Equal(k.point) {
		return "", fmt.Errorf("the private key is not that of public key %x", k.publicKey)
	}
	if isMainnet {
		return k.encode(mainnetPrivateVersion, privateKey.Append([]byte{0})), nil
	}
	return k.encode(testnetPrivateVersion, privateKey.Append([]byte{0})), nil
}

func (k *ExtendedKey) encode(version uint32, key []byte) string {
	const originSize, checksumSize = 9, 4 // The depth, the parent's fingerprint and the child index are zero.
	encoded := append(binary.BigEndian.AppendUint32(nil, version), make([]byte, originSize)...)
	encoded = append(append(encoded, k.chainCode[:]...), key...)
	checksum := sha256.Sum256(encoded)
	checksum = sha256.Sum256(checksum[:])
	return base58.Encode(append(encoded, checksum[:checksumSize]...))
}
