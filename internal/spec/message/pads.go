package message

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// MaxPadListLength limits the orders of a PadOrders and the batches of a PadDelivery.
	MaxPadListLength = 1024
	// MaxPadRecipientCount limits a PadRecipientList.
	MaxPadRecipientCount = 8192
	// MaxPadEpochCount limits the epochs of a PadOperator. A dealer of an earlier one gets no pads.
	MaxPadEpochCount = 64
	maxPadPoolSize   = 1 << 20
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

// PadEpoch is an operator's epoch that is not retired.
type PadEpoch struct {
	Number      uint32
	ExchangeKey []byte
}

// Transcode implements wire.Value.
func (e *PadEpoch) Transcode(c *wire.Codec) {
	wire.Uint(c, &e.Number)
	c.Bytes(&e.ExchangeKey, maxPublicKeySize)
}

// PadOperator is what a relay of pads knows of an operator.
type PadOperator struct {
	SigningKey signature.PublicKey
	// IsDrawable is set if new committees can name the last of Epochs.
	IsRemoved, IsDrawable, IsOnline bool
	// Epochs holds the latest MaxPadEpochCount, in ascending order.
	Epochs []PadEpoch
}

// Transcode implements wire.Value.
func (o *PadOperator) Transcode(c *wire.Codec) {
	c.Fixed(o.SigningKey[:])
	c.Bool(&o.IsRemoved)
	c.Bool(&o.IsDrawable)
	c.Bool(&o.IsOnline)
	wire.List(c, &o.Epochs, MaxPadEpochCount)
}

// PadPool (from the leader) describes the pool to its worker with DutyPads.
type PadPool struct {
	// Revision is the size of the ledger that shows this pool.
	Revision uint64
	// Operators is indexed by operator ID.
	Operators []PadOperator
}

// Transcode implements wire.Value.
func (m *PadPool) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Revision)
	wire.List(c, &m.Operators, maxPadPoolSize)
}

// PadStatistics counts a relay's work.
type PadStatistics struct{ RelayedPads, RefusedOrders uint64 }

// Transcode implements wire.Value.
func (s *PadStatistics) Transcode(c *wire.Codec) {
	wire.Uint(c, &s.RelayedPads)
	wire.Uint(c, &s.RefusedOrders)
}
