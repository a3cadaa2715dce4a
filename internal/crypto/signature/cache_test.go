package signature_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestCachedResultsCoverOnlyIdenticalInputs(t *testing.T) {
	signer, otherKey := protocoltest.NewKey("signer"), protocoltest.NewKey("other").GetPublicKey()
	key, digest, otherDigest := signer.GetPublicKey(), [32]byte{1}, [32]byte{2}
	signed, proof := signer.Sign(digest), signer.ProveVRF(digest[:])
	changed, changedProof := signed, proof
	changed[40]++
	changedProof[40]++
	for range 2 {
		signature.VerifyInAdvance(key, digest, signed)
		signature.VerifyInAdvance(key, digest, changed)
		if !signature.Verify(key, digest, signed) || !signature.VerifyVRF(key, digest[:], proof) {
			t.Error("a valid signature or proof is refused")
		}
		if signature.Verify(key, digest, changed) || signature.Verify(otherKey, digest, signed) ||
			signature.Verify(key, otherDigest, signed) {
			t.Error("an invalid signature is accepted")
		}
		if signature.VerifyVRF(otherKey, digest[:], proof) || signature.VerifyVRF(key, otherDigest[:], proof) {
			t.Error("a proof is accepted for another key or input")
		}
		for range 2 {
			if signature.VerifyVRF(key, digest[:], changedProof) {
				t.Error("an invalid proof is accepted")
			}
		}
	}
}

func TestBatchInAdvanceCachesNoInvalidSignature(t *testing.T) {
	privateKey := signature.NewPrivateKey([32]byte{3})
	key := privateKey.GetPublicKey()
	const count = 5
	for invalidIndex := range count + 1 {
		var batch signature.Batch
		var signatures [count]signature.Signature
		for index := range signatures {
			digest := [32]byte{byte(invalidIndex), byte(index)}
			signatures[index] = privateKey.Sign(digest)
			if index == invalidIndex {
				signatures[index][40]++
			}
			batch.Add(key, digest, signatures[index])
		}
		batch.VerifyInAdvance()
		for index, signed := range signatures {
			isValid := signature.Verify(key, [32]byte{byte(invalidIndex), byte(index)}, signed)
			if isValid != (index != invalidIndex) {
				t.Errorf("Verify returned %t for signature %d, and the invalid one is %d", isValid, index, invalidIndex)
			}
		}
	}
}
