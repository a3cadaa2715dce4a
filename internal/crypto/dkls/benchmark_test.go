package dkls

import (
	"crypto/sha256"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// BenchmarkCachedSignature covers all 21 signers and the coordinator. With -cpu 1, its time is their processor time.
func BenchmarkCachedSignature(b *testing.B) {
	c := newCommittee(b, 31, 21, 1)
	c.startAttempt(PassFresh).finishAttempt()
	for b.Loop() {
		c.startAttempt(PassCached).finishAttempt()
	}
}

// BenchmarkRoofline runs only the Keccak permutations of one cached pair, and its SHA-256 as one long message.
func BenchmarkRoofline(b *testing.B) {
	const permutationCount = 3 * (productRowCount + columnCount) / laneCount
	const messageSize = 3*(extendSize+multiplySize) + 2*(extendSize+productRowCount*scalarSize)
	input, hasher := make([]byte, messageSize), newBlockHasher(Digest{})
	for b.Loop() {
		for range permutationCount {
			hasher.permutation.Permute()
		}
		sha256.Sum256(input)
	}
}

func BenchmarkPair(b *testing.B) {
	var pairID, extendDigest Digest
	seed, inputs := Seed{1}, [inputCount]element{{l0: 2}, {l0: 3}}
	points := [inputCount]group.Point(group.MultiplyBaseEach(curve,
		[]group.Scalar{inputs[0].convertToScalar(), inputs[1].convertToScalar()}))
	setup := buildSetup(pairID, &seed)
	receiver, reply, _ := answerSetup(pairID, &seed, setup)
	sender, _ := finishSetup(pairID, &seed, setup, reply)
	received, extend := receiver.buildExtension(pairID, reply, Digest{})
	sent := sender.checkExtension(pairID, extend)
	multiply, rowsDigest, _ := sent.buildProduct(extendDigest, &seed, &inputs)
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"buildSetup", func() { buildSetup(pairID, &seed) }},
		{"answerSetup", func() { _, _, _ = answerSetup(pairID, &seed, setup) }},
		{"finishSetup", func() { _, _ = finishSetup(pairID, &seed, setup, reply) }},
		{"buildExtension", func() { receiver.buildExtension(pairID, reply, Digest{}) }},
		{"checkExtension", func() { sender.checkExtension(pairID, extend) }},
		{"buildProduct", func() { sent.buildProduct(extendDigest, &seed, &inputs) }},
		{"checkProduct", func() {
			decoded, _ := decodeProduct(multiply)
			if !received.receiveProduct(extendDigest, rowsDigest, decoded, points).isValid() {
				b.Fatal("the product failed its check")
			}
		}},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				step.run()
			}
		})
	}
}
