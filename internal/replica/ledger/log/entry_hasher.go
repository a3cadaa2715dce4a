package log

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"golang.org/x/mod/sumdb/tlog"
)

// EntryHasher computes checkpoints from entries alone, in constant memory. A copy is independent.
type EntryHasher struct {
	size     uint64
	frontier frontier
}

// NewEntryHasher returns a hasher that holds the log's entries.
func (l *Log) NewEntryHasher() EntryHasher { return EntryHasher{l.Size, l.frontier} }

// NewPrefixHasher returns a hasher that holds the log's first size entries. size is from 1 to l.Size.
func (l *Log) NewPrefixHasher(size uint64) (hasher EntryHasher, err error) {
	hasher.size = size
	for level := 0; size>>level > 0 && err == nil; level++ {
		hasher.frontier[level], err = l.readSubtreeHash(level, size>>level-1)
	}
	return hasher, err
}

// NewEntryHasher returns a hasher that holds the genesis record.
func NewEntryHasher(genesis *protocol.Genesis) (hasher EntryHasher) {
	hasher.AddEntry((&Log{genesisDigest: genesis.ComputeDigest()}).encodeGenesisEntry())
	return hasher
}

// AddEntry appends an encoded record.
func (h *EntryHasher) AddEntry(entry []byte) {
	_, _ = h.frontier.appendLeaf(h.size, NewLeaf(entry)) // Fails only if the hash reader does.
	h.size++
}

// GetSize returns the number of entries.
func (h *EntryHasher) GetSize() uint64 { return h.size }

// ComputeCheckpoint returns the unsigned checkpoint of the entries.
func (h *EntryHasher) ComputeCheckpoint() *record.Checkpoint {
	root, _ := tlog.TreeHash(int64(h.size), &h.frontier) // Fails only if the hash reader does.
	return &record.Checkpoint{Size: h.size, Root: [32]byte(root)}
}
