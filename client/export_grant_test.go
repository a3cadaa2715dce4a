package client

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// lostPublicKey is a valid key that no ledger has.
var lostPublicKey = []byte(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))[ed25519.SeedSize:])

func TestGrantRefusesAnXOnlyKey(t *testing.T) {
	f := newForgeryFixture(t)
	f.reportOwnChain()
	requireErrorText(t, f.enrollOwnKeys(t.Context()), "")
	grantExport := func(publicKey []byte) error {
		return getError(f.client.GrantExport(t.Context(), "lost", ownRecoveryKey, GrantOptions{PublicKey: publicKey}))
	}
	curve := group.Secp256k1Group
	for secret := range uint64(100) {
		publicKey := curve.NewPoint().MultiplyBase(curve.NewScalar().SetUint64(secret + 1)).AppendPublic(nil)
		requireErrorText(t, grantExport(publicKey), "")
		if _, err := group.Ed25519Group.DecodePublicPoint(publicKey[1:]); err == nil {
			requireErrorText(t, grantExport(publicKey[1:]), "") // It is also an Ed25519 key, and holders accept either.
		} else if err := grantExport(publicKey[1:]); !errors.Is(err, ErrInvalidArgument) {
			t.Errorf("the x-only key %x yields %v, expected an invalid argument", publicKey[1:], err)
		}
	}
}
