package segment

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// SignerCount replicas sign a header, so that one of them is correct.
	SignerCount = 2
	// MaxPlaintextSize is the size limit of a segment's encoded entries. It exceeds the entry of the largest command.
	MaxPlaintextSize = 4<<20 + 4<<10
	// MaxPieceSize is the size limit of Piece.Data.
	MaxPieceSize = MaxPlaintextSize + encryptionOverhead

	formatVersion = 1
)

// Boundary is an unsigned checkpoint: the size and the Merkle root of a prefix of the ledger.
type Boundary struct {
	Size uint64          `json:"size"`
	Root protocol.Digest `json:"root"`
}

// NewBoundary returns the size and the root of checkpoint.
func NewBoundary(checkpoint *record.Checkpoint) Boundary {
	return Boundary{Size: checkpoint.Size, Root: checkpoint.Root}
}

// GetCheckpoint returns the boundary as a checkpoint without approvals.
func (b Boundary) GetCheckpoint() *record.Checkpoint {
	return &record.Checkpoint{Size: b.Size, Root: b.Root}
}

// Transcode implements wire.Value.
func (b *Boundary) Transcode(c *wire.Codec) {
	wire.Uint(c, &b.Size)
	c.Fixed(b.Root[:])
}

// Header describes the segment of the entries from index Start.Size to End.Size - 1.
type Header struct {
	ClusterID protocol.ClusterID
	// Term is the RestartTerm of the signers' latest recovery, or 0.
	Term          uint64
	Start, End    Boundary
	PlaintextSize uint32
	// PieceCount and DataPieceCount are the WitnessCount and the DataPieceCount of the set's Quorum.
	PieceCount, DataPieceCount uint8
	// PieceRoot is the RFC 9162 Merkle tree hash of the pieces. A leaf is WitnessKey and the SHA-256 hash of Data.
	PieceRoot protocol.Digest
}

// Transcode implements wire.Value.
func (h *Header) Transcode(c *wire.Codec) {
	c.Version(formatVersion)
	c.Fixed(h.ClusterID[:])
	wire.Uint(c, &h.Term)
	h.Start.Transcode(c)
	h.End.Transcode(c)
	wire.Uint(c, &h.PlaintextSize)
	wire.Uint(c, &h.PieceCount)
	wire.Uint(c, &h.DataPieceCount)
	c.Fixed(h.PieceRoot[:])
}

// ComputeDigest returns what replicas sign and witnesses acknowledge.
func (h *Header) ComputeDigest() protocol.Digest {
	return protocol.ComputeDigest("segment-header", wire.Encode(h))
}

// Validate checks the ranges of the header's numbers. No segment holds the genesis entry.
func (h *Header) Validate() error {
	switch {
	case h.Start.Size == 0 || h.Start.Size >= h.End.Size || h.End.Size > record.MaxLedgerSize:
		return fmt.Errorf("the segment spans the ledger sizes %d to %d, expected 0 < start < end <= 2^56", h.Start.Size,
			h.End.Size)
	case h.PlaintextSize == 0 || h.PlaintextSize > MaxPlaintextSize:
		return fmt.Errorf("the segment has %d bytes, expected 1 to %d", h.PlaintextSize, MaxPlaintextSize)
	case h.DataPieceCount == 0 || h.DataPieceCount > h.PieceCount || h.PieceCount > MaxWitnessCount:
		return fmt.Errorf("the segment has %d data pieces among %d pieces, expected 1 <= data pieces <= pieces <= %d",
			h.DataPieceCount, h.PieceCount, MaxWitnessCount)
	}
	return nil
}

// GetPieceSize returns the length of each piece's Data. The header must be valid.
func (h *Header) GetPieceSize() int {
	return (h.getCiphertextSize() + int(h.DataPieceCount) - 1) / int(h.DataPieceCount)
}

func (h *Header) getCiphertextSize() int { return int(h.PlaintextSize) + encryptionOverhead }

// SignedHeader is a header with the signatures of its digest by replicas' identity keys.
type SignedHeader struct {
	Header
	// Approvals are in ascending signer order.
	Approvals []protocol.Approval
}

// Transcode implements wire.Value.
func (s *SignedHeader) Transcode(c *wire.Codec) {
	s.Header.Transcode(c)
	wire.List(c, &s.Approvals, SignerCount)
}

// Verify checks that the header is valid, belongs to the cluster of authority, and that SignerCount replicas signed it
// with their keys in authority.
func (s *SignedHeader) Verify(authority *protocol.Authority) error {
	if err := s.Validate(); err != nil {
		return err
	}
	if s.ClusterID != authority.Genesis.ClusterID {
		return fmt.Errorf("the segment belongs to cluster %s, expected %s", s.ClusterID, authority.Genesis.ClusterID)
	}
	if err := authority.VerifyReplicaApprovals(SignerCount, s.ComputeDigest(), s.Approvals); err != nil {
		return fmt.Errorf("segment from size %d to %d: %w", s.Start.Size, s.End.Size, err)
	}
	return nil
}
