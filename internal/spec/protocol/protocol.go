// Package protocol defines everything that Keyforge parties sign, and the pure functions that
// create and judge it. It has no clock, I/O or session state. docs/protocol.md is its specification.
package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"iter"
	"math/bits"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Version selects the rules of sessions and of the ledger.
type Version uint8

// Protocol versions. This build runs only LatestVersion, and decodes, verifies and replays the data of all.
const (
	// VersionFullCheck had every member check every dealing.
	VersionFullCheck Version = 1
	// VersionJointCheck introduced the check of one joint share.
	VersionJointCheck Version = 2
	// Version3 has two replicas verify each key, and three certify each checkpoint.
	Version3 Version = 3
	// Version4 pins each key to its tenant's credentials, and records lossy recoveries.
	Version4 Version = 4
	// Version5 binds each session to a branch of the ledger and to a VRF key.
	Version5 Version = 5
	// Version6 has operators witness the ledger, and dealers justify with signed pads.
	Version6 Version = 6
	// Version7 has the sessions of Version6, and stricter ledger rules.
	Version7 Version = 7
	// LatestVersion is the version that this build runs.
	LatestVersion = Version7
)

// CheckSessionSupport returns an error unless this build runs sessions of the version.
func (v Version) CheckSessionSupport() error {
	if v != LatestVersion {
		return fmt.Errorf("protocol version is %d, this build runs only version %d", v, LatestVersion)
	}
	return nil
}

// The rules of stored data that depend on its version. The ledger has its own table.

// RequiresSignedGenesis reports whether a genesis is valid only with its administrators' signatures.
func (v Version) RequiresSignedGenesis() bool { return v >= Version3 }

// RequiresCertification reports whether a checkpoint needs a quorum of replicas. Earlier ones had one signature.
func (v Version) RequiresCertification() bool { return v >= Version3 }

// HasVerifiedKeys reports whether two replicas have verified and signed a key record, so that its commitments decode.
func (v Version) HasVerifiedKeys() bool { return v >= Version3 }

// encryptsOnEd25519 reports whether justifications encrypt on Ed25519, and not on the key's curve.
func (v Version) encryptsOnEd25519() bool { return v >= Version3 }

// HasPin reports whether a descriptor has the field Pin.
func (v Version) HasPin() bool { return v >= Version4 }

// HasBranch reports whether a descriptor has the field Branch and, for a new key, VRFKey.
func (v Version) HasBranch() bool { return v >= Version5 }

// endorsesJointDigest reports whether an endorsement signs the joint digest. Later ones are acknowledgements.
func (v Version) endorsesJointDigest() bool { return v <= Version5 }

// asksAllDealers reports whether a dispute's runner has asked every dealer to justify, and not only a threshold.
func (v Version) asksAllDealers() bool { return v >= Version5 }

// hasSignedPads reports whether a justification may be a PadJustification.
func (v Version) hasSignedPads() bool { return v >= Version6 }

// Size limits that decoding enforces.
const (
	MaxCommitteeSize = 64
	MaxNameSize      = 64
	MaxBodySize      = 8 << 10
	maxPointSize     = 33
	maxProofSize     = 128
)

// Digest is a SHA-256 hash.
type Digest [32]byte

// ClusterID is the random identifier that a cluster receives in its genesis.
type ClusterID [16]byte

// SessionID identifies one attempt to create or reshare one key.
type SessionID [16]byte

// OperatorID is an operator's index in the order of admission.
type OperatorID uint32

// ComputeDigest hashes a domain separation tag and fields, each prefixed with its length.
func ComputeDigest(tag string, fields ...[]byte) Digest { return hashFields(tag, nil, fields) }

