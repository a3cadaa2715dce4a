package signature_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestCachedBatchAcceptsOnlyItsValidSignatures(t *testing.T) {
	const count = 12
	signer := protocoltest.NewKey("signer")
	for invalidIndex := range count + 1 {
		var batch signature.Batch
		var digests [count][32]byte
		var signatures [count]signature.Signature
		for index := range count {
			digests[index] = [32]byte{byte(invalidIndex), byte(index), 1}
			if signatures[index] = signer.Sign(digests[index]); index%5 == 0 {
				signatures[index] = signer.SignAndCache(digests[index])
			}
			if index == invalidIndex {
				signatures[index][40]++
			}
			batch.Add(signer.GetPublicKey(), digests[index], signatures[index])
		}
		batch.VerifyAndCache()
		for index := range count {
			if signature.Verify(signer.GetPublicKey(), digests[index], signatures[index]) != (index != invalidIndex) {
				t.Errorf("signature %d has the wrong verdict in a batch whose signature %d is invalid", index, invalidIndex)
			}
		}
	}
}

func TestCachedResultsCoverOnlyIdenticalInputs(t *testing.T) {
	signer, otherKey := protocoltest.NewKey("signer"), protocoltest.NewKey("other").GetPublicKey()
	key, digest, otherDigest := signer.GetPublicKey(), [32]byte{1}, [32]byte{2}
	signed, proof := signer.Sign(digest), signer.ProveAndCacheVRF(digest[:])
	changed, changedProof := signed, proof
	changed[40]++
	changedProof[40]++
	for range 2 {
		signature.VerifyAndCache(key, digest, signed)
		signature.VerifyAndCache(key, digest, changed)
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
