package message

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// DeliveryMark is part of a small query that precedes a resend, and of its receipt. Links keep the order, so the
// receipt shows that neither the earlier copies nor their answers are still in transit. See journal/thin-links.md.
// It is the number of copies that precede the query, modulo 256.
type DeliveryMark uint8

// SegmentQuery (from a follower) asks a witness for a SegmentAcknowledgement, or else for a SegmentReceipt.
type SegmentQuery struct {
	HeaderDigest protocol.Digest
	Mark         DeliveryMark
}

// Transcode implements wire.Value.
func (m *SegmentQuery) Transcode(c *wire.Codec) {
	c.Fixed(m.HeaderDigest[:])
	wire.Uint(c, &m.Mark)
}

// SegmentReceipt responds to a SegmentQuery if the witness lacks the piece.
type SegmentReceipt struct{ SegmentQuery }

// DisputeQuery (from a runner) asks an operator for a DisputeReceipt.
type DisputeQuery struct {
	SessionID protocol.SessionID
	Mark      DeliveryMark
}

// Transcode implements wire.Value.
func (m *DisputeQuery) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	wire.Uint(c, &m.Mark)
}

// DisputeReceipt responds to a DisputeQuery, whether or not the operator knows the session.
type DisputeReceipt struct{ DisputeQuery }

// SigningQuery (from a coordinator) asks a holder for a SigningReceipt.
type SigningQuery struct {
	RunID RunID
	Mark  DeliveryMark
}

// Transcode implements wire.Value.
func (m *SigningQuery) Transcode(c *wire.Codec) {
	c.Fixed(m.RunID[:])
	wire.Uint(c, &m.Mark)
}

// SigningReceipt responds to a SigningQuery, whether or not the holder knows the run.
type SigningReceipt struct{ SigningQuery }

// GetRunID implements RunMessage.
func (m *SigningReceipt) GetRunID() RunID { return m.RunID }

// ResendGuard is a sender's state for one segment, session or run. It allows one resend per query, and none
// while a copy is in transit. The zero value has sent nothing.
type ResendGuard struct {
	mark      DeliveryMark
	isQueried bool
}

// RecordCopy must accompany each copy. It invalidates the receipts of earlier queries.
func (g *ResendGuard) RecordCopy() { g.mark, g.isQueried = g.mark+1, false }

// RecordQuery returns the mark of a query. Queries may be repeated.
func (g *ResendGuard) RecordQuery() DeliveryMark {
	g.isQueried = true
	return g.mark
}

// AllowsResend reports whether a receipt with mark answers a query that has followed the last copy.
func (g *ResendGuard) AllowsResend(mark DeliveryMark) bool { return g.isQueried && mark == g.mark }
