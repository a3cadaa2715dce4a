package adversary

import (
	"errors"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	ledgerlog "github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// forgedLog holds the leaf hashes of a Merkle log.
type forgedLog []tlog.Hash

func (l forgedLog) computeRangeHash(start, end uint64) tlog.Hash {
	if end-start == 1 {
		return l[start]
	}
	middle := start + 1<<(bits.Len64(end-start-1)-1)
	return tlog.NodeHash(l.computeRangeHash(start, middle), l.computeRangeHash(middle, end))
}

// ReadHashes implements tlog.HashReader.
func (l forgedLog) ReadHashes(storedIndices []int64) (hashes []tlog.Hash, _ error) {
	for _, stored := range storedIndices {
		level, index := tlog.SplitStoredHashIndex(stored)
		hashes = append(hashes, l.computeRangeHash(uint64(index)<<level, uint64(index+1)<<level))
	}
	return hashes, nil
}

// forgedBranch is an extension of the ledger. Only the signatures of its checkpoint are invalid.
type forgedBranch struct {
	message.CertifiedOutcomes
	startIndex uint64
	entries    [][]byte
}

// forgeBranch appends bodies to the ledger, with a consistency proof from pinnedSize unless that is 0.
func (r *Replica) forgeBranch(pinnedSize uint64, bodies ...record.Body) (_ *forgedBranch, err error) {
	view := r.node.GetView()
	for uint64(len(r.log)) < view.Size {
		entry, err := view.GetEntryOrStub(uint64(len(r.log)))
		if err != nil {
			return nil, err
		}
		r.log = append(r.log, ledgerlog.NewLeaf(entry).GetHash())
	}
	log, branch := slices.Clip(r.log), &forgedBranch{startIndex: uint64(len(r.log))}
	if pinnedSize > branch.startIndex {
		return nil, errors.New("the ledger is behind the pinned checkpoint")
	}
	var indices []uint64
	for _, body := range bodies {
		entry := wire.Encode(&record.Record{Time: record.NewTimestamp(r.Coalition.GetTime()), Body: body})
		indices = append(indices, uint64(len(log)))
		branch.entries, log = append(branch.entries, entry), append(log, tlog.RecordHash(entry))
	}
	size := uint64(len(log))
	record.FoldTree(0, size, indices, func() (unused tlog.Hash) { return unused }, func(start, end uint64) tlog.Hash {
		hash := log.computeRangeHash(start, end)
		branch.BatchProof = append(branch.BatchProof, hash[:]...)
		return hash
	})
	branch.Checkpoint = record.Checkpoint{Size: size, Root: protocol.Digest(log.computeRangeHash(0, size))}
	branch.Checkpoint.Approvals = r.forgeApprovals(branch.Checkpoint.ComputeDigest(r.Genesis.ClusterID),
		record.ErasureQuorum)
	if pinnedSize > 0 {
		var proof tlog.TreeProof
		proof, err = tlog.ProveTree(int64(size), int64(pinnedSize), log)
		branch.PinnedRoot, branch.ConsistencyProof = protocol.Digest(log.computeRangeHash(0, pinnedSize)),
			record.NewProof(proof)
	}
	return branch, err
}

// getCertifiedEntry requires a branch of one entry.
func (b *forgedBranch) getCertifiedEntry() *record.CertifiedEntry {
	// All siblings of the last leaf are on its left, and an inclusion proof lists them from the leaf up.
	hashes := slices.Collect(slices.Chunk(b.BatchProof, tlog.HashSize))
	slices.Reverse(hashes)
	return &record.CertifiedEntry{Checkpoint: b.Checkpoint, Index: b.startIndex, Entry: b.entries[0],
		Proof: slices.Concat(hashes...)}
}
