package log

import (
	"fmt"
	"math/bits"
	"sync/atomic"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"golang.org/x/mod/sumdb/tlog"
)

// frontier holds, for each level, the hash of the last complete subtree. Appending a leaf and
// computing the root need no other hashes.
type frontier [64]tlog.Hash

// ReadHashes implements tlog.HashReader for the last complete subtree of each level.
func (f *frontier) ReadHashes(storedIndices []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(storedIndices))
	for index, storedIndex := range storedIndices {
		level, _ := tlog.SplitStoredHashIndex(storedIndex)
		hashes[index] = f[level]
	}
	return hashes, nil
}

// appendLeaf returns the concatenated hashes of the subtrees that the entry completes.
func (f *frontier) appendLeaf(index uint64, leaf *Leaf) ([]byte, error) {
	hashes, err := tlog.StoredHashesForRecordHash(int64(index), leaf.hash, f)
	copy(f[:], hashes)
	return record.NewProof(hashes), err
}

func (l *Log) encodeGenesisEntry() []byte {
	return wire.Encode(&record.Record{Body: &record.Genesis{Digest: l.genesisDigest}})
}

// readSubtreeHash returns the hash of the complete subtree with the given index in its level.
func (l *Log) readSubtreeHash(level int, index uint64) (tlog.Hash, error) {
	lastIndex := (index+1)<<level - 1
	if lastIndex == 0 {
		return tlog.RecordHash(l.encodeGenesisEntry()), nil
	}
	key := table.Hashes.NewIndexKey(lastIndex)
	row, err := l.Rows.FindValue(key)
	if err != nil {
		return tlog.Hash{}, err
	}
	if len(row) < (level+1)*tlog.HashSize {
		return tlog.Hash{}, table.NewMissingRowError(key)
	}
	return tlog.Hash(row[level*tlog.HashSize:]), nil
}

func (l *Log) readStoredHashes(storedIndices []int64) (hashes []tlog.Hash, err error) {
	hashes = make([]tlog.Hash, len(storedIndices))
	for index, storedIndex := range storedIndices {
		level, subtreeIndex := tlog.SplitStoredHashIndex(storedIndex)
		if hashes[index], err = l.getSubtreeHash(level, uint64(subtreeIndex)); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

// hashCache is direct-mapped by stored hash index. The proofs for a key's client and members need the same hashes.
type hashCache [1 << 14]atomic.Pointer[cachedHash]

type cachedHash struct {
	storedIndex int64
	hash        tlog.Hash
}

// getSubtreeHash is readSubtreeHash through the frontier and the cache.
func (l *Log) getSubtreeHash(level int, index uint64) (tlog.Hash, error) {
	if index+1 == l.Size>>level {
		return l.frontier[level], nil
	}
	storedIndex := tlog.StoredHashIndex(level, int64(index))
	slot := &l.hashCache[storedIndex%int64(len(l.hashCache))]
	if cached := slot.Load(); cached != nil && cached.storedIndex == storedIndex {
		return cached.hash, nil
	}
	hash, err := l.readSubtreeHash(level, index)
	if err == nil {
		slot.Store(&cachedHash{storedIndex, hash})
	}
	return hash, err
}

// ComputeCheckpoint returns the unsigned checkpoint of the log. It reads nothing from the store.
func (l *Log) ComputeCheckpoint() *record.Checkpoint {
	root, _ := tlog.TreeHash(int64(l.Size), &l.frontier) // Fails only if the hash reader does.
	return &record.Checkpoint{Size: l.Size, Root: [32]byte(root)}
}

// ProvePrefixInclusion returns the proof that the checkpoint of the first size entries contains the entry at index.
func (l *Log) ProvePrefixInclusion(size, index uint64) (record.Proof, error) {
	if index >= size || size > l.Size {
		return nil, fmt.Errorf("ledger index %d: %w", index, table.ErrNotFound)
	}
	hashes, err := tlog.ProveRecord(int64(size), int64(index), tlog.HashReaderFunc(l.readStoredHashes))
	return record.NewProof(hashes), err
}

// ProveConsistency returns the proof that the log's checkpoint extends the one of oldSize entries.
func (l *Log) ProveConsistency(oldSize uint64) (record.Proof, error) {
	return l.ProvePrefixConsistency(l.Size, oldSize)
}

// ProvePrefixConsistency is ProveConsistency for the checkpoint of the first size entries.
func (l *Log) ProvePrefixConsistency(size, oldSize uint64) (record.Proof, error) {
	if oldSize == 0 || oldSize > size {
		return nil, fmt.Errorf("checkpoint of size %d in a ledger of size %d: %w", oldSize, size, table.ErrNotFound)
	}
	hashes, err := tlog.ProveTree(int64(size), int64(oldSize), tlog.HashReaderFunc(l.readStoredHashes))
	return record.NewProof(hashes), err
}

// ComputePrefixCheckpoint returns the unsigned checkpoint of the log's first size entries.
func (l *Log) ComputePrefixCheckpoint(size uint64) (*record.Checkpoint, error) {
	if size == 0 || size > l.Size {
		return nil, fmt.Errorf("checkpoint of size %d in a ledger of size %d: %w", size, l.Size, table.ErrNotFound)
	}
	root, err := tlog.TreeHash(int64(size), tlog.HashReaderFunc(l.readStoredHashes))
	return &record.Checkpoint{Size: size, Root: [32]byte(root)}, err
}

// computeRangeHash returns the hash of a subtree, which is incomplete only at the right edge of its tree.
func computeRangeHash(hashes tlog.HashReader, start, end uint64) (tlog.Hash, error) {
	level := bits.Len64(end-start) - 1
	left, err := hashes.ReadHashes([]int64{tlog.StoredHashIndex(level, int64(start>>level))})
	if err != nil {
		return tlog.Hash{}, err
	}
	if start+1<<level == end {
		return left[0], nil
	}
	right, err := computeRangeHash(hashes, start+1<<level, end)
	return tlog.NodeHash(left[0], right), err
}