// hashFields is ComputeDigest of two lists of fields. Appending one to the other would move the fields to the heap.
func hashFields(tag string, first, second [][]byte) Digest {
	const prefix = "keyforge/v1/"
	// Most inputs fit the buffer, and each call of a hash costs about as much as one of its blocks.
	buffer := binary.AppendUvarint(make([]byte, 0, 256), uint64(len(prefix)+len(tag)))
	buffer = append(append(buffer, prefix...), tag...)
	hash := sha256.New()
	for index := range len(first) + len(second) {
		var field []byte
		if index < len(first) {
			field = first[index]
		} else {
			field = second[index-len(first)]
		}
		buffer = binary.AppendUvarint(buffer, uint64(len(field)))
		if len(field)+binary.MaxVarintLen64 <= cap(buffer)-len(buffer) {
			buffer = append(buffer, field...)
			continue
		}
		hash.Write(buffer)
		hash.Write(field)
		buffer = buffer[:0]
	}
	hash.Write(buffer)
	var digest Digest
	hash.Sum(digest[:0])
	return digest
}

// encodingBuffers holds the encodings that exist only to be hashed.
var encodingBuffers = sync.Pool{New: func() any { return new([]byte) }}

// computeValueDigest is ComputeDigest of fields followed by the encoding of value.
func computeValueDigest(tag string, value wire.Value, fields ...[]byte) Digest {
	buffer := encodingBuffers.Get().(*[]byte)
	defer encodingBuffers.Put(buffer)
	*buffer = wire.Append((*buffer)[:0], value)
	return hashFields(tag, fields, [][]byte{*buffer})
}

// encodeInteger returns an integer as a digest field.
func encodeInteger[T ~uint8 | ~uint32 | ~uint64](value T) []byte {
	return binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), uint64(value))
}

// DeriveSessionID returns the only valid ID of a session, so that the referee leader cannot choose among draws.
func DeriveSessionID(vaultHash Digest, generation, attempt uint32) SessionID {
	digest := ComputeDigest("session-id", vaultHash[:], encodeInteger(generation), encodeInteger(attempt))
	return SessionID(digest[:len(SessionID{})])
}

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText implements encoding.TextMarshaler.
func (d Digest) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Digest) UnmarshalText(text []byte) error { return wire.DecodeHex(d[:], text, "digest") }

func (id ClusterID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ClusterID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ClusterID) UnmarshalText(text []byte) error {
	return wire.DecodeHex(id[:], text, "cluster ID")
}

func (id SessionID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id SessionID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *SessionID) UnmarshalText(text []byte) error {
	return wire.DecodeHex(id[:], text, "session ID")
}

// Index identifies a member of a committee, from 1 to its size. It is also the share's evaluation point.
type Index uint8

// IndexSet is a set of indices. Bit i-1 stands for index i.
type IndexSet uint64

// NewIndexRange returns the set of the indices 1 to count.
func NewIndexRange(count int) IndexSet { return 1<<count - 1 }

// Contains reports whether index is in the set.
func (s IndexSet) Contains(index Index) bool { return s>>(index-1)&1 == 1 }

// Add inserts index.
func (s *IndexSet) Add(index Index) { *s |= 1 << (index - 1) }

// Remove deletes index.
func (s *IndexSet) Remove(index Index) { *s &^= 1 << (index - 1) }

// Count returns the number of indices.
func (s IndexSet) Count() int { return bits.OnesCount64(uint64(s)) }

// CountBelow returns the number of indices below index, which is its offset in a list ordered like the set.
func (s IndexSet) CountBelow(index Index) int { return (s & NewIndexRange(int(index)-1)).Count() }

// All iterates in ascending order.
func (s IndexSet) All() iter.Seq[Index] {
	return func(yield func(Index) bool) {
		for rest := uint64(s); rest != 0 && yield(Index(bits.TrailingZeros64(rest)+1)); {
			rest &= rest - 1
		}
	}
}

// ListIndices returns the indices in ascending order.
func (s IndexSet) ListIndices() []int {
	indices := make([]int, 0, s.Count())
	for index := range s.All() {
		indices = append(indices, int(index))
	}
	return indices
}

// getElement returns one element of a concatenation of elements of the given size.
func getElement(concatenation []byte, index, size int) []byte {
	return concatenation[index*size : (index+1)*size]
}
