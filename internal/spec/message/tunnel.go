package message

import "github.com/fuller-keyforge/keyforge/internal/spec/wire"

// MaxTunnelDataSize limits TunnelFrame.Data.
const MaxTunnelDataSize = 16 << 10

// TunnelOperation is the purpose of a TunnelFrame.
type TunnelOperation uint8

// The operations of a tunnel. A receiver ignores any other.
const (
	// TunnelOpen names the destination in Data.
	TunnelOpen TunnelOperation = iota
	TunnelAccept
	TunnelRefuse
	TunnelData
	// TunnelAcknowledge reports that one frame with TunnelData has been consumed.
	TunnelAcknowledge
	TunnelClose
)

// TunnelFrame carries part of a TLS connection over a link, in place of a blocked network path.
type TunnelFrame struct {
	// ID is random, and chosen by the node that opens the tunnel.
	ID        [8]byte
	Operation TunnelOperation
	Data      []byte
}

// Transcode implements wire.Value.
func (m *TunnelFrame) Transcode(c *wire.Codec) {
	c.Fixed(m.ID[:])
	wire.Uint(c, &m.Operation)
	c.Bytes(&m.Data, MaxTunnelDataSize)
}
