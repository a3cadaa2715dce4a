package message

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// MaxListedHeaderCount limits the headers of one HeaderList.
	MaxListedHeaderCount = 1024
	// PieceChunkSize is the length of every PieceChunk.Data but the last of a piece.
	PieceChunkSize = 512 << 10
	// MaxPendingReadCount limits the HeaderListRequest and PieceRequest messages of one replica that await their
	// responses at one witness. The witness drops further ones.
	MaxPendingReadCount = 64
)

// FenceRequest asks an operator to verify and sync a record.Fence. It may be repeated.
type FenceRequest struct{ Fence record.SignedAction }

// Transcode implements wire.Value.
func (m *FenceRequest) Transcode(c *wire.Codec) { m.Fence.Transcode(c) }

// FenceResponse responds to the FenceRequest of FenceTerm.
type FenceResponse struct {
	FenceTerm uint64
	// Refusal is empty if the operator has synced the fence, and WitnessState.Term is then FenceTerm. Otherwise it is
	// untrusted text that says why not.
	Refusal string
	WitnessState
	// Authority holds all authority changes that the operator knows. Listed headers can be signed by their keys.
	Authority AuthorityChanges
	// FirstCheckpoint is the certified checkpoint from which the store took its first position. Its Size is 0 if there
	// is none.
	FirstCheckpoint record.Checkpoint
	// LedgerTerm is the RestartTerm of the latest recovery with a loss that the operator has followed, or 0.
	LedgerTerm uint64
	// Checkpoint is the largest certified checkpoint of that ledger that the operator has verified. Its Size is 0 if
	// there is none. Its Approvals are empty if the operator lacks them. They can be those of replaced keys.
	Checkpoint record.Checkpoint
	// Recovery is the certified recovery of the highest term that the operator has stored, or nil.
	Recovery *record.CertifiedEntry
}

// Transcode implements wire.Value.
func (m *FenceResponse) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.FenceTerm)
	c.String(&m.Refusal, maxTextSize)
	m.WitnessState.Transcode(c)
	m.Authority.Transcode(c)
	m.FirstCheckpoint.Transcode(c)
	wire.Uint(c, &m.LedgerTerm)
	m.Checkpoint.Transcode(c)
	wire.Optional(c, &m.Recovery)
}

// HeaderListRequest asks a witness for one page of the stored headers, of any term, whose End.Size exceeds StartIndex.
type HeaderListRequest struct {
	// Term is that of the fence.
	Term       uint64
	StartIndex uint64
	// Cursor is 0, or the NextCursor of the previous page.
	Cursor uint64
}

// Transcode implements wire.Value.
func (m *HeaderListRequest) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Term)
	wire.Uint(c, &m.StartIndex)
	wire.Uint(c, &m.Cursor)
}

// ListedHeader is the header of a stored piece. One header can be listed more than once.
type ListedHeader struct {
	Header segment.SignedHeader
	// Location identifies the piece in a PieceRequest to the same witness.
	Location uint64
}

// Transcode implements wire.Value.
func (h *ListedHeader) Transcode(c *wire.Codec) {
	h.Header.Transcode(c)
	wire.Uint(c, &h.Location)
}

// HeaderList is one page of headers, in the order in which the witness stored them. A page may be empty.
//
// A witness whose synced term differs from Request.Term lists nothing, and has no FirstPosition. Reading a page can
// reveal damage, so the pages deny a segment only if the last one has IsComplete and each one covers it.
type HeaderList struct {
	Request HeaderListRequest
	WitnessState
	Headers    []ListedHeader
	NextCursor uint64
	IsComplete bool
}

// Transcode implements wire.Value.
func (m *HeaderList) Transcode(c *wire.Codec) {
	m.Request.Transcode(c)
	m.WitnessState.Transcode(c)
	wire.List(c, &m.Headers, MaxListedHeaderCount)
	wire.Uint(c, &m.NextCursor)
	c.Bool(&m.IsComplete)
}

// PieceRequest asks a witness for the PieceChunk at Offset of the piece at a ListedHeader's Location.
type PieceRequest struct {
	Location uint64
	Offset   uint32
}

// Transcode implements wire.Value.
func (m *PieceRequest) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Location)
	wire.Uint(c, &m.Offset)
}

// PieceChunk holds a part of an encoded segment.Piece of TotalSize bytes. TotalSize is 0 if the witness cannot read it.
type PieceChunk struct {
	PieceRequest
	TotalSize uint32
	Data      []byte
}

// Transcode implements wire.Value.
func (m *PieceChunk) Transcode(c *wire.Codec) {
	m.PieceRequest.Transcode(c)
	wire.Uint(c, &m.TotalSize)
	c.Bytes(&m.Data, PieceChunkSize)
}

// BackupNotice tells a replica the entries of the largest recorded backup that an operator has seen certified. It is
// zero for none. The last resort compares it with the ledger that it would continue.
type BackupNotice struct {
	Backup record.BackupPrefix
	// OldestEpoch is that of the oldest secret in the key file, or 0. It outlives the operator's data directory.
	OldestEpoch uint32
}

// Transcode implements wire.Value.
func (m *BackupNotice) Transcode(c *wire.Codec) {
	m.Backup.Transcode(c)
	wire.Uint(c, &m.OldestEpoch)
}
