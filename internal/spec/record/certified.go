package record

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// CertificationQuorum is the number of replicas whose signatures certify a checkpoint.
	CertificationQuorum = 3
	// MaxProofSize bounds a consistency proof, and an inclusion proof of one entry.
	MaxProofSize = 64 * tlog.HashSize
)

// CertifiedEntry is a self-contained, unverified claim that a record is certified.
type CertifiedEntry struct {
	Checkpoint Checkpoint
	Index      uint64
	// Entry is the encoded Record.
	Entry []byte
	Proof Proof
}

// Transcode implements wire.Value.
func (e *CertifiedEntry) Transcode(c *wire.Codec) {
	e.Checkpoint.Transcode(c)
	wire.Uint(c, &e.Index)
	c.Bytes(&e.Entry, MaxRecordSize)
	c.Bytes((*[]byte)(&e.Proof), MaxProofSize)
}

// FoldTree returns the RFC 9162 hash of the entries from start to end, exclusive. It takes the hash of each entry in
// indices, which ascend, from getLeaf, and that of each maximal subtree without one from getSubtree, left to right.
// The results of getSubtree are the batch proof of indices.
func FoldTree(
	start, end uint64, indices []uint64, getLeaf func() tlog.Hash, getSubtree func(start, end uint64) tlog.Hash,
) tlog.Hash {
	switch {
	case len(indices) == 0:
		return getSubtree(start, end)
	case end-start == 1:
		return getLeaf()
	}
	middle := start + 1<<(bits.Len64(end-start-1)-1)
	leftCount, _ := slices.BinarySearch(indices, middle)
	left := FoldTree(start, middle, indices[:leftCount], getLeaf, getSubtree)
	return tlog.NodeHash(left, FoldTree(middle, end, indices[leftCount:], getLeaf, getSubtree))
}

// VerifyBatchInclusion checks that a verified checkpoint contains each of entries at the same element of indices.
func (p *Checkpoint) VerifyBatchInclusion(indices []uint64, entries [][]byte, proof Proof) error {
	if len(indices) != len(entries) {
		return fmt.Errorf("a batch has %d entries, expected %d", len(entries), len(indices))
	}
	for position, index := range indices {
		if index >= p.Size || position > 0 && index <= indices[position-1] {
			return fmt.Errorf("ledger index %d is not in ascending order, or not below the checkpoint size %d", index, p.Size)
		}
	}
	hashes, err := proof.splitHashes()
	root := FoldTree(0, p.Size, indices, func() (hash tlog.Hash) {
		hash, entries = tlog.RecordHash(entries[0]), entries[1:]
		return hash
	}, func(_, _ uint64) (hash tlog.Hash) {
		if len(hashes) == 0 {
			err = errors.New("the proof is too short")
		} else {
			hash, hashes = hashes[0], hashes[1:]
		}
		return hash
	})
	if err != nil || len(hashes) > 0 || root != tlog.Hash(p.Root) {
		return fmt.Errorf("the checkpoint of size %d does not contain these entries at indices %v", p.Size, indices)
	}
	return nil
}
