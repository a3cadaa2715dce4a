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

var (
	validSignatures resultCache[batchEntry]
	validVRFProofs  resultCache[vrfInput]
)

// VerifyInAdvance makes a call of Verify with the same arguments fast, if it follows soon and s is valid.
func VerifyInAdvance(key PublicKey, digest [32]byte, s Signature) {
	if Verify(key, digest, s) {
		validSignatures.getSlot(s[:]).Store(&batchEntry{key, digest, s})
	}
}

// VerifyInAdvance calls the function of that name for each signature, at a lower cost if all are valid.
func (b *Batch) VerifyInAdvance() {
	const minBatchSize = 4 // Below it, single verifications are faster.
	unknown := Batch{entries: slices.DeleteFunc(slices.Clone(b.entries), func(entry batchEntry) bool {
		return validSignatures.containsInput(entry.signature[:], entry)
	})}
	areAllValid := len(unknown.entries) >= minBatchSize && unknown.Verify()
	for _, entry := range unknown.entries {
		if areAllValid {
			validSignatures.getSlot(entry.signature[:]).Store(&entry)
		} else {
			VerifyInAdvance(entry.key, entry.digest, entry.signature)
		}
	}
}
