package signature

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func BenchmarkOperations(b *testing.B) {
	key, digest := NewPrivateKey([32]byte{1}), [32]byte{2}
	public, s, proof := key.GetPublicKey(), key.Sign(digest), key.ProveVRF(digest[:])
	var certificate Batch // Like a certificate, it has two signatures by each of 31 keys.
	for number := range byte(62) {
		signer := NewPrivateKey([32]byte{number / 2})
		certificate.Add(signer.GetPublicKey(), [32]byte{number}, signer.Sign([32]byte{number}))
	}
	for name, operation := range map[string]func(){
		"Sign":           func() { key.Sign(digest) },
		"Verify":         func() { Verify(public, digest, s) },
		"VerifyFrequent": func() { VerifyFrequent(public, digest, s) },
		"VerifyBatch62":  func() { certificate.Verify() },
		"ProveVRF":       func() { key.ProveVRF(digest[:]) },
		"VerifyVRF": func() {
			validVRFProofs.getSlot(proof[:]).Store(nil)
			VerifyVRF(public, digest[:], proof)
		},
		"ComputeOutput": func() {
			vrfOutputs.getSlot(proof[:]).Store(nil)
			_, _ = proof.ComputeOutput()
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}

// BenchmarkVerifyBatches measures 48 certificates, each with two signatures by 31 of 300 operators.
func BenchmarkVerifyBatches(b *testing.B) {
	random := rand.New(rand.NewChaCha8([32]byte{}))
	batches := make([]*Batch, 48)
	for index := range batches {
		batches[index] = new(Batch)
		for entryIndex, operator := range slices.Repeat(random.Perm(300)[:31], 2) {
			key, digest := NewPrivateKey([32]byte{byte(operator), byte(operator >> 8)}), [32]byte{byte(index), byte(entryIndex)}
			signed, hint := key.SignHinted(digest)
			batches[index].Add(key.GetPublicKey(), digest, signed)
			batches[index].SetHint(signed, hint)
		}
	}
	for _, size := range []int{1, 2, 4, 8, 24} {
		b.Run(fmt.Sprintf("size=%d", size), func(b *testing.B) {
			for b.Loop() {
				for chunk := range slices.Chunk(batches, size) {
					if slices.Contains(VerifyBatches(chunk), false) {
						b.Fatal("a valid batch is refused")
					}
				}
			}
		})
	}
}
