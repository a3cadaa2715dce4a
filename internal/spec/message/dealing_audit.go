package message

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// UnusedDealings (from a coordinator) gives a replica dealings that have reached neither a certificate nor a dispute.
type UnusedDealings struct {
	SessionID protocol.SessionID
	Dealings  []protocol.Dealing
}

// Transcode implements wire.Value.
func (m *UnusedDealings) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	wire.List(c, &m.Dealings, protocol.MaxCommitteeSize)
}

// DealingAuditRequest (from any replica) asks a member of a closed session to check its shares of dealings that are in
// no key. Descriptor needs no signature, because that of each header covers it.
type DealingAuditRequest struct {
	Descriptor     protocol.Descriptor
	ExchangeProofs protocol.ExchangeProofs
	Dealings       []protocol.Dealing
}

// Transcode implements wire.Value.
func (m *DealingAuditRequest) Transcode(c *wire.Codec) {
	m.Descriptor.Transcode(c)
	m.ExchangeProofs.Transcode(c)
	wire.ListFunc(c, &m.Dealings, protocol.MaxCommitteeSize, transcodeHintedDealing)
}

// DealingAuditResponse says that the member has checked the dealings of Dealers, and has synced any evidence.
type DealingAuditResponse struct {
	SessionID protocol.SessionID
	Dealers   protocol.IndexSet
}

// Transcode implements wire.Value.
func (m *DealingAuditResponse) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	wire.Uint(c, &m.Dealers)
}
