package record

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// MaxLedgerSize keeps sizes within the range in which tlog's arithmetic cannot overflow.
const MaxLedgerSize = 1 << 56

// Checkpoint commits to the first Size entries of the ledger.
type Checkpoint struct {
	Size uint64 `json:"size"`
	// Root is the RFC 9162 Merkle tree hash.
	Root protocol.Digest `json:"root"`
	// Approvals are signatures by replicas' identity keys, in ascending signer order.
	Approvals []protocol.Approval `json:"approvals"`
}

// Transcode implements wire.Value.
func (p *Checkpoint) Transcode(c *wire.Codec) {
	c.Version(FormatVersion)
	wire.Uint(c, &p.Size)
	c.Fixed(p.Root[:])
	wire.List(c, &p.Approvals, protocol.RefereeCount)
}

// ComputeDigest returns what replicas sign.
func (p *Checkpoint) ComputeDigest(clusterID protocol.ClusterID) protocol.Digest {
	return protocol.ComputeDigest("checkpoint", clusterID[:], binary.AppendUvarint(nil, p.Size), p.Root[:])
}

// VerifyInclusion checks that a verified checkpoint contains the encoded record entry at index.
func (p *Checkpoint) VerifyInclusion(index uint64, entry []byte, proof Proof) error {
	return p.VerifyDigestInclusion(index, ComputeEntryDigest(entry), proof)
}

// VerifyDigestInclusion is VerifyInclusion for the result of ComputeEntryDigest.
func (p *Checkpoint) VerifyDigestInclusion(index uint64, entryDigest protocol.Digest, proof Proof) error {
	hashes, err := p.parseProof(proof)
	if err == nil {
		err = tlog.CheckRecord(hashes, int64(p.Size), tlog.Hash(p.Root), int64(index), tlog.Hash(entryDigest))
	}
	if err != nil {
		return fmt.Errorf("the checkpoint of size %d does not contain this entry at index %d: %w", p.Size, index, err)
	}
	return nil
}

// VerifyConsistency checks that a verified checkpoint extends older.
func (p *Checkpoint) VerifyConsistency(older *Checkpoint, proof Proof) error {
	hashes, err := p.parseProof(proof)
	if err == nil {
		err = tlog.CheckTree(hashes, int64(p.Size), tlog.Hash(p.Root), int64(older.Size), tlog.Hash(older.Root))
	}
	if err != nil {
		return fmt.Errorf("the checkpoint of size %d does not extend the one of size %d: %w", p.Size, older.Size, err)
	}
	return nil
}

// parseProof also refuses a size for which tlog would never return.
func (p *Checkpoint) parseProof(proof Proof) ([]tlog.Hash, error) {
	if p.Size > MaxLedgerSize {
		return nil, fmt.Errorf("the size exceeds the limit of %d", uint64(MaxLedgerSize))
	}
	return proof.splitHashes()
}

// Proof concatenates the hashes of an RFC 9162 inclusion or consistency proof.
type Proof []byte

// NewProof concatenates hashes.
func NewProof(hashes []tlog.Hash) Proof {
	proof := make(Proof, 0, len(hashes)*tlog.HashSize)
	for _, hash := range hashes {
		proof = append(proof, hash[:]...)
	}
	return proof
}

// PrecedesOnBranch reports whether the ledger of later holds e, and all predecessors of e, before it. Both inclusion
// proofs must be verified. The result can be false for such an entry if the checkpoint of e does not cover later.
func (e *CertifiedEntry) PrecedesOnBranch(later *CertifiedEntry) bool {
	path, pathErr := e.Proof.splitHashes()
	laterPath, laterErr := later.Proof.splitHashes()
	// The proof of later has the hash of the largest complete subtree that contains e.Index, but not later.Index.
	height := bits.Len64(e.Index^later.Index) - 1
	if pathErr != nil || laterErr != nil || e.Index >= later.Index || len(path) < height {
		return false
	}
	hash := tlog.RecordHash(e.Entry)
	for level, sibling := range path[:height] {
		if e.Index>>level&1 == 0 {
			hash = tlog.NodeHash(hash, sibling)
		} else {
			hash = tlog.NodeHash(sibling, hash)
		}
	}
	// Above that subtree, both proofs must have the same left siblings, which cover the remaining predecessors.
	for level, rest := height, path[height:]; len(rest) > 0 && e.Index>>level > 0; level++ {
		switch subtreeIndex := e.Index >> level; {
		case subtreeIndex&1 == 1 && !slices.Contains(laterPath, rest[0]):
			return false
		case subtreeIndex&1 == 1 || (subtreeIndex+1)<<level < e.Checkpoint.Size:
			rest = rest[1:]
		}
	}
	return slices.Contains(laterPath, hash)
}

func (p Proof) splitHashes() (hashes []tlog.Hash, err error) {
	if len(p)%tlog.HashSize != 0 {
		return nil, fmt.Errorf("the proof has %d bytes, expected a multiple of %d", len(p), tlog.HashSize)
	}
	for hash := range slices.Chunk(p, tlog.HashSize) {
		hashes = append(hashes, tlog.Hash(hash))
	}
	return hashes, nil
}
