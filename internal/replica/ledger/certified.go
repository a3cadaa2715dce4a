package ledger

import (
	"cmp"
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// Prover is a *View or a *CertifiedLog. It proves against its own checkpoint.
type Prover interface {
	ProveConsistency(oldSize uint64) (record.Proof, error)
}

// CertifiedLog proves entries against a certified checkpoint. It is immutable and safe for concurrent use.
type CertifiedLog struct {
	*validity.CertifiedCheckpoint
	view *View
}

// NewCertifiedLog requires a view that extends checkpoint.
func NewCertifiedLog(view *View, checkpoint *validity.CertifiedCheckpoint) *CertifiedLog {
	return &CertifiedLog{checkpoint, view}
}

// GetView returns a view that extends the checkpoint.
func (l *CertifiedLog) GetView() *View { return l.view }

// AttachCheckpoint is NewCertifiedLog for the view.
func (v *View) AttachCheckpoint(checkpoint *validity.CertifiedCheckpoint) *CertifiedLog {
	return NewCertifiedLog(v, checkpoint)
}

// ComputePrefixCheckpoint returns the unsigned checkpoint of the view's first size entries.
func (v *View) ComputePrefixCheckpoint(size uint64) (*record.Checkpoint, error) {
	if size == 0 || size > v.Size {
		return nil, fmt.Errorf("checkpoint of size %d in a ledger of size %d: %w", size, v.Size, ErrNotFound)
	}
	root, err := tlog.TreeHash(int64(size), tlog.HashReaderFunc(v.readStoredHashes))
	return &record.Checkpoint{Size: size, Root: [32]byte(root)}, err
}

// ProveEntry returns the entry at index with its proof, for validity.VerifyCertified.
func (l *CertifiedLog) ProveEntry(index uint64) (*record.CertifiedEntry, error) {
	proof, err := l.ProveInclusion(index)
	if err != nil {
		return nil, err
	}
	entry, err := l.view.GetEntry(index)
	return &record.CertifiedEntry{Checkpoint: *l.GetSigned(), Index: index, Entry: entry, Proof: proof}, err
}

// ProveInclusion returns the proof that the checkpoint contains the entry at index.
func (l *CertifiedLog) ProveInclusion(index uint64) (record.Proof, error) {
	return l.view.ProvePrefixInclusion(l.GetSize(), index)
}

// ProveConsistency returns the proof that the checkpoint extends the one of oldSize entries.
func (l *CertifiedLog) ProveConsistency(oldSize uint64) (record.Proof, error) {
	return l.view.proveConsistency(l.GetSize(), oldSize)
}

// ProveBatchInclusion returns one proof for indices, which ascend and are below the checkpoint's size.
func (l *CertifiedLog) ProveBatchInclusion(indices []uint64) (proof record.Proof, err error) {
	skipLeaf := func() (unused tlog.Hash) { return unused }
	record.FoldTree(0, l.GetSize(), indices, skipLeaf, func(start, end uint64) tlog.Hash {
		hash, readErr := l.view.computeRangeHash(start, end)
		proof, err = append(proof, hash[:]...), cmp.Or(err, readErr)
		return hash
	})
	return proof, err
}

// computeRangeHash returns the hash of a subtree, which is incomplete only at the right edge of its tree.
func (v *View) computeRangeHash(start, end uint64) (tlog.Hash, error) {
	level := bits.Len64(end-start) - 1
	left, err := v.readStoredHashes([]int64{tlog.StoredHashIndex(level, int64(start>>level))})
	if err != nil {
		return tlog.Hash{}, err
	}
	if start+1<<level == end {
		return left[0], nil
	}
	right, err := v.computeRangeHash(start+1<<level, end)
	return tlog.NodeHash(left[0], right), err
}
