package signature

import (
	"bytes"
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"
)

// requireVRFVerdict compares VerifyVRF with a table, and ComputeOutput, with the library. It returns the verdict.
func requireVRFVerdict(t *testing.T, key PublicKey, input []byte, proof VRFProof) bool {
	t.Helper()
	for range minTableUseCount {
		findTable(key)
	}
	isValid, _ := ecvrf.Verify(key[:], proof[:], input)
	if VerifyVRF(key, input, proof) != isValid {
		t.Fatalf("key %s, input %x, proof %x: the verdict differs from the library's %t", key, input, proof, isValid)
	}
	expected, expectedErr := ecvrf.ProofToHash(proof[:])
	if output, err := proof.ComputeOutput(); (err == nil) != (expectedErr == nil) ||
		err == nil && !bytes.Equal(output[:], expected) {
		t.Fatalf("proof %x has the output %x with error %v, expected %x", proof, output, err, expected)
	}
	return isValid
}

func TestVRFMatchesTheLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	for keyIndex := range byte(4) {
		key := NewPrivateKey([32]byte{keyIndex})
		for length := range 160 {
			input := make([]byte, length)
			_, _ = source.Read(input)
			proof, publicKey := key.ProveVRF(input), key.GetPublicKey()
			if expected := ecvrf.Prove((*key.key).encoded, input); !bytes.Equal(proof[:], expected) {
				t.Fatalf("the proof of %x is %x, expected %x", input, proof, expected)
			}
			changed, unreduced := proof, proof
			changed[length/2] ^= 1 << random.IntN(8)
			response, _ := edwards25519.NewScalar().SetCanonicalBytes(proof[vrfResponseStart:])
			copy(unreduced[vrfResponseStart:], addOrder(response))
			if requireVRFVerdict(t, publicKey, append(input, 0), proof) || !requireVRFVerdict(t, publicKey, input, proof) ||
				requireVRFVerdict(t, publicKey, input, changed) || requireVRFVerdict(t, publicKey, input, unreduced) {
				t.Fatalf("the proof of %x is refused, or a variant is accepted", input)
			}
			if !proof.satisfiesEquations(publicKey, findTable(publicKey), input) {
				t.Fatalf("the key's table does not accept the proof of %x", input)
			}
			requireVRFVerdict(t, publicKey, input, proof) // This output comes from the verification.
		}
	}
}

// The equations of the RFC have no cofactor. So with a torsion component in the key or in Gamma, a proof is valid
// exactly if the challenge times that component is what the prover has guessed.
func TestVRFWithTorsionMatchesTheLibrary(t *testing.T) {
	secret, verdictCounts := hashToScalar([]byte("secret")), make(map[bool]int)
	decodePoint := func(encoded []byte) *edwards25519.Point {
		point, _ := new(edwards25519.Point).SetBytes(encoded)
		return point
	}
	for _, keyTorsion := range smallOrderEncodings[:3] {
		public := new(edwards25519.Point).ScalarBaseMult(secret)
		key := PublicKey(public.Add(public, decodePoint(decodeHexString(keyTorsion))).Bytes())
		h := decodePoint(hashToCurve(key, nil).Append(nil))
		for index := range byte(128) {
			torsion := decodePoint(decodeHexString(smallOrderEncodings[index%8]))
			nonce, gamma, v := hashToScalar([]byte{index}), new(edwards25519.Point), new(edwards25519.Point)
			gamma.ScalarMult(secret, h).Add(gamma, torsion)
			v.ScalarMult(nonce, h).Subtract(v, torsion)
			digest := sha512.Sum512(slices.Concat([]byte{vrfSuite, vrfChallengeDomain}, key[:], h.Bytes(), gamma.Bytes(),
				new(edwards25519.Point).ScalarBaseMult(nonce).Bytes(), v.Bytes(), []byte{0}))
			clear(digest[16:])
			challenge, _ := edwards25519.NewScalar().SetUniformBytes(digest[:])
			proof := VRFProof(slices.Concat(gamma.Bytes(), digest[:16], nonce.MultiplyAdd(challenge, secret, nonce).Bytes()))
			verdictCounts[requireVRFVerdict(t, key, nil, proof)]++
			copy(proof[:], decodeHexString(smallOrderEncodings[int(index)%len(smallOrderEncodings)]))
			requireVRFVerdict(t, key, nil, proof)
		}
	}
	if verdictCounts[true] < 30 || verdictCounts[false] < 30 {
		t.Fatalf("the verdicts are %v, expected at least 30 of each", verdictCounts)
	}
}
