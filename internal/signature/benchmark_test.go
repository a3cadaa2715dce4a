package signature

import "testing"

func BenchmarkOperations(b *testing.B) {
	key, digest := NewPrivateKey([32]byte{1}), [32]byte{2}
	public, s, proof := key.GetPublicKey(), key.Sign(digest), key.ProveVRF(digest[:])
	var certificate Batch // Like a certificate, it has two signatures by each of 31 keys.
	for number := range byte(62) {
		signer := NewPrivateKey([32]byte{number / 2})
		certificate.Add(signer.GetPublicKey(), [32]byte{number}, signer.Sign([32]byte{number}))
	}
	for name, operation := range map[string]func(){
		"Sign":          func() { key.Sign(digest) },
		"Verify":        func() { Verify(public, digest, s) },
		"VerifyBatch62": func() { certificate.Verify() },
		"ProveVRF":      func() { key.ProveVRF(digest[:]) },
		"VerifyVRF":     func() { VerifyVRF(public, digest[:], proof) },
		"ComputeOutput": func() { _, _ = proof.ComputeOutput() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}
