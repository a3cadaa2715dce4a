package vss

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

var allGroups = []group.Group{group.Ed25519Group, group.Secp256k1Group}

func checkPerGroup(t *testing.T, property func(t *rapid.T, g group.Group)) {
	for _, g := range allGroups {
		t.Run(g.GetID().String(), rapid.MakeCheck(func(t *rapid.T) { property(t, g) }))
	}
}

func derivePolynomial(g group.Group, seed uint64, length int) Polynomial {
	transcript := group.NewTranscript(g, "test").Append(binary.BigEndian.AppendUint64(nil, seed))
	polynomial := make(Polynomial, length)
	for i := range polynomial {
		polynomial[i] = transcript.Append(nil).ComputeScalar()
	}
	return polynomial
}

func drawPolynomial(t *rapid.T, g group.Group, minLength, maxLength int) Polynomial {
	return derivePolynomial(g, rapid.Uint64().Draw(t, "seed"), rapid.IntRange(minLength, maxLength).Draw(t, "length"))
}

func flipBit(t *rapid.T, data []byte) []byte {
	flipped := bytes.Clone(data)
	bit := rapid.IntRange(0, 8*len(data)-1).Draw(t, "bit")
	flipped[bit/8] ^= 1 << (bit % 8)
	return flipped
}

func TestSharesMatchCommitments(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g group.Group) {
		polynomial := drawPolynomial(t, g, 1, 21)
		commitments, err := DecodeCommitments(g, polynomial.Commit(g).Append(nil), len(polynomial))
		if err != nil {
			t.Fatal(err)
		}
		index := rapid.IntRange(0, 300).Draw(t, "index")
		share := polynomial.Evaluate(g, index)
		if !commitments.VerifyShare(g, index, share) {
			t.Fatal("a valid share was rejected")
		}
		if commitments.VerifyShare(g, index, share.Add(share, g.NewScalar().SetUint64(1))) {
			t.Fatal("an invalid share was accepted")
		}
	})
}

func TestListSharesMatchesEvaluate(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g group.Group) {
		polynomial := drawPolynomial(t, g, 1, 64)
		count := rapid.IntRange(1, 64).Draw(t, "count")
		shares, publicShares := polynomial.ListShares(g, count), polynomial.Commit(g).ListPublicShares(g, count)
		for index := range count {
			if expected := polynomial.Evaluate(g, index+1); !shares[index].Equal(expected) ||
				!publicShares[index].Equal(g.NewPoint().MultiplyBase(expected)) {
				t.Fatalf("share %d differs from the value of the polynomial", index+1)
			}
		}
	})
}

func TestInterpolationNeedsThreshold(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g group.Group) {
		polynomial := drawPolynomial(t, g, 1, 21)
		indices := rapid.SliceOfNDistinct(rapid.IntRange(1, 64), len(polynomial), 31, rapid.ID).Draw(t, "indices")
		var shares []group.Scalar
		for _, index := range indices {
			shares = append(shares, polynomial.Evaluate(g, index))
		}
		if !Interpolate(g, indices, shares).Equal(polynomial[0]) {
			t.Fatal("interpolation did not return the constant term")
		}
		if degree := len(polynomial) - 1; Interpolate(g, indices[:degree], shares[:degree]).Equal(polynomial[0]) {
			t.Fatalf("%d shares determined a polynomial of degree %d", degree, degree)
		}
	})
}

func TestDecodeCommitmentsRequiresExactCount(t *testing.T) {
	for _, g := range allGroups {
		encoded := derivePolynomial(g, 1, 22).Commit(g).Append(nil)
		for _, size := range []int{0, 20 * g.GetPointSize(), 21*g.GetPointSize() + 1, 22 * g.GetPointSize()} {
			if _, err := DecodeCommitments(g, encoded[:size], 21); err == nil {
				t.Errorf("%s: %d bytes were accepted as 21 commitments", g.GetID(), size)
			}
		}
	}
}

func createPossessionProofs(g group.Group, secrets Polynomial) (labels, publics, proofs [][]byte) {
	for i, public := range secrets.Commit(g) {
		labels, publics = append(labels, []byte{byte(i)}), append(publics, public.Append(nil))
		proofs = append(proofs, ProvePossession(g, labels[i], secrets[i], publics[i]))
	}
	return labels, publics, proofs
}

