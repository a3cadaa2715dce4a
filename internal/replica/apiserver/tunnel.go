package apiserver

import (
	"context"
	"net"

	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
)

// newTunnelDial returns nil without Options.DialTunnel.
func (s *server) newTunnelDial(index int) apilink.DialFunc {
	if s.DialTunnel == nil {
		return nil
	}
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		connection, err := s.DialTunnel(ctx, index)
		if err == nil {
			s.Logger.Warn("the leader's API port is blocked or slow; forwarding over the replicas' link", "leader",
				s.getReplicaName(index), "address", address)
		}
		return connection, err
	}
}
