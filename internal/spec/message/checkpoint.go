package message

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// CheckpointSignature is a replica's signature of a checkpoint that it has synced and knows to be witnessed. Its
// receiver signs the same size once that is true of it too, and sends its signature to all replicas.
type CheckpointSignature struct {
	Size      uint64
	Root      protocol.Digest
	Signature signature.Signature
	// IsRepeated asks a receiver that has already signed this size to send its signature again.
	IsRepeated bool
}

// Transcode implements wire.Value.
func (m *CheckpointSignature) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Size)
	c.Fixed(m.Root[:])
	c.Fixed(m.Signature[:])
	c.Bool(&m.IsRepeated)
}

// CheckpointRequest asks a replica or a witness for a RelayedCheckpoint of at least MinSize entries, if it has one.
type CheckpointRequest struct{ MinSize uint64 }

// Transcode implements wire.Value.
func (m *CheckpointRequest) Transcode(c *wire.Codec) { wire.Uint(c, &m.MinSize) }

// RelayedCheckpoint is the sender's largest certified checkpoint.
type RelayedCheckpoint struct{ record.Checkpoint }

// RootComparison has the root of a prefix of the sender's ledger. It is not signed, because that prefix can belong to
// a branch that no witness has stored.
type RootComparison struct {
	Size uint64
	Root protocol.Digest
	// IsResponse is set if the sender has found that the receiver's root of Size differs.
	IsResponse bool
}

// Transcode implements wire.Value.
func (m *RootComparison) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Size)
	c.Fixed(m.Root[:])
	c.Bool(&m.IsResponse)
}
