package record

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Fork is the unverified proof that two certified checkpoints conflict.
type Fork struct {
	Smaller Checkpoint `json:"smaller"`
	Larger  Checkpoint `json:"larger"`
	// PrefixRoot is the root of the first Smaller.Size entries of Larger. It differs from Smaller.Root.
	PrefixRoot protocol.Digest `json:"prefix_root"`
	// ConsistencyProof leads from PrefixRoot to Larger.
	ConsistencyProof wire.Hex `json:"consistency_proof"`
}

// Transcode implements wire.Value.
func (f *Fork) Transcode(c *wire.Codec) {
	f.Smaller.Transcode(c)
	f.Larger.Transcode(c)
	c.Fixed(f.PrefixRoot[:])
	c.Bytes((*[]byte)(&f.ConsistencyProof), MaxProofSize)
}
