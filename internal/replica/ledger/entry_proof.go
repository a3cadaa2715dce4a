package ledger

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// EntryHasher computes checkpoints from entries alone, in constant memory. A copy is independent.
type EntryHasher struct {
	size     uint64
	frontier frontier
}

// NewEntryHasher returns a hasher that holds the view's entries.
func (v *View) NewEntryHasher() EntryHasher { return EntryHasher{v.Size, v.frontier} }

// NewEntryHasher returns a hasher that holds the genesis record.
func NewEntryHasher(genesis *protocol.Genesis) (hasher EntryHasher) {
	hasher.AddEntry((&View{head: head{genesisDigest: genesis.ComputeDigest()}}).encodeGenesisEntry())
	return hasher
}

// AddEntry appends an encoded record.
func (h *EntryHasher) AddEntry(entry []byte) {
	_, _ = h.frontier.appendLeaf(h.size, entry) // Fails only if the hash reader does.
	h.size++
}

// GetSize returns the number of entries.
func (h *EntryHasher) GetSize() uint64 { return h.size }

// ComputeCheckpoint returns the unsigned checkpoint of the entries.
func (h *EntryHasher) ComputeCheckpoint() *record.Checkpoint {
	root, _ := tlog.TreeHash(int64(h.size), &h.frontier) // Fails only if the hash reader does.
	return &record.Checkpoint{Size: h.size, Root: [32]byte(root)}
}

// CheckPrivateData fails if the entry's private data contradicts body, its decoded record. The record proves neither
// that its recovery data was released, nor an owner from before protocol version 3.
func (e *Entry) CheckPrivateData(body record.Body) (isProved bool, err error) {
	open, isOpen := body.(*record.Open)
	if needsOwner := isOpen && opensVault(open); needsOwner != (e.Owner != nil) {
		return false, errors.New("the entry lacks its owner, or has one although it opens no vault")
	}
	var expectedDigest protocol.Digest
	if issue, isIssue := body.(*record.Issue); isIssue {
		expectedDigest = getRecoveryDigest(&issue.Key)
	}
	if len(e.Recovery) > 0 {
		var recovery protocol.Recovery
		if wire.Decode(e.Recovery, &recovery) != nil || recovery.ComputeDigest() != expectedDigest {
			return false, fmt.Errorf("the recovery data does not have the digest %s", expectedDigest)
		}
	}
	if e.Owner != nil {
		return open.VaultHash == protocol.ComputeTenantVaultHash(e.Salt, e.Owner.Tenant, e.Owner.VaultID), nil
	}
	return len(e.Recovery) > 0 || expectedDigest == protocol.Digest{}, nil
}
