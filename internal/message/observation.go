package message

import (
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/wire"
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

// HeartbeatRequest asks an operator for one Heartbeat. Any replica may send it, from protocol version 3.
type HeartbeatRequest struct{}

// Transcode implements wire.Value.
func (*HeartbeatRequest) Transcode(*wire.Codec) {}
