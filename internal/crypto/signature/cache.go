package signature

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
)

// resultCache is a direct-mapped set of inputs that have passed verification. It lets a replica verify on any core
// what its event loop will ask for. See journal/referee-load.md.
type resultCache[T comparable] [1 << 12]atomic.Pointer[T]

// getSlot takes a signature or proof, whose first bytes are pseudorandom.
func (c *resultCache[T]) getSlot(proof []byte) *atomic.Pointer[T] {
	return &c[int(binary.LittleEndian.Uint16(proof))%len(c)]
}

func (c *resultCache[T]) containsInput(proof []byte, input T) bool {
	cached := c.getSlot(proof).Load()
	return cached != nil && *cached == input
}

type vrfInput struct {
	key   PublicKey
	input string
	proof VRFProof
}

type vrfOutput struct {
	proof  VRFProof
	output [64]byte
}

var (
	vrfOutputs      resultCache[vrfOutput]
	validSignatures resultCache[batchEntry]
	validVRFProofs  resultCache[vrfInput]
)

// VerifyAndCache is VerifyFrequent. If s is valid, a call of it or of Verify with the same arguments that follows
// soon is fast.
func VerifyAndCache(key PublicKey, digest [32]byte, s Signature) bool {
	isValid := VerifyFrequent(key, digest, s)
	if isValid {
		validSignatures.getSlot(s[:]).Store(&batchEntry{key, digest, s})
	}
	return isValid
}

// SignAndCache is Sign for a signature that the same process will soon verify.
func (k *PrivateKey) SignAndCache(digest [32]byte) Signature {
	s := k.Sign(digest)
	validSignatures.getSlot(s[:]).Store(&batchEntry{k.GetPublicKey(), digest, s})
	return s
}

// minCachedBatchSize is the number of signatures by the replicas from which a batch costs less than VerifyFrequent.
const minCachedBatchSize = 8

// VerifyAndCache has the effect of the function of that name on each signature, and reports no result.
func (b *Batch) VerifyAndCache() {
	unknown := Batch{entries: slices.DeleteFunc(slices.Clone(b.entries), func(e batchEntry) bool {
		return validSignatures.containsInput(e.signature[:], e)
	})}
	areAllValid := len(unknown.entries) >= minCachedBatchSize && unknown.Verify()
	for _, e := range unknown.entries {
		if areAllValid || VerifyFrequent(e.key, e.digest, e.signature) {
			validSignatures.getSlot(e.signature[:]).Store(&e)
		}
	}
}

// ProveAndCacheVRF is ProveVRF for a proof that the same process will soon pass to VerifyVRF.
func (k *PrivateKey) ProveAndCacheVRF(input []byte) VRFProof {
	proof := k.ProveVRF(input)
	validVRFProofs.getSlot(proof[:]).Store(&vrfInput{k.GetPublicKey(), string(input), proof})
	return proof
}