func TestPossessionProofBindsEveryInput(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g group.Group) {
		secrets := drawPolynomial(t, g, 2, 2)
		labels, publics, proofs := createPossessionProofs(g, secrets)
		label, public, proof := labels[0], publics[0], proofs[0]
		if !VerifyPossession(g, label, public, proof) || !bytes.Equal(proof, ProvePossession(g, label, secrets[0], public)) {
			t.Fatal("the proof is invalid or not deterministic")
		}
		if VerifyPossession(g, labels[1], public, proof) || VerifyPossession(g, label, flipBit(t, public), proof) ||
			VerifyPossession(g, label, public, flipBit(t, proof)) || VerifyPossession(g, label, public,
			ProvePossession(g, label, secrets[1], public)) {
			t.Fatal("a proof for another label, key or secret was accepted")
		}
	})
}

func TestAggregateRequiresEveryProof(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g group.Group) {
		labels, publics, proofs := createPossessionProofs(g, drawPolynomial(t, g, 2, 8))
		isAccepted := func() bool {
			aggregate, err := AggregatePossession(g, labels, publics, proofs)
			if err != nil {
				t.Fatal(err)
			}
			if VerifyAggregatePossession(g, labels, publics, flipBit(t, aggregate)) || VerifyAggregatePossession(g, labels[1:],
				publics[1:], aggregate) {
				t.Fatal("an altered aggregate was accepted")
			}
			return VerifyAggregatePossession(g, labels, publics, aggregate)
		}
		if !isAccepted() {
			t.Fatal("a valid aggregate was rejected")
		}
		// Swapped responses have the same unweighted sum.
		size := g.GetPointSize()
		proofs[0], proofs[1] = slices.Concat(proofs[0][:size], proofs[1][size:]), slices.Concat(proofs[1][:size],
			proofs[0][size:])
		if isAccepted() {
			t.Fatal("two invalid proofs canceled")
		}
	})
}

func TestSharedSecretProofBindsEveryInput(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g group.Group) {
		secrets, label := drawPolynomial(t, g, 3, 3), []byte("label")
		keys := secrets.Commit(g)
		shared, proof := ProveSharedSecret(g, label, secrets[0], keys[0], keys[1])
		if point, isValid := VerifySharedSecret(g, label, keys[0], keys[1], shared, proof); !isValid ||
			!point.Equal(g.NewPoint().Multiply(secrets[1], keys[0])) {
			t.Fatal("the proof is invalid or names another point than the peer derives")
		}
		isAccepted := func(label []byte, public, peer group.Point, shared, proof []byte) bool {
			_, isValid := VerifySharedSecret(g, label, public, peer, shared, proof)
			return isValid
		}
		forgedShared, forgedProof := ProveSharedSecret(g, label, secrets[2], keys[0], keys[1])
		if isAccepted(nil, keys[0], keys[1], shared, proof) || isAccepted(label, keys[1], keys[0], shared, proof) ||
			isAccepted(label, keys[0], keys[2], shared, proof) || isAccepted(label, keys[0], keys[1], flipBit(t, shared),
			proof) ||
			isAccepted(label, keys[0], keys[1], shared, flipBit(t, proof)) || isAccepted(label, keys[0], keys[1], forgedShared,
			forgedProof) {
			t.Fatal("a proof for another statement was accepted")
		}
	})
}

func FuzzProofs(f *testing.F) {
	label := []byte("label")
	for _, g := range allGroups {
		secrets := derivePolynomial(g, 1, 2)
		keys := secrets.Commit(g)
		public := keys[0].Append(nil)
		f.Add(public, ProvePossession(g, label, secrets[0], public))
		shared, proof := ProveSharedSecret(g, label, secrets[0], keys[0], keys[1])
		f.Add(shared, proof)
	}
	f.Fuzz(func(t *testing.T, point, proof []byte) {
		for _, g := range allGroups {
			secrets := derivePolynomial(g, 1, 2)
			keys := secrets.Commit(g)
			if VerifyPossession(g, label, point, proof) && !bytes.Equal(point, keys[0].Append(nil)) {
				t.Errorf("accepted a proof of possession of %x", point)
			}
			if shared, isValid := VerifySharedSecret(g, label, keys[0], keys[1], point, proof); isValid &&
				!shared.Equal(g.NewPoint().Multiply(secrets[0], keys[1])) {
				t.Errorf("accepted the shared secret %x", point)
			}
			if commitments, err := DecodeCommitments(g, proof, 2); err == nil && !bytes.Equal(commitments.Append(nil), proof) {
				t.Errorf("commitments %x do not round-trip", proof)
			}
		}
	})
}
