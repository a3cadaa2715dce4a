package message

import "github.com/fuller-keyforge/keyforge/internal/wire"

// LoadRequest (from the leader) asks a node for a LoadReport. It goes only to nodes that support protocol version 4.
type LoadRequest struct {
	// SendTime is on the leader's monotonic clock, in nanoseconds.
	SendTime uint64
	// IsBusy is the leader's conclusion from the earlier reports.
	IsBusy bool
}

// Transcode implements wire.Value.
func (m *LoadRequest) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.SendTime)
	c.Bool(&m.IsBusy)
}

// LoadReport answers a LoadRequest at once, so it also measures the round trip.
type LoadReport struct {
	SendTime uint64
	// UtilizationPercent is the sender's CPU utilization since its previous report.
	UtilizationPercent uint8
}

// Transcode implements wire.Value.
func (m *LoadReport) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.SendTime)
	wire.Uint(c, &m.UtilizationPercent)
}
