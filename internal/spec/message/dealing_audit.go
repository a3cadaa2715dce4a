package message

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// UncheckedDealing is a dealing that some members may not have checked.
type UncheckedDealing struct {
	Dealing *protocol.Dealing
	// CheckedBy lists the members that have accepted or rejected Dealing. If those are all, it needs no body.
	CheckedBy protocol.IndexSet
}

// Transcode implements wire.Value.
func (d *UncheckedDealing) Transcode(c *wire.Codec) {
	if c.IsDecoding() {
		d.Dealing = new(protocol.Dealing)
	}
	transcodeHintedDealing(d.Dealing, c)
	wire.Uint(c, &d.CheckedBy)
}

// UnusedDealings (from a runner) gives its replica the unchecked dealings of a session that it has dropped.
type UnusedDealings struct {
	SessionID protocol.SessionID
	Dealings  []UncheckedDealing
}

// Transcode implements wire.Value.
func (m *UnusedDealings) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	wire.List(c, &m.Dealings, protocol.MaxCommitteeSize)
}

// DealingAuditRequest (from any replica or worker) asks a member to check its shares of dealings that are in no key.
// Descriptor needs no signature, because that of each header covers it.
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
	// LacksEpoch is set if the member has checked nothing, because its key file lacks the secret of its epoch.
	LacksEpoch bool
}

// Transcode implements wire.Value.
func (m *DealingAuditResponse) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	wire.Uint(c, &m.Dealers)
	c.Bool(&m.LacksEpoch)
}
