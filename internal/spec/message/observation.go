package message

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ObservationRequest tells a replica which operators the leader has found offline or lost.
type ObservationRequest struct {
	Absences []record.Transition
}

// Transcode implements wire.Value.
func (m *ObservationRequest) Transcode(c *wire.Codec) { wire.List(c, &m.Absences, record.MaxBatchSize) }

// ObservationResponse holds the part of an ObservationRequest that the sender has observed itself.
type ObservationResponse struct {
	record.Observation
}

// HeartbeatRequest asks an operator for one Heartbeat. Any replica may send it.
type HeartbeatRequest struct{}

// Transcode implements wire.Value.
func (*HeartbeatRequest) Transcode(*wire.Codec) {}

// DealProbe asks an operator whether it could deal with the epoch that draws name. Any replica may send it.
type DealProbe struct {
	Epoch       uint32
	ExchangeKey [32]byte
}

// Transcode implements wire.Value.
func (m *DealProbe) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Epoch)
	c.Fixed(m.ExchangeKey[:])
}

// DealProbeResponse answers a DealProbe. It proves nothing: a faulty operator can answer and still not deal.
type DealProbeResponse struct{}

// Transcode implements wire.Value.
func (*DealProbeResponse) Transcode(*wire.Codec) {}

// MaxRegistrationCount limits ReturnReport.Registrations.
const MaxRegistrationCount = 16

// ReturnReport is a follower's objection to whom draws skip. The lists ascend.
type ReturnReport struct {
	// Operators answer the sender, although its ledger shows them offline.
	Operators []protocol.OperatorID
	// RefusedOpenIndices are those of the open sessions whose keys the sender does not sign.
	RefusedOpenIndices []uint64
	// Registrations are valid first epochs that the sender's ledger lacks.
	Registrations []record.RegisterEpoch
}

// Transcode implements wire.Value.
func (m *ReturnReport) Transcode(c *wire.Codec) {
	wire.UintList(c, &m.Operators, record.MaxBatchSize)
	wire.UintList(c, &m.RefusedOpenIndices, record.MaxBatchSize)
	wire.List(c, &m.Registrations, MaxRegistrationCount)
}
