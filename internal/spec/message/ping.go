package message

import "github.com/fuller-keyforge/keyforge/internal/spec/wire"

// Ping (from any replica) measures the round trip to an operator or a coordinator, through both event loops.
type Ping struct {
	// SendTime is on the replica's monotonic clock, in nanoseconds.
	SendTime uint64
}

// Transcode implements wire.Value.
func (m *Ping) Transcode(c *wire.Codec) { wire.Uint(c, &m.SendTime) }

// Pong answers a Ping at once, with its SendTime.
type Pong Ping

// Transcode implements wire.Value.
func (m *Pong) Transcode(c *wire.Codec) { wire.Uint(c, &m.SendTime) }
