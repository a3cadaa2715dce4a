package signature

import (
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// addOrder returns the unreduced little-endian encoding of s plus the group's order.
func addOrder(s *edwards25519.Scalar) []byte {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	encoded := s.Bytes()
	slices.Reverse(encoded)
	order.Add(order, new(big.Int).SetBytes(encoded)).FillBytes(encoded)
	slices.Reverse(encoded)
	return encoded
}

// A small-order key has no table, so these keys have a secret, and each torsion component. The nonce points have small
// order, in every encoding, or mixed order.
func TestKeyWithATableAcceptsExactlyTheValidSignatures(t *testing.T) {
	secret, digest := hashToScalar([]byte("secret")), [32]byte{1}
	addTorsion := func(s *edwards25519.Scalar, encodedTorsion string) []byte {
		torsion, _ := new(edwards25519.Point).SetBytes(decodeHexString(encodedTorsion))
		return torsion.Add(torsion, new(edwards25519.Point).ScalarBaseMult(s)).Bytes()
	}
	nonceByPoint, mixedNonce := make(map[string]*edwards25519.Scalar), hashToScalar([]byte("nonce"))
	for _, encoded := range smallOrderEncodings {
		nonceByPoint[string(decodeHexString(encoded))] = edwards25519.NewScalar()
		nonceByPoint[string(addTorsion(mixedNonce, encoded))] = mixedNonce
	}
	for _, keyTorsion := range smallOrderEncodings[:8] {
		key := PublicKey(addTorsion(secret, keyTorsion))
		for point, nonce := range nonceByPoint {
			response := edwards25519.NewScalar().MultiplyAdd(hashToScalar([]byte(point), key[:], digest[:]), secret, nonce)
			valid := Signature(append([]byte(point), response.Bytes()...))
			requireVerdict(t, key, digest, valid, true)
			requireVerdict(t, key, [32]byte{2}, valid, false)
			requireVerdict(t, key, digest, Signature(append([]byte(point), addOrder(response)...)), false)
			if entry := (batchEntry{key, digest, valid}); nonce == mixedNonce && !entry.satisfiesEquation(findTable(key)) {
				t.Fatalf("the table of key %s does not accept the valid signature %s", key, valid)
			}
		}
	}
}
