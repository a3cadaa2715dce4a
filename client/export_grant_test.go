package client

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// lostPublicKey is a valid key that no ledger has.
var lostPublicKey = []byte(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))[ed25519.SeedSize:])

// checkXOnlyGrants requests grants for the x-only keys that are, or are not, also valid Ed25519 keys.
func checkXOnlyGrants(t *testing.T, isAmbiguous bool) error {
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
		if _, err := group.Ed25519Group.DecodePublicPoint(publicKey[1:]); (err == nil) != isAmbiguous {
			continue
		}
		if err := grantExport(publicKey[1:]); !errors.Is(err, ErrInvalidArgument) {
			return errors.Join(fmt.Errorf("the x-only key %x is not refused as an invalid argument", publicKey[1:]), err)
		}
	}
	return nil
}

func TestGrantRefusesAnXOnlyKey(t *testing.T) {
	requireErrorText(t, checkXOnlyGrants(t, false), "")
}

func TestGrantRefusesAnXOnlyKeyThatIsAnEd25519Key(t *testing.T) {
	knownissue.Bug{Name: "grant-accepts-x-only-key"}.ExpectFailure(t, func() error { return checkXOnlyGrants(t, true) })
}
