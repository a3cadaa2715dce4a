package message

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// SegmentProposal (from the leader) asks a follower to recompute and sign Header, and to send the segment's pieces.
type SegmentProposal struct {
	Header    segment.Header
	Signature signature.Signature
	// Senders holds the followers, by index in the genesis plus 1, that divide the witnesses for the first transmission.
	// If it is empty, each follower sends to every witness.
	Senders protocol.IndexSet
}

// Transcode implements wire.Value.
func (m *SegmentProposal) Transcode(c *wire.Codec) {
	m.Header.Transcode(c)
	c.Fixed(m.Signature[:])
	wire.Uint(c, &m.Senders)
}

// WitnessedPrefix tells the other replicas which entries of its ledger the sender knows to be witnessed.
type WitnessedPrefix struct {
	// Term is the RestartTerm of the sender's latest recovery, or 0.
	Term uint64
	End  segment.Boundary
	// IsCurrent is set once the sender has passed the check after its start.
	IsCurrent bool
	// ConfirmedSize is the size at which the sender's process first knew that its ledger was not rolled back, or 0.
	ConfirmedSize uint64
	// AwaitsWitnesses is set while the sender has sent a segment that is not witnessed. It affects only diagnoses.
	AwaitsWitnesses bool
	// RequiredSize asks the leader to have that many entries witnessed without delay.
	RequiredSize uint64
	// Timestamp is opaque to the receiver. ReceivedTimestamp is the receiver's latest one on this link, or 0.
	Timestamp, ReceivedTimestamp uint64
	// LeaseNanoseconds is the remainder of the sender's read lease, which holds in RaftTerm.
	LeaseNanoseconds, RaftTerm uint64
}

// Transcode implements wire.Value.
func (m *WitnessedPrefix) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Term)
	m.End.Transcode(c)
	c.Bool(&m.IsCurrent)
	wire.Uint(c, &m.ConfirmedSize)
	c.Bool(&m.AwaitsWitnesses)
	wire.Uint(c, &m.RequiredSize)
	wire.Uint(c, &m.Timestamp)
	wire.Uint(c, &m.ReceivedTimestamp)
	wire.Uint(c, &m.LeaseNanoseconds)
	wire.Uint(c, &m.RaftTerm)
}
