package message

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// MaxPadListLength limits the orders of a PadOrders and the batches of a PadDelivery.
	MaxPadListLength = 1024
	// MaxPadRecipientCount limits a PadRecipientList.
	MaxPadRecipientCount = 8192
)

// PadScope selects one of a dealer's epochs, and a curve.
type PadScope struct {
	Epoch uint32
	Curve group.ID
}

// Transcode implements wire.Value.
func (s *PadScope) Transcode(c *wire.Codec) {
	wire.Uint(c, &s.Epoch)
	wire.Uint(c, &s.Curve)
}

// PadRecipientQuery (from a dealer) asks a replica whose pads other dealers have needed.
type PadRecipientQuery struct {
	// Scope is only repeated in the response.
	Scope PadScope
	// StartIndex is a position in that replica's list.
	StartIndex uint64
}

// Transcode implements wire.Value.
func (m *PadRecipientQuery) Transcode(c *wire.Codec) {
	m.Scope.Transcode(c)
	wire.Uint(c, &m.StartIndex)
}

// PadRecipientList responds to a PadRecipientQuery. A false one only wastes pads.
type PadRecipientList struct {
	// Next is the query that continues the list.
	Next PadRecipientQuery
	// Recipients have no encryption keys.
	Recipients []protocol.Member
}

// Transcode implements wire.Value.
func (m *PadRecipientList) Transcode(c *wire.Codec) {
	m.Next.Transcode(c)
	wire.List(c, &m.Recipients, MaxPadRecipientCount)
}

// PadOrder names consecutive pads of one of its sender's streams.
type PadOrder struct {
	Scope          PadScope
	Recipient      protocol.OperatorID
	RecipientEpoch uint32
	Start, Count   uint32
	// IsPrefetch is set if no justification has needed the stream.
	IsPrefetch bool
}

// Transcode implements wire.Value.
func (o *PadOrder) Transcode(c *wire.Codec) {
	o.Scope.Transcode(c)
	wire.Uint(c, &o.Recipient)
	wire.Uint(c, &o.RecipientEpoch)
	wire.Uint(c, &o.Start)
	wire.Uint(c, &o.Count)
	c.Bool(&o.IsPrefetch)
}

// PadOrders (from a dealer) asks a replica to obtain signed pads from their recipients.
type PadOrders struct {
	Nonce  protocol.PadNonce
	Orders []PadOrder
}

// Transcode implements wire.Value.
func (m *PadOrders) Transcode(c *wire.Codec) {
	c.Fixed(m.Nonce[:])
	wire.List(c, &m.Orders, MaxPadListLength)
}

// PadCommitmentRequest (from a replica) passes several dealers' orders to their recipient. Silence makes draws skip it.
type PadCommitmentRequest struct {
	RequestID uint64
	// Epoch is the recipient's.
	Epoch  uint32
	Ranges []protocol.PadRange
}

// Transcode implements wire.Value.
func (m *PadCommitmentRequest) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.RequestID)
	wire.Uint(c, &m.Epoch)
	wire.List(c, &m.Ranges, protocol.MaxPadRangeCount)
}

// PadCommitmentResponse responds to a PadCommitmentRequest.
type PadCommitmentResponse struct {
	RequestID   uint64
	Commitments protocol.PadCommitments
}

// Transcode implements wire.Value.
func (m *PadCommitmentResponse) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.RequestID)
	m.Commitments.Transcode(c)
}

// PadDelivery (from a replica) carries the batches that a dealer has ordered.
type PadDelivery struct{ Batches []protocol.PadBatch }

// Transcode implements wire.Value.
func (m *PadDelivery) Transcode(c *wire.Codec) { wire.List(c, &m.Batches, MaxPadListLength) }
