package signature

import (
	"crypto/sha512"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// Batch verifies several signatures faster than Verify, and accepts the same signatures. An invalid one passes with a
// probability of 2^-64. The zero value is an empty batch.
type Batch struct {
	entries []batchEntry
	// hints is indexed like entries, and may be shorter.
	hints []group.Hint
	// verified may be nil.
	verified *VerifiedSet
}

// preparedKeys caches prepareKey. lru.New fails only for a capacity below 1.
var preparedKeys, _ = lru.New[PublicKey, *group.PreparedPoint](expandedKeyCapacity)

// getPreparedBase returns -8G. See equationSum.
var getPreparedBase = sync.OnceValue(func() *group.PreparedPoint {
	g := group.Ed25519Group
	return group.NewPreparedPoint(g.NewPoint().MultiplyBase(g.NewScalar().Negate(cofactor)))
})

// prepareKey returns nil if key is no wire point.
func prepareKey(key PublicKey) *group.PreparedPoint {
	if prepared, found := preparedKeys.Get(key); found {
		return prepared
	}
	point, err := group.Ed25519Group.DecodePoint(slices.Clone(key[:]))
	if err != nil {
		return nil
	}
	prepared := group.NewPreparedPoint(point)
	preparedKeys.Add(key, prepared)
	return prepared
}

// GetNoncePoint returns the encoding of the signature's R.
func (s Signature) GetNoncePoint() []byte { return s[:32] }

type batchEntry struct {
	key       PublicKey
	digest    [32]byte
	signature Signature
}

// computeChallenge stores the challenge in dst.
func (e *batchEntry) computeChallenge(dst group.Scalar) group.Scalar {
	hashed := append(append(append(make([]byte, 0, 96), e.signature.GetNoncePoint()...), e.key[:]...), e.digest[:]...)
	return group.SetReduced(dst, new(sha512.Sum512(hashed)))
}

// Add appends a signature to the batch.
func (b *Batch) Add(key PublicKey, digest [32]byte, s Signature) {
	if entry := (batchEntry{key, digest, s}); !b.verified.containsEntry(entry) {
		b.entries = append(b.entries, entry)
	}
}

// SetHint supplies the untrusted hint of SignEach for a signature that Add has received. It changes no result.
func (b *Batch) SetHint(s Signature, hint group.Hint) {
	for index := len(b.entries) - 1; index >= 0; index-- {
		if b.entries[index].signature == s {
			b.hints = append(b.hints, make([]group.Hint, cap(b.entries)-len(b.hints))...)
			b.hints[index] = hint
			return
		}
	}
}

// Equal reports whether other, which may be nil, has the same signatures, keys and digests in the same order.
func (b *Batch) Equal(other *Batch) bool {
	return other != nil && slices.Equal(b.entries, other.entries)
}

// Verify reports whether every signature is valid. An empty batch is valid.
func (b *Batch) Verify() bool {
	isValid := len(b.entries) == 0 || b.verifyEntries()
	if isValid {
		b.verified.addEntries(b.entries)
	}
	return isValid
}

func (b *Batch) verifyEntries() bool {
	sum := newEquationSum(len(b.entries))
	if !sum.addBatch(b) {
		return !slices.ContainsFunc(b.entries, func(e batchEntry) bool { return !Verify(e.key, e.digest, e.signature) })
	}
	return sum.isSatisfied()
}

// VerifyBatches returns the result of Verify for each batch, at a lower cost if all are valid.
func VerifyBatches(batches []*Batch) []bool {
	entryCount := 0
	for _, b := range batches {
		entryCount += len(b.entries)
	}
	sum := newEquationSum(entryCount)
	areAllValid := len(batches) > 1 && entryCount > 0 &&
		!slices.ContainsFunc(batches, func(b *Batch) bool { return !sum.addBatch(b) }) && sum.isSatisfied()
	results := make([]bool, len(batches))
	for index, b := range batches {
		results[index] = areAllValid || b.Verify()
		if areAllValid {
			b.verified.addEntries(b.entries)
		}
	}
	return results
}

// equationSum is a random linear combination of the equations 8sG = 8R + 8kA of ZIP 215. Read as wire points, R and A
// denote the elements 8R and 8A.
type equationSum struct {
	weights     []group.Scalar
	noncePoints []group.Point
	// keys holds the result of getPreparedBase, and then each key once. factors is indexed like it.
	keys    []*group.PreparedPoint
	factors []group.Scalar
	// keyFactors holds the element of factors that belongs to each key.
	keyFactors map[PublicKey]group.Scalar
}

func newEquationSum(entryCount int) *equationSum {
	return &equationSum{weights: make([]group.Scalar, 0, entryCount), noncePoints: make([]group.Point, 0, entryCount),
		keys:       append(make([]*group.PreparedPoint, 0, entryCount+1), getPreparedBase()),
		factors:    append(make([]group.Scalar, 0, entryCount+1), group.Ed25519Group.NewScalar()),
		keyFactors: make(map[PublicKey]group.Scalar, entryCount/2)}
}

// addBatch returns false, and leaves the sum unusable, if a scalar or a point does not decode. That does not refute the
// signature: ZIP 215 also accepts non-canonical and small-order points, which are no wire points.
func (s *equationSum) addBatch(b *Batch) bool {
	g := group.Ed25519Group
	weights, challenges := group.DrawWeights(g, len(b.entries)), group.NewScalars(g, len(b.entries))
	for i := range b.entries {
		var hint []byte
		if i < len(b.hints) {
			hint = b.hints[i][:]
		}
		entry := &b.entries[i]
		noncePoint, err := group.DecodeHintedPoint(g, entry.signature.GetNoncePoint(), hint)
		if err != nil || !s.addEntry(entry, noncePoint, weights[i], entry.computeChallenge(challenges[i])) {
			return false
		}
	}
	return true
}

// addEntry overwrites challenge.
func (s *equationSum) addEntry(entry *batchEntry, noncePoint group.Point, weight, challenge group.Scalar) bool {
	response, err := group.Ed25519Group.DecodeScalar(entry.signature[32:])
	if err != nil {
		return false
	}
	s.factors[0].Add(s.factors[0], response.Multiply(response, weight))
	s.weights, s.noncePoints = append(s.weights, weight), append(s.noncePoints, noncePoint)
	challenge.Multiply(challenge, weight)
	if factor, found := s.keyFactors[entry.key]; found {
		factor.Add(factor, challenge)
		return true
	}
	key := prepareKey(entry.key)
	s.keyFactors[entry.key], s.factors, s.keys = challenge, append(s.factors, challenge), append(s.keys, key)
	return key != nil
}

func (s *equationSum) isSatisfied() bool {
	return group.SumPreparedProducts(s.weights, s.noncePoints, s.factors, s.keys).IsIdentity()
}
