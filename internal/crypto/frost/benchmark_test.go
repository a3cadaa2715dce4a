package frost

import (
	"crypto/rand"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
)

// BenchmarkRoles times 21 of 31, with the BIP 86 tweak on secp256k1. In "signature", 31 members
// draw nonces, and the 21 signers and the aggregator each decode the key and build the session.
func BenchmarkRoles(b *testing.B) {
	const threshold, committeeSize = 21, 31
	for _, g := range testGroups {
		indices := make([]int, threshold)
		for i := range indices {
			indices[i] = 1 + i*3/2
		}
		f := newFixture(g, 32, threshold, indices...)
		shares, encodedCommitments := f.polynomial.ListShares(g, committeeSize), f.key.commitments.Append(nil)
		decodeKey := func() *Key {
			commitments := requireValue(vss.DecodeCommitments(g, encodedCommitments, threshold))
			if g.GetID() == group.Secp256k1 {
				return requireValue(NewKey(g, commitments, ComputeTaprootTweak(commitments[0], nil)))
			}
			return requireValue(NewKey(g, commitments))
		}
		f.key = decodeKey()
		session, partials := f.buildSession(), f.signPartials()
		signMessage := func(getKey func() *Key, hasHints bool) {
			secrets, publics := make([]SecretNonce, committeeSize), make([]PublicNonce, committeeSize)
			for i, share := range shares {
				secrets[i], publics[i] = GenerateNonce(rand.Reader, g, share)
				if !hasHints {
					publics[i].Hints = nil
				}
			}
			signers, partials := make([]Signer, threshold), make([][]byte, threshold)
			for i, index := range indices {
				signers[i] = Signer{index, publics[index-1]}
			}
			for i, index := range indices {
				session := requireValue(NewSession(getKey(), signers, f.message))
				partials[i] = requireValue(session.SignPartial(index, shares[index-1], secrets[index-1]))
			}
			requireValue(requireValue(NewSession(getKey(), signers, f.message)).AggregatePartials(partials))
		}
		runRole := func(name string, operation func()) {
			b.Run(g.GetID().String()+"/"+name, func(b *testing.B) {
				for b.Loop() {
					operation()
				}
			})
		}
		runRole("key", func() { decodeKey() })
		runRole("nonce", func() { GenerateNonce(rand.Reader, g, shares[0]) })
		runRole("session", func() { f.buildSession() })
		runRole("signer", func() {
			f.nonces[10], f.signers[10].Nonce = GenerateNonce(rand.Reader, g, shares[indices[10]-1])
			requireValue(f.signPartial(10))
		})
		runRole("verify-partial", func() { requireValue(0, session.VerifyPartial(indices[12], partials[12])) })
		runRole("verify-batch", func() { session.VerifyPartials(partials) })
		runRole("aggregate", func() { requireValue(session.AggregatePartials(partials)) })
		runRole("signature", func() { signMessage(decodeKey, true) })
		runRole("signature-without-hints", func() { signMessage(decodeKey, false) })
		runRole("signature-with-cached-key", func() { signMessage(func() *Key { return f.key }, true) })
	}
}
