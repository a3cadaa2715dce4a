package signature

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/group"
)

// batchWeightSize gives an invalid signature a chance of 2^-128 to pass.
const batchWeightSize = 16

// Batch verifies several signatures faster than Verify, and accepts the same
// signatures. The zero value is an empty batch.
type Batch struct{ entries []batchEntry }

type batchEntry struct {
	key       PublicKey
	digest    [32]byte
	signature Signature
}

// Add appends a signature to the batch.
func (b *Batch) Add(key PublicKey, digest [32]byte, s Signature) {
	b.entries = append(b.entries, batchEntry{key, digest, s})
}

// Verify reports whether every signature is valid. An empty batch is valid.
//
// It tests a random linear combination of the equations 8sG = 8R + 8kA of
// ZIP 215. Read as wire points, R and A denote the elements 8R and 8A.
func (b *Batch) Verify() bool {
	g, count := group.Ed25519Group, len(b.entries)
	random := make([]byte, count*batchWeightSize)
	rand.Read(random)
	encoded, factors := make([]byte, 0, 2*count*g.GetPointSize()), make([]group.Scalar, 0, 2*count)
	keyFactors, baseFactor := make(map[PublicKey]group.Scalar, count), g.NewScalar()
	for i := range b.entries {
		entry := &b.entries[i]
		noncePoint := entry.signature[:32]
		response, err := g.DecodeScalar(entry.signature[32:])
		if err != nil {
			return false
		}
		var padded [group.ScalarSize]byte
		copy(padded[:batchWeightSize], random[i*batchWeightSize:])
		weight, _ := g.DecodeScalar(padded[:]) // Every 128-bit integer is below the group order.
		baseFactor.Add(baseFactor, response.Multiply(response, weight))
		encoded, factors = append(encoded, noncePoint...), append(factors, weight)

		challenge := g.ReduceScalar(new(sha512.Sum512(slices.Concat(noncePoint, entry.key[:], entry.digest[:]))))
		challenge.Multiply(challenge, weight)
		if factor, found := keyFactors[entry.key]; found {
			factor.Add(factor, challenge)
		} else {
			keyFactors[entry.key] = challenge
			encoded, factors = append(encoded, entry.key[:]...), append(factors, challenge)
		}
	}
	points, err := group.DecodePoints(g, encoded)
	if err != nil { // ZIP 215 also accepts non-canonical and small-order points, which are no wire points.
		return !slices.ContainsFunc(b.entries, func(e batchEntry) bool { return !Verify(e.key, e.digest, e.signature) })
	}
	baseFactor.Multiply(baseFactor, g.NewScalar().SetUint64(8))
	return g.MultiplyMany(factors, points).Equal(g.NewPoint().MultiplyBase(baseFactor))
}
