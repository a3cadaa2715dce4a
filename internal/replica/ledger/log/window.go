package log

import (
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Window holds the hashes that prove the entries from a start index on, and the consistency with each size from there
// on. The zero value is empty, and starts at 0.
type Window struct {
	start, size uint64
	// levels holds the hashes of each level's complete subtrees, from the index that getFirstIndex returns.
	levels [64][]tlog.Hash
}

// getFirstIndex returns the index of the first subtree of level that a window with start needs.
func getFirstIndex(start uint64, level int) uint64 { return start >> level &^ 1 }

// ReadWindowHashes returns the arguments of NewWindow and Window.AppendLeaves for the entries from start to end,
// exclusive.
func (l *Log) ReadWindowHashes(start, end uint64) (frontier, leaves record.Proof, err error) {
	var storedIndices []int64
	for level := range bits.Len64(start) {
		if start>>level&1 == 1 {
			storedIndices = append(storedIndices, tlog.StoredHashIndex(level, int64(getFirstIndex(start, level))))
		}
	}
	frontierCount := len(storedIndices)
	for index := start; index < end; index++ {
		storedIndices = append(storedIndices, tlog.StoredHashIndex(0, int64(index)))
	}
	hashes, err := l.readStoredHashes(storedIndices)
	if err != nil {
		return nil, nil, err
	}
	return record.NewProof(hashes[:frontierCount]), record.NewProof(hashes[frontierCount:]), nil
}

// NewWindow returns an empty window. frontier has the hash of one complete subtree per bit of start, lowest first.
func NewWindow(start uint64, frontier record.Proof) (*Window, error) {
	if start > record.MaxLedgerSize || len(frontier) != bits.OnesCount64(start)*tlog.HashSize {
		return nil, fmt.Errorf("a frontier of %d bytes does not match the ledger size %d", len(frontier), start)
	}
	w := &Window{start: start, size: start}
	for level := range bits.Len64(start) {
		if start>>level&1 == 1 {
			w.levels[level], frontier = []tlog.Hash{tlog.Hash(frontier)}, frontier[tlog.HashSize:]
		}
	}
	return w, nil
}

// GetStart returns the index of the first entry that the window proves.
func (w *Window) GetStart() uint64 { return w.start }

// GetSize returns the index that follows its last entry.
func (w *Window) GetSize() uint64 { return w.size }

// AppendLeaves adds one entry for each whole hash in leaves.
func (w *Window) AppendLeaves(leaves record.Proof) {
	for ; len(leaves) >= tlog.HashSize; leaves = leaves[tlog.HashSize:] {
		w.levels[0] = append(w.levels[0], tlog.Hash(leaves))
		for level := 0; w.size>>level&1 == 1; level++ {
			pair := w.levels[level][len(w.levels[level])-2:]
			w.levels[level+1] = append(w.levels[level+1], tlog.NodeHash(pair[0], pair[1]))
		}
		w.size++
	}
}

// AdvanceStart drops the hashes that only entries before start need. It ignores a start outside the window.
func (w *Window) AdvanceStart(start uint64) {
	if start < w.start || start > w.size {
		return
	}
	for level := range w.levels {
		w.levels[level] = w.levels[level][getFirstIndex(start, level)-getFirstIndex(w.start, level):]
	}
	w.start = start
}

// ReadHashes implements tlog.HashReader.
func (w *Window) ReadHashes(storedIndices []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(storedIndices))
	for position, storedIndex := range storedIndices {
		level, index := tlog.SplitStoredHashIndex(storedIndex)
		offset := uint64(index) - getFirstIndex(w.start, level)
		if offset >= uint64(len(w.levels[level])) {
			return nil, fmt.Errorf("the window from %d to %d lacks subtree %d of level %d", w.start, w.size, index, level)
		}
		hashes[position] = w.levels[level][offset]
	}
	return hashes, nil
}

// ProveBatchInclusion is Certified.ProveBatchInclusion for the checkpoint of size entries.
func (w *Window) ProveBatchInclusion(size uint64, indices []uint64) (record.Proof, error) {
	return proveBatchInclusion(w, size, indices)
}

// ProveConsistency returns the root of oldSize entries, and the proof that the checkpoint of size entries extends it.
func (w *Window) ProveConsistency(size, oldSize uint64) (oldRoot tlog.Hash, _ record.Proof, err error) {
	if oldRoot, err = tlog.TreeHash(int64(oldSize), w); err != nil {
		return oldRoot, nil, err
	}
	hashes, err := tlog.ProveTree(int64(size), int64(oldSize), w)
	return oldRoot, record.NewProof(hashes), err
}
