package signature

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fuller-keyforge/keyforge/internal/group"
)

// batchWeightSize gives an invalid signature a chance of 2^-128 to pass.
const batchWeightSize = 16

// Batch verifies several signatures faster than Verify, and accepts the same
// signatures. The zero value is an empty batch.
type Batch struct {
	// NonceHints are those of group.DecodeHintedPoints for the signatures' nonce points. They are optional.
	NonceHints []byte
	entries    []batchEntry
}

// decodedKeys caches decodeKey. lru.New fails only for a capacity below 1.
var decodedKeys, _ = lru.New[PublicKey, group.Point](expandedKeyCapacity)

// decodeKey returns a shared point, or nil if key is no wire point.
func decodeKey(key PublicKey) group.Point {
	if point, found := decodedKeys.Get(key); found {
		return point
	}
	point, err := group.Ed25519Group.DecodePoint(slices.Clone(key[:]))
	if err != nil {
		return nil
	}
	decodedKeys.Add(key, point)
	return point
}

// GetNoncePoint returns the encoding of the signature's R.
func (s Signature) GetNoncePoint() []byte { return s[:32] }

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
	encoded, factors := make([]byte, 0, count*g.GetPointSize()), make([]group.Scalar, count, 2*count)
	keys := make([]group.Point, 0, count)
	keyFactors, baseFactor := make(map[PublicKey]group.Scalar, count), g.NewScalar()
	for i := range b.entries {
		entry := &b.entries[i]
		noncePoint := entry.signature.GetNoncePoint()
		response, err := g.DecodeScalar(entry.signature[32:])
		if err != nil {
			return false
		}
		var padded [group.ScalarSize]byte
		copy(padded[:batchWeightSize], random[i*batchWeightSize:])
		weight, _ := g.DecodeScalar(padded[:]) // Every 128-bit integer is below the group order.
		baseFactor.Add(baseFactor, response.Multiply(response, weight))
		encoded, factors[i] = append(encoded, noncePoint...), weight

		challenge := g.ReduceScalar(new(sha512.Sum512(slices.Concat(noncePoint, entry.key[:], entry.digest[:]))))
		challenge.Multiply(challenge, weight)
		if factor, found := keyFactors[entry.key]; found {
			factor.Add(factor, challenge)
		} else {
			keyFactors[entry.key] = challenge
			keys, factors = append(keys, decodeKey(entry.key)), append(factors, challenge)
		}
	}
	points, err := group.DecodeHintedPoints(g, encoded, b.NonceHints)
	// ZIP 215 also accepts non-canonical and small-order points, which are no wire points.
	if err != nil || slices.Contains(keys, nil) {
		return !slices.ContainsFunc(b.entries, func(e batchEntry) bool { return !Verify(e.key, e.digest, e.signature) })
	}
	baseFactor.Multiply(baseFactor, g.NewScalar().SetUint64(8))
	return g.MultiplyMany(factors, append(points, keys...)).Equal(g.NewPoint().MultiplyBase(baseFactor))
}
