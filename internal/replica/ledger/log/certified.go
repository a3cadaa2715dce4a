package log

import (
	"cmp"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"golang.org/x/mod/sumdb/tlog"
)

// Prover is a *Log or a *Certified. It proves against its own checkpoint.
type Prover interface {
	ProveConsistency(oldSize uint64) (record.Proof, error)
}

// Certified proves entries against a certified checkpoint. It is immutable and safe for concurrent use.
type Certified struct {
	*validity.CertifiedCheckpoint
	log *Log
}

// NewCertified requires a log that extends checkpoint.
func NewCertified(log *Log, checkpoint *validity.CertifiedCheckpoint) Certified {
	return Certified{checkpoint, log}
}

// ProveEntry returns the entry at index with its proof, for validity.VerifyCertified.
func (c *Certified) ProveEntry(index uint64) (*record.CertifiedEntry, error) {
	proof, err := c.ProveInclusion(index)
	if err != nil {
		return nil, err
	}
	entry, err := c.log.GetEntry(index)
	return &record.CertifiedEntry{Checkpoint: *c.GetSigned(), Index: index, Entry: entry, Proof: proof}, err
}

// ProveInclusion returns the proof that the checkpoint contains the entry at index.
func (c *Certified) ProveInclusion(index uint64) (record.Proof, error) {
	return c.log.ProvePrefixInclusion(c.GetSize(), index)
}

// ProveConsistency returns the proof that the checkpoint extends the one of oldSize entries.
func (c *Certified) ProveConsistency(oldSize uint64) (record.Proof, error) {
	return c.log.ProvePrefixConsistency(c.GetSize(), oldSize)
}

// ProveBatchInclusion returns one proof for indices, which ascend and are below the checkpoint's size.
func (c *Certified) ProveBatchInclusion(indices []uint64) (record.Proof, error) {
	return proveBatchInclusion(tlog.HashReaderFunc(c.log.readStoredHashes), c.GetSize(), indices)
}

func proveBatchInclusion(hashes tlog.HashReader, size uint64, indices []uint64) (proof record.Proof, err error) {
	skipLeaf := func() (unused tlog.Hash) { return unused }
	record.FoldTree(0, size, indices, skipLeaf, func(start, end uint64) tlog.Hash {
		hash, readErr := computeRangeHash(hashes, start, end)
		proof, err = append(proof, hash[:]...), cmp.Or(err, readErr)
		return hash
	})
	return proof, err
}
