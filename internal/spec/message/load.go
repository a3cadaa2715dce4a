package message

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// LoadLifetime is how long a LoadRequest or a LoadReport describes the load.
const LoadLifetime = 1500 * time.Millisecond

// UnknownUtilization is reported by a node without a recent measurement.
const UnknownUtilization = 255

// LoadRequest (from the leader) asks a node for a LoadReport.
type LoadRequest struct {
	// SendTime is on the leader's monotonic clock, in nanoseconds.
	SendTime uint64
	// IsBusy is the leader's conclusion from the earlier reports. Only replicas use it.
	IsBusy bool
	// Limit is the leader's limit on sessions, at which the next leader starts.
	Limit uint16
}

// Transcode implements wire.Value.
func (m *LoadRequest) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.SendTime)
	c.Bool(&m.IsBusy)
	wire.Uint(c, &m.Limit)
}

// NewReport returns the answer of a node with the given CPU utilization, which is unknown if it is negative.
func (m *LoadRequest) NewReport(percent int) *LoadReport {
	if percent < 0 {
		percent = UnknownUtilization
	}
	return &LoadReport{SendTime: m.SendTime, UtilizationPercent: uint8(percent)}
}

// LoadReport answers a LoadRequest at once, so it also measures the round trip.
type LoadReport struct {
	SendTime uint64
	// UtilizationPercent is the sender's CPU utilization since its previous report.
	UtilizationPercent uint8
	// StealPercent is the part of it that a replica's host has given to other guests.
	StealPercent uint8
}

// Transcode implements wire.Value.
func (m *LoadReport) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.SendTime)
	wire.Uint(c, &m.UtilizationPercent)
	wire.Uint(c, &m.StealPercent)
}
