package signature

import (
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// expandedKeyCapacity bounds the cache of decompressed keys and their lookup
// tables, about 1.5 KB each. It covers a pool of 3,000 operators.
const expandedKeyCapacity = 4096

var (
	zip215Options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}
	// lru.New fails only for a capacity below 1.
	expandedKeys, _ = lru.New[PublicKey, *ed25519.ExpandedPublicKey](expandedKeyCapacity)
)

// expandKey returns nil if key is not a curve point.
func expandKey(key PublicKey) *ed25519.ExpandedPublicKey {
	if expanded, found := expandedKeys.Get(key); found {
		return expanded
	}
	expanded, err := ed25519.NewExpandedPublicKey(key[:])
	if err != nil {
		return nil
	}
	expandedKeys.Add(key, expanded)
	return expanded
}

// Verify reports whether s is a valid ZIP 215 signature of digest by key.
func Verify(key PublicKey, digest [32]byte, s Signature) bool {
	if validSignatures.containsInput(s[:], batchEntry{key, digest, s}) {
		return true
	}
	expanded := expandKey(key)
	return expanded != nil && ed25519.VerifyExpandedWithOptions(expanded, digest[:], s[:], zip215Options)
}
