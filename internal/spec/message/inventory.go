package message

import (
	"cmp"
	"math"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// MaxInventoryCount limits the entries of an Inventory. In a pool of 300 it covers 40 hours at 4,000 keys per hour.
const MaxInventoryCount = 1 << 14

// ClosingGeneration is the generation of an InventoryEntry that reports the closing of the key's vault. Operators know
// of closings from protocol version 4.
const ClosingGeneration = math.MaxUint32

// InventoryRequest asks an operator which of its shares stem from ledger index StartIndex or later, or are
// known to be missing from the ledger.
type InventoryRequest struct {
	StartIndex uint64
	// RequestsBranch asks for Inventory.Branch, from protocol version 5. No other message repeats it.
	RequestsBranch bool
}

// Transcode implements wire.Value.
func (m *InventoryRequest) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.StartIndex)
	transcodeSuffixFlag(c, &m.RequestsBranch)
}

// transcodeSuffixFlag transcodes the last field of a message, which is omitted if it is false.
func transcodeSuffixFlag(c *wire.Codec, flag *bool) {
	if c.HasSuffix(*flag) {
		if c.Bool(flag); !*flag {
			c.Fail("the flag in the suffix of a message is false, expected true or no suffix")
		}
	}
}

// InventoryEntry names one generation of a key.
type InventoryEntry struct {
	// PublicKey holds the bytes of the RFC 9591 encoding.
	PublicKey  string
	Generation uint32
	// LedgerIndex is 0 if the session's outcome did not reach the operator.
	LedgerIndex uint64
}

// Transcode implements wire.Value.
func (e *InventoryEntry) Transcode(c *wire.Codec) {
	c.String(&e.PublicKey, maxPublicKeySize)
	wire.Uint(c, &e.Generation)
	wire.Uint(c, &e.LedgerIndex)
}

// Inventory responds to an InventoryRequest. It is truncated if it has MaxInventoryCount entries.
type Inventory struct {
	Request InventoryRequest
	Entries []InventoryEntry
	// Branch is set if the request asked for it.
	Branch *InventoryBranch
}

// Transcode implements wire.Value.
func (m *Inventory) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Request.StartIndex)
	wire.List(c, &m.Entries, MaxInventoryCount)
	if c.HasSuffix(m.Branch != nil) {
		if wire.Optional(c, &m.Branch); m.Branch == nil {
			c.Fail("an inventory has a suffix without a branch")
		}
	}
}

// InventoryBranch describes the ledger that an operator follows.
type InventoryBranch struct {
	// RestartTerm is that of its latest recovery, or 0. PinnedSize is that of the operator's certified checkpoint.
	RestartTerm, PinnedSize uint64
	// AbandonedIndices holds the indices in Inventory.Entries of the records that an earlier recovery has lost.
	AbandonedIndices []uint32
	// BackupRoot is that of the retained backup record, which follows the recovery with BackupRestartTerm.
	BackupRoot        protocol.Digest
	BackupRestartTerm uint64
}

// Transcode implements wire.Value.
func (b *InventoryBranch) Transcode(c *wire.Codec) {
	wire.Uint(c, &b.RestartTerm)
	wire.Uint(c, &b.PinnedSize)
	wire.UintList(c, &b.AbandonedIndices, MaxInventoryCount)
	c.Fixed(b.BackupRoot[:])
	wire.Uint(c, &b.BackupRestartTerm)
}

// MaxOffsetCount limits the elements of an OffsetRequest.
const MaxOffsetCount = 256

// TranscriptNotice gives a member its excerpt of a disputed session, without the offset, before the leader proposes
// its key record. A member of a unanimous session knows the transcript from its endorsement.
type TranscriptNotice struct {
	SessionID protocol.SessionID
	Excerpt   protocol.Excerpt
}

// Transcode implements wire.Value.
func (m *TranscriptNotice) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	m.Excerpt.Transcode(c)
}

// TranscriptDraft gives the leader the unverified transcript of a runner's draft, from protocol version 5.
type TranscriptDraft struct {
	SessionID  protocol.SessionID
	Transcript protocol.Transcript
}

// Transcode implements wire.Value.
func (m *TranscriptDraft) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	m.Transcript.Transcode(c)
}

// TranscriptReceipt reports that a member has synced its share of a TranscriptNotice, from protocol version 5.
type TranscriptReceipt struct {
	SessionID protocol.SessionID
	// Digest is the result of protocol.ComputeExcerptDigest.
	Digest protocol.Digest
}

// Transcode implements wire.Value.
func (m *TranscriptReceipt) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	c.Fixed(m.Digest[:])
}

// OffsetRequest asks the sender of an InventoryRequest for the offsets of sessions whose outcomes never arrived.
type OffsetRequest struct {
	Request InventoryRequest
	Inputs  []protocol.OffsetInput
	// SessionIDs has one element per input.
	SessionIDs []protocol.SessionID
	// VRFKeys holds each input's protocol.Descriptor.VRFKey. It is empty if all are zero, as before protocol version 5.
	VRFKeys []signature.PublicKey
}

// GetVRFKey returns the key that proves the offset of Inputs[index], which is latest's if the session names none.
func (m *OffsetRequest) GetVRFKey(index int, latest *protocol.Authority) signature.PublicKey {
	if index < len(m.VRFKeys) {
		return cmp.Or(m.VRFKeys[index], latest.VRFKey)
	}
	return latest.VRFKey
}

// Transcode implements wire.Value.
func (m *OffsetRequest) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Request.StartIndex)
	wire.List(c, &m.Inputs, MaxOffsetCount)
	wire.ListFunc(c, &m.SessionIDs, MaxOffsetCount, func(id *protocol.SessionID, c *wire.Codec) { c.Fixed(id[:]) })
	if c.HasSuffix(len(m.VRFKeys) > 0) {
		wire.ListFunc(c, &m.VRFKeys, MaxOffsetCount, func(key *signature.PublicKey, c *wire.Codec) { c.Fixed(key[:]) })
		if len(m.VRFKeys) == 0 {
			c.Fail("an offset request has an empty list of VRF keys")
		}
	}
}

// OffsetResponse responds to an OffsetRequest.
type OffsetResponse struct {
	Request InventoryRequest
	// Proofs has one element per input. It is zero for a session that a running ledger holds.
	Proofs []signature.VRFProof
}

// Transcode implements wire.Value.
func (m *OffsetResponse) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Request.StartIndex)
	wire.ListFunc(c, &m.Proofs, MaxOffsetCount, func(proof *signature.VRFProof, c *wire.Codec) { c.Fixed(proof[:]) })
}
