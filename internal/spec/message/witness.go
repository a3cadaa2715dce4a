package message

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// SegmentPiece (from a replica or its worker) asks a witness to store its piece of a segment.
type SegmentPiece struct {
	Header segment.SignedHeader
	Piece  segment.Piece
}

// Transcode implements wire.Value.
func (m *SegmentPiece) Transcode(c *wire.Codec) {
	m.Header.Transcode(c)
	m.Piece.Transcode(c)
}

// SegmentAcknowledgement says that a witness has synced a piece. It goes to all replicas, or to the sender of a
// repeated SegmentPiece.
type SegmentAcknowledgement struct {
	HeaderDigest protocol.Digest
}

// Transcode implements wire.Value.
func (m *SegmentAcknowledgement) Transcode(c *wire.Codec) { c.Fixed(m.HeaderDigest[:]) }

// ConsistencyRequest (from a witness) asks the sender of a SegmentPiece to prove that its ledger of NewSize extends
// that of OldSize. One is the witness's head, and the other is the end of the segment.
type ConsistencyRequest struct{ OldSize, NewSize uint64 }

// Transcode implements wire.Value.
func (m *ConsistencyRequest) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.OldSize)
	wire.Uint(c, &m.NewSize)
}

// ConsistencyProof responds to a ConsistencyRequest. A replica whose ledger is too short does not respond.
type ConsistencyProof struct {
	ConsistencyRequest
	Proof record.Proof
}

// Transcode implements wire.Value.
func (m *ConsistencyProof) Transcode(c *wire.Codec) {
	m.ConsistencyRequest.Transcode(c)
	c.Bytes((*[]byte)(&m.Proof), record.MaxProofSize)
}

// WitnessState describes a witness's store.
type WitnessState struct {
	// Term is the highest term of a fence or a segment that the witness has accepted.
	Term uint64
	// Head is the largest end of a segment of Term. It is zero if Term has none.
	Head segment.Boundary
	// FirstPosition limits the witness's denials: the store holds every segment that the witness has acknowledged and
	// whose term and End.Size exceed it. It is nil while the witness denies nothing.
	FirstPosition *segment.Position
}

// Covers reports whether the witness can deny the segments that hold the entry at position.
func (s *WitnessState) Covers(position segment.Position) bool {
	return s.FirstPosition != nil && position.Compare(*s.FirstPosition) >= 0
}

// Transcode implements wire.Value.
func (s *WitnessState) Transcode(c *wire.Codec) {
	wire.Uint(c, &s.Term)
	s.Head.Transcode(c)
	wire.Optional(c, &s.FirstPosition)
}

// HeadRequest (from a replica) asks a witness for a HeadReport.
type HeadRequest struct{ Nonce uint64 }

// Transcode implements wire.Value.
func (m *HeadRequest) Transcode(c *wire.Codec) { wire.Uint(c, &m.Nonce) }

// HeadReport responds to a HeadRequest, and again once the store has become anchored. With a zero Nonce, it refuses a
// SegmentPiece of an earlier term.
type HeadReport struct {
	Nonce uint64
	// WitnessState has the checkpoint of the first position as its Head, if that is of Term and exceeds every segment.
	WitnessState
	// IsAnchored is set if the store has a first position. Otherwise it is new, emptied or damaged, and the witness may
	// have acknowledged segments beyond Head.
	IsAnchored bool
	// Pinned is the operator's pinned checkpoint, or zero. PinnedTerm is that of the last lossy recovery that it follows.
	Pinned     segment.Boundary
	PinnedTerm uint64
	// RetainedPosition is the earlier of FirstPosition and the start of the oldest stored piece, or nil. It shows how old
	// a backup the witness can complete, and affects only the status.
	RetainedPosition *segment.Position
	// IsFailing is set while the witness cannot write to its store.
	IsFailing bool
}

// Transcode implements wire.Value.
func (m *HeadReport) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Nonce)
	m.WitnessState.Transcode(c)
	c.Bool(&m.IsAnchored)
	m.Pinned.Transcode(c)
	wire.Uint(c, &m.PinnedTerm)
	wire.Optional(c, &m.RetainedPosition)
	c.Bool(&m.IsFailing)
}

// LedgerSizeRequest is sent to every replica by an operator whose witness store has no first position.
type LedgerSizeRequest struct{ Nonce uint64 }

// Transcode implements wire.Value.
func (m *LedgerSizeRequest) Transcode(c *wire.Codec) { wire.Uint(c, &m.Nonce) }

// LedgerSizeResponse responds to the LedgerSizeRequest with Nonce.
type LedgerSizeResponse struct {
	Nonce uint64
	// Term is the RestartTerm of the replica's latest recovery, or 0.
	Term uint64
	// Checkpoint is certified, and covers every entry that was witnessed in Term when the request arrived.
	Checkpoint record.Checkpoint
}

// Transcode implements wire.Value.
func (m *LedgerSizeResponse) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Nonce)
	wire.Uint(c, &m.Term)
	m.Checkpoint.Transcode(c)
}
