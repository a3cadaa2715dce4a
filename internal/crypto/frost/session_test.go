package frost

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
)

func TestSignaturesVerify(t *testing.T) {
	runOnGroups(t, func(t *testing.T, g group.Group) {
		for seed := range 64 {
			f := newFixture(g, seed, 1+seed%3, 1+seed, 70, MaxSignerIndex)
			signature := requireValue(f.buildSession().AggregatePartials(f.signPartials()))
			inputs := [][]byte{f.key.GetPublicKey(), f.message, signature}
			if !VerifySignature(g, inputs[0], inputs[1], inputs[2]) {
				t.Fatalf("seed %d: the signature is invalid", seed)
			}
			for i, input := range inputs {
				for _, replacement := range [][]byte{slices.Concat(input, []byte{0}), bytes.Repeat([]byte{255}, 32)} {
					modified := slices.Clone(inputs)
					modified[i] = replacement
					if VerifySignature(g, modified[0], modified[1], modified[2]) {
						t.Fatalf("seed %d: accepted %x as input %d", seed, replacement, i)
					}
				}
			}
		}
	})
}

func TestInvalidPartialIsIdentified(t *testing.T) {
	runOnGroups(t, func(t *testing.T, g group.Group) {
		f := newFixture(g, 5, 3, 2, 5, 31)
		session, partials := f.buildSession(), f.signPartials()
		for _, invalid := range [][]byte{nil, partials[1], partials[0][1:], bytes.Repeat([]byte{255}, PartialSize)} {
			if err := session.VerifyPartial(2, invalid); !errors.Is(err, ErrInvalidPartial) {
				t.Errorf("VerifyPartial(%x) = %v", invalid, err)
			}
			_, err := session.AggregatePartials([][]byte{invalid, partials[1], partials[2]})
			if !errors.Is(err, ErrInvalidSignature) {
				t.Errorf("AggregatePartials with %x: %v", invalid, err)
			}
		}
		if err := session.VerifyPartial(1, partials[0]); err == nil || errors.Is(err, ErrInvalidPartial) {
			t.Errorf("VerifyPartial of a non-signer = %v, expected a refusal", err)
		}
		if _, err := session.AggregatePartials(append(partials, make([]byte, PartialSize))); err == nil {
			t.Error("accepted four partial signatures from three signers")
		}
	})
}

func TestHonestPartialIsValidWithAnyNonces(t *testing.T) {
	runOnGroups(t, func(t *testing.T, g group.Group) {
		for seed, mutation := range slices.Repeat(acceptedMutations, 4) {
			f := newFixture(g, seed+seed/4, 3, 2, 5, 31)
			mutation.apply(f)
			partial := requireValue(f.signPartial(0))
			for range 8 { // The verifier may receive any wire encoding, and other hints.
				f.addTorsion()
				if err := f.buildSession().VerifyPartial(2, partial); err != nil {
					t.Errorf("%s: %v", mutation.name, err)
				}
				f.signers[1].Nonce.Hints = nil
			}
		}
	})
}

func TestMalformedSessionIsRefused(t *testing.T) {
	runOnGroups(t, func(t *testing.T, g group.Group) {
		for _, mutation := range refusedMutations {
			f := newFixture(g, 1, 3, 2, 5, 31)
			mutation.apply(f)
			if _, err := NewSession(f.key, f.signers, f.message); err == nil || errors.Is(err, ErrInvalidPartial) {
				t.Errorf("%s: error is %v, expected a refusal", mutation.name, err)
			}
		}
	})
}

func TestWrongShareYieldsNoPartial(t *testing.T) {
	runOnGroups(t, func(t *testing.T, g group.Group) {
		f := newFixture(g, 1, 2, 1, 2)
		partial, err := f.buildSession().SignPartial(1, f.polynomial.Evaluate(g, 2), f.nonces[0])
		if partial != nil || !errors.Is(err, ErrShareMismatch) {
			t.Errorf("SignPartial = %x, %v", partial, err)
		}
	})
}

func TestInvalidKeyIsRefused(t *testing.T) {
	runOnGroups(t, func(t *testing.T, g group.Group) {
		for _, commitments := range []vss.Commitments{nil, {g.NewPoint()}} {
			if _, err := NewKey(g, commitments); err == nil {
				t.Errorf("accepted the commitments %x", commitments.Append(nil))
			}
		}
		f := newFixture(g, 0, 1)
		values := [][]byte{bytes.Repeat([]byte{255}, 32), g.NewScalar().Negate(f.polynomial[0]).Append(nil)}
		if g.GetID() == group.Ed25519 {
			values = append(values, make([]byte, 32))
		}
		for _, value := range values {
			if _, err := NewKey(g, f.key.commitments, Tweak{Value: [32]byte(value)}); err == nil {
				t.Errorf("accepted the tweak %x", value)
			}
		}
	})
}
