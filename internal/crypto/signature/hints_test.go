package signature

import (
	"crypto/ed25519"
	"testing"

	"pgregory.net/rapid"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

func TestSignEachMatchesTheStandardLibraryAndHintsChangeNoResult(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Make[[32]byte]().Draw(t, "seed")
		digests := rapid.SliceOfN(rapid.Make[[32]byte](), 1, 3).Draw(t, "digests")
		key := NewPrivateKey(seed)
		signatures, hints := key.SignEach(digests...)
		for i, digest := range digests {
			if expected := Signature(ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), digest[:])); signatures[i] != expected {
				t.Fatalf("signature %d is %s, expected %s", i, signatures[i], expected)
			}
		}
		hintShift, isAltered := rapid.IntRange(0, 1).Draw(t, "hintShift"), rapid.Bool().Draw(t, "isAltered")
		if isAltered {
			signatures[0][rapid.IntRange(0, 63).Draw(t, "byte")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		}
		var batch Batch
		for i, digest := range digests {
			batch.Add(key.GetPublicKey(), digest, signatures[i])
			batch.SetHint(signatures[i], group.GetHint(hints, i+hintShift))
		}
		if batch.Verify() == isAltered {
			t.Fatalf("Verify returned %t", isAltered)
		}
	})
}
