package pve

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

func TestHintsNeverChangeTheVerificationResult(t *testing.T) {
	runPerScheme(t, func(t *testing.T, scheme Scheme) {
		g := scheme.KeyGroup
		f := newFixture(scheme, 1, 2)
		encoded, hints, err := EncryptHinted(f.statement, f.shares, rand.Reader)
		if err != nil {
			t.Fatal(err)
		}
		p, err := scheme.decodeProof(group.NewTranscript(g, "test"), encoded, nil, 2)
		if err != nil {
			t.Fatal(err)
		}
		points := slices.Concat(p.ciphertext.Randomizers, slices.Concat(p.ciphertext.Chunks...), p.maskCommitments,
			p.recipientNonces)
		if _, expected := group.AppendHintedPoints(nil, append(points, p.maskNonce, p.plaintextNonce)); !bytes.Equal(hints,
			expected) {
			t.Fatalf("hints are %x, expected %x", hints, expected)
		}
		// The hints of the valid proof must not restore a point that the encoding negates.
		tampered := append(g.NewPoint().Negate(points[0]).Append(nil), encoded[g.GetPointSize():]...)
		reversed := slices.Clone(hints)
		slices.Reverse(reversed)
		for index, variant := range [][]byte{hints, reversed, hints[:len(hints)/2], hints[:len(hints)/7],
			slices.Repeat(hints, 2)} {
			if _, err := VerifyHinted(f.statement, encoded, variant); err != nil {
				t.Errorf("hint variant %d: the valid proof failed: %v", index, err)
			}
			if _, err := VerifyHinted(f.statement, tampered, variant); !errors.Is(err, ErrInvalidProof) {
				t.Errorf("hint variant %d: the error for the tampered proof is %v, expected ErrInvalidProof", index, err)
			}
		}
	})
}
