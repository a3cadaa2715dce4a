package group

import (
	"crypto/sha512"
	"encoding/binary"
	"hash"
	"slices"
)

// Transcript is a domain-separated SHA-512 hash of a list of byte strings, for
// Fiat-Shamir challenges and deterministic nonces. Each string is preceded by
// its length as a big-endian uint32.
type Transcript struct {
	group  Group
	state  hash.Hash
	length [4]byte // A buffer that saves an allocation per field.
}

// NewTranscript starts a transcript with the domain and the one-byte group ID.
func NewTranscript(g Group, domain string) *Transcript {
	transcript := &Transcript{group: g, state: sha512.New()}
	return transcript.Append([]byte(domain), []byte{byte(g.GetID())})
}

// Append adds fields to the transcript and returns the receiver.
func (t *Transcript) Append(fields ...[]byte) *Transcript {
	for _, field := range fields {
		t.state.Write(binary.BigEndian.AppendUint32(t.length[:0], uint32(len(field))))
		t.state.Write(field)
	}
	return t
}

// Clone returns an independent copy of the transcript.
func (t *Transcript) Clone() *Transcript {
	state, _ := t.state.(hash.Cloner).Clone() // SHA-512 returns no error.
	return &Transcript{group: t.group, state: state}
}

// ComputeDigest returns the hash of the fields appended so far.
func (t *Transcript) ComputeDigest() *[64]byte {
	return (*[64]byte)(t.state.Sum(nil))
}

// ComputeScalar returns the digest reduced modulo the group order.
func (t *Transcript) ComputeScalar() Scalar {
	return t.group.ReduceScalar(t.ComputeDigest())
}

// ExpandDigest returns the first size bytes of the concatenation of
// SHA-512(digest || counter), for a big-endian uint32 counter from zero.
func (t *Transcript) ExpandDigest(size int) []byte {
	input := append(t.ComputeDigest()[:], 0, 0, 0, 0)
	output := make([]byte, 0, size+sha512.Size)
	for counter := uint32(0); len(output) < size; counter++ {
		binary.BigEndian.PutUint32(input[sha512.Size:], counter)
		block := sha512.Sum512(input)
		output = append(output, block[:]...)
	}
	return output[:size]
}

// ComputeWeights returns count 128-bit scalars for a random linear combination:
// consecutive 16-byte blocks of ExpandDigest, read as big-endian integers.
func (t *Transcript) ComputeWeights(count int) []Scalar {
	const weightSize = 16
	stream := t.ExpandDigest(count * weightSize)
	weights := make([]Scalar, count)
	for i := range weights {
		weights[i] = ConvertBigEndian(t.group, stream[i*weightSize:][:weightSize])
	}
	return weights
}

// ConvertBigEndian returns a big-endian integer of fewer than ScalarSize bytes, which is below every group's order.
func ConvertBigEndian(g Group, integer []byte) Scalar {
	var padded [ScalarSize]byte
	copy(padded[1:][ScalarSize-1-len(integer):], integer)
	if g.GetID() == Ed25519 {
		slices.Reverse(padded[:])
	}
	scalar, _ := g.DecodeScalar(padded[:])
	return scalar
}
