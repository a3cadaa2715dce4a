package signature

import (
	"encoding/binary"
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

var (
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

// ProveAndCacheVRF is ProveVRF for a proof that the same process will soon pass to VerifyVRF.
func (k *PrivateKey) ProveAndCacheVRF(input []byte) VRFProof {
	proof := k.ProveVRF(input)
	validVRFProofs.getSlot(proof[:]).Store(&vrfInput{k.GetPublicKey(), string(input), proof})
	return proof
}
