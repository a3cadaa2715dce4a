package dkls

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/sha512"
	"encoding"
	"encoding/binary"
	"hash"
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

// blockHasher computes SHA-256(prefix ‖ 16-bit index ‖ block ‖ 8-bit counter), which is one compression. The prefix is
// a digest that holds the domain.
//
// These hashes are the largest part of a signature's cost, and hash.Hash.Sum takes longer than the compression. So the
// input is padded once, and each digest is read from the marshaled state, whose format Go keeps compatible.
type blockHasher struct {
	state   hash.Hash
	encoder encoding.BinaryAppender
	input   [sha256.BlockSize]byte
	// marshaled has room for the whole state, whose first bytes name the algorithm.
	marshaled [2 * sha256.BlockSize]byte
	output    [4 * sha256.Size]byte
}

const (
	counterOffset     = sha256.Size + 2 + blockSize
	algorithmNameSize = 4
)

func newBlockHasher(prefix Digest) *blockHasher {
	hasher := &blockHasher{state: sha256.New()}
	hasher.encoder = hasher.state.(encoding.BinaryAppender)
	copy(hasher.input[:], prefix[:])
	hasher.input[counterOffset+1] = 0x80
	binary.BigEndian.PutUint64(hasher.input[sha256.BlockSize-8:], 8*(counterOffset+1))
	return hasher
}

// hashBlock returns the digests for the first count counters. The next call overwrites them.
func (h *blockHasher) hashBlock(index int, value block, count int) []byte {
	binary.BigEndian.PutUint16(h.input[sha256.Size:], uint16(index))
	value.storeBytes(h.input[sha256.Size+2:])
	for counter := range count {
		h.input[counterOffset] = byte(counter)
		h.state.Reset()
		h.state.Write(h.input[:])
		marshaled, err := h.encoder.AppendBinary(h.marshaled[:0])
		if err != nil {
			panic(err) // crypto/sha256 documents that its state can be marshaled.
		}
		*(*Digest)(h.output[counter*sha256.Size:]) = Digest(marshaled[algorithmNameSize:])
	}
	return h.output[:count*sha256.Size]
}

// eraseSecrets also overwrites the hash's state.
func (h *blockHasher) eraseSecrets() {
	h.hashBlock(0, block{}, 1)
	clear(h.output[:])
}
