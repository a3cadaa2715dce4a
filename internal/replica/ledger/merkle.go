package ledger

import (
	"fmt"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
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
func (f *frontier) appendLeaf(index uint64, entry []byte) ([]byte, error) {
	hashes, err := tlog.StoredHashes(int64(index), entry, f)
	copy(f[:], hashes)
	return record.NewProof(hashes), err
}

func (v *View) encodeGenesisEntry() []byte {
	return wire.Encode(&record.Record{Body: &record.Genesis{Digest: v.genesisDigest}})
}

// readSubtreeHash returns the hash of the complete subtree with the given index in its level.
func (v *View) readSubtreeHash(level int, index uint64) (tlog.Hash, error) {
	lastIndex := (index+1)<<level - 1
	if lastIndex == 0 {
		return tlog.RecordHash(v.encodeGenesisEntry()), nil
	}
	key := tableHashes.newIndexKey(lastIndex)
	row, err := v.findValue(key)
	if err != nil {
		return tlog.Hash{}, err
	}
	if len(row) < (level+1)*tlog.HashSize {
		return tlog.Hash{}, newMissingRowError(key)
	}
	return tlog.Hash(row[level*tlog.HashSize:]), nil
}

func (v *View) readStoredHashes(storedIndices []int64) (hashes []tlog.Hash, err error) {
	hashes = make([]tlog.Hash, len(storedIndices))
	for index, storedIndex := range storedIndices {
		level, subtreeIndex := tlog.SplitStoredHashIndex(storedIndex)
		if hashes[index], err = v.getSubtreeHash(level, uint64(subtreeIndex)); err != nil {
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
func (v *View) getSubtreeHash(level int, index uint64) (tlog.Hash, error) {
	if index+1 == v.Size>>level {
		return v.frontier[level], nil
	}
	storedIndex := tlog.StoredHashIndex(level, int64(index))
	slot := &v.hashCache[storedIndex%int64(len(v.hashCache))]
	if cached := slot.Load(); cached != nil && cached.storedIndex == storedIndex {
		return cached.hash, nil
	}
	hash, err := v.readSubtreeHash(level, index)
	if err == nil {
		slot.Store(&cachedHash{storedIndex, hash})
	}
	return hash, err
}

func (v *View) loadFrontier() (err error) {
	v.hashCache = new(hashCache)
	for level := 0; v.Size>>level > 0 && err == nil; level++ {
		v.frontier[level], err = v.readSubtreeHash(level, v.Size>>level-1)
	}
	return err
}

// ComputeCheckpoint returns the unsigned checkpoint of the view. It reads nothing from the store.
func (v *View) ComputeCheckpoint() *record.Checkpoint {
	root, _ := tlog.TreeHash(int64(v.Size), &v.frontier) // Fails only if the hash reader does.
	return &record.Checkpoint{Size: v.Size, Root: [32]byte(root)}
}

// ProvePrefixInclusion returns the proof that the checkpoint of the first size entries contains the entry at index.
func (v *View) ProvePrefixInclusion(size, index uint64) (record.Proof, error) {
	if index >= size || size > v.Size {
		return nil, fmt.Errorf("ledger index %d: %w", index, ErrNotFound)
	}
	hashes, err := tlog.ProveRecord(int64(size), int64(index), tlog.HashReaderFunc(v.readStoredHashes))
	return record.NewProof(hashes), err
}

// ProveConsistency returns the proof that the view's checkpoint extends the one of oldSize entries.
func (v *View) ProveConsistency(oldSize uint64) (record.Proof, error) {
	return v.proveConsistency(v.Size, oldSize)
}

func (v *View) proveConsistency(size, oldSize uint64) (record.Proof, error) {
	if oldSize == 0 || oldSize > size {
		return nil, fmt.Errorf("checkpoint of size %d in a ledger of size %d: %w", oldSize, size, ErrNotFound)
	}
	hashes, err := tlog.ProveTree(int64(size), int64(oldSize), tlog.HashReaderFunc(v.readStoredHashes))
	return record.NewProof(hashes), err
}
