package dkls

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"hash"

	"github.com/cloudflare/circl/simd/keccakf1600"
)

// Digest is a SHA-256 hash.
type Digest = [sha256.Size]byte

// Seed is 32 bytes from a cryptographically secure source, or a secret derived from them.
type Seed = [32]byte

// domainPrefix makes computeDigest equal protocol.ComputeDigest with the tag "ecdsa-" + tag.
const domainPrefix = "keyforge/v1/ecdsa-"

// hashFields appends the hash of a domain and fields, each prefixed with its length, to destination.
func hashFields(destination []byte, state hash.Hash, tag string, fields [][]byte) []byte {
	var scratch [64]byte
	domain := binary.AppendUvarint(scratch[:0], uint64(len(domainPrefix)+len(tag)))
	state.Write(append(append(domain, domainPrefix...), tag...))
	for _, field := range fields {
		state.Write(binary.AppendUvarint(scratch[:0], uint64(len(field))))
		state.Write(field)
	}
	return state.Sum(destination)
}

func computeDigest(tag string, fields ...[]byte) (digest Digest) {
	hashFields(digest[:0], sha256.New(), tag, fields)
	return digest
}

// computeWideDigest is computeDigest with SHA-512.
func computeWideDigest(tag string, fields ...[]byte) []byte {
	return hashFields(nil, sha512.New(), tag, fields)
}

func computeElement(tag string, fields ...[]byte) element {
	digest := computeDigest(tag, fields...)
	defer clear(digest[:])
	return loadElement(digest[:]).reduceOnce(0)
}

// expandDigest fills output with the AES-256-CTR key stream of a public digest, from a zero counter.
func expandDigest(output []byte, digest Digest) {
	block, _ := aes.NewCipher(digest[:]) // NewCipher fails only for another key size.
	clear(output)
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(output, output)
}

// laneCount blocks are hashed at once.
const laneCount = 4

// blockHasher computes TurboSHAKE128(prefix ‖ block ‖ 16-bit index) of RFC 9861, with the default domain byte. The
// prefix is a digest that holds the domain. These hashes are the largest part of a signature's cost. Each is one
// permutation, and AVX2 computes four at once.
type blockHasher struct {
	permutation keccakf1600.StateX4
	// state is that of permutation, and initialState holds the prefix and the padding.
	state        *spongeState
	initialState spongeState
}

// spongeState is indexed by the word, and then the lane.
type spongeState [25 * laneCount]uint64

// The words of a sponge after the prefix, and the padding of RFC 9861.
const (
	blockWord, indexWord, lastRateWord = 4, 6, 20
	domainByte, lastRateBit            = 0x1f, 1 << 63
)

func newBlockHasher(prefix Digest) *blockHasher {
	h := new(blockHasher)
	h.state = (*spongeState)(h.permutation.Initialize(true))
	for lane := range laneCount {
		for word := range blockWord {
			h.initialState[word*laneCount+lane] = binary.LittleEndian.Uint64(prefix[8*word:])
		}
		h.initialState[lastRateWord*laneCount+lane] = lastRateBit
	}
	return h
}

// hashBlocks hashes the laneCount blocks from firstIndex, each after adding offset. The next call overwrites that.
func (h *blockHasher) hashBlocks(blocks []block, firstIndex int, offset block) *spongeState {
	state := h.state
	*state = h.initialState
	for lane, value := range (*[laneCount]block)(blocks[firstIndex:]) {
		state[blockWord*laneCount+lane] = value.low ^ offset.low
		state[(blockWord+1)*laneCount+lane] = value.high ^ offset.high
		state[indexWord*laneCount+lane] = uint64(firstIndex+lane) | domainByte<<16
	}
	h.permutation.Permute()
	return state
}

func (h *blockHasher) eraseSecrets() { clear(h.state[:]) }

// loadPads reads the first 96 bytes of a lane's output as little-endian scalars.
func (s *spongeState) loadPads(lane int, pads *[componentCount]element) {
	for component := range pads {
		words := s[4*component*laneCount+lane%laneCount:][:3*laneCount+1]
		pad := element{words[0], words[laneCount], words[2*laneCount], words[3*laneCount]}
		if pad.l3&(pad.l2|1) == order3 { // A hash takes this branch with probability 2^-127, so its time reveals nothing.
			pad = pad.reduceOnce(0)
		}
		pads[component] = pad
	}
}

// expandKeys stores the first 104 bytes of each key's hash in its column.
func (h *blockHasher) expandKeys(keys *[columnCount]block, columns *columnMatrix) {
	for firstIndex := 0; firstIndex < columnCount; firstIndex += laneCount {
		state := h.hashBlocks(keys[:], firstIndex, block{})
		for lane := range laneCount {
			expanded := &columns[firstIndex+lane]
			for word := range expanded {
				expanded[word] = state[word*laneCount+lane]
			}
		}
	}
	h.eraseSecrets()
}
