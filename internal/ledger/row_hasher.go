package ledger

import (
	"bytes"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
)

// RowHasher computes the checkpoint of a store from its entries alone, in constant memory.
type RowHasher struct{ view View }

// NewRowHasher returns a hasher that holds the genesis record.
func NewRowHasher(genesisDigest protocol.Digest) (*RowHasher, error) {
	h := &RowHasher{View{head: head{genesisDigest: genesisDigest, Size: 1}}}
	return h, h.view.loadFrontier()
}

// AddRow takes the store's rows in key order. It fails if an entry is missing or repeated.
func (h *RowHasher) AddRow(key, value []byte) error {
	if !bytes.HasPrefix(key, tableEntries.newKey(nil)) {
		return nil
	}
	if !bytes.Equal(key, tableEntries.newIndexKey(h.view.Size)) {
		return fmt.Errorf("an entry has the key %x, expected ledger index %d", key, h.view.Size)
	}
	_, err := h.view.frontier.appendLeaf(h.view.Size, value)
	h.view.Size++
	return err
}

// ComputeCheckpoint returns the unsigned checkpoint of the entries so far.
func (h *RowHasher) ComputeCheckpoint() *record.Checkpoint { return h.view.ComputeCheckpoint() }
