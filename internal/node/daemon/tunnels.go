package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/transport"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// A replica accepts tunnels from another replica to its own API and links, and from a coordinator to the links of the
// replica whose name is the destination.
const (
	apiDestination  = "/api"
	linkDestination = "/link"
)

// DialAPI connects to the API of the replica at index in the genesis, over the link to that replica.
func (s *Process) DialAPI(ctx context.Context, index int) (net.Conn, error) {
	id := s.Genesis.Referees[index].Key
	if err := s.CheckLink(id); err != nil {
		return nil, err
	}
	return s.tunnels.Dial(ctx, id, apiDestination)
}

// dialRelay implements transport.Options.DialRelay. Successive calls take turns among the replicas, so that one cannot
// keep the link down.
func (s *Process) dialRelay(ctx context.Context, target transport.Peer) (net.Conn, error) {
	s.relayMutex.Lock()
	var relay *protocol.Party
	for count := 0; count < protocol.RefereeCount && relay == nil; count++ {
		s.relayIndices[target.Name] = (s.relayIndices[target.Name] + 1) % protocol.RefereeCount
		if party := &s.Genesis.Referees[s.relayIndices[target.Name]]; party.Name != target.Name &&
			s.CheckLink(party.Key) == nil {
			relay = party
		}
	}
	s.relayMutex.Unlock()
	if relay == nil {
		return nil, errors.New("no other replica is connected")
	}
	return s.tunnels.Dial(ctx, relay.Key, target.Name)
}

// acceptTunnel implements tunnel.Acceptor.
func (s *Process) acceptTunnel(ctx context.Context, from signature.PublicKey, destination string) (net.Conn, error) {
	index := protocol.FindPartyByName(s.Genesis.Referees, destination)
	switch {
	case s.connectAPI == nil:
	case destination == apiDestination && protocol.ContainsParty(s.Genesis.Referees, from):
		return s.connectAPI(ctx)
	case destination == linkDestination && protocol.ContainsParty(s.Genesis.Referees, from):
		return s.relayListener.Connect(ctx)
	case index >= 0 && protocol.ContainsParty(s.Genesis.Coordinators, from):
		return s.relayLink(ctx, from, s.Genesis.Referees[index].Key)
	}
	return nil, fmt.Errorf("node %s may not open a tunnel to %.64q", from, destination)
}

// relayLink continues a coordinator's tunnel over the link to target, whose port may accept no new connection. It
// closes the coordinator's previous one, so that one coordinator cannot use up this replica's tunnels to target.
func (s *Process) relayLink(ctx context.Context, coordinator, target signature.PublicKey) (net.Conn, error) {
	if err := s.CheckLink(target); err != nil {
		return nil, err
	}
	connection, err := s.tunnels.Dial(ctx, target, linkDestination)
	if err != nil {
		return nil, err
	}
	s.relayMutex.Lock()
	defer s.relayMutex.Unlock()
	key := [2]signature.PublicKey{coordinator, target}
	if previous := s.relayed[key]; previous != nil {
		_ = previous.Close() // Its tunnel may have closed it.
	}
	s.relayed[key] = connection
	return connection, nil
}

// tunnelHandler takes the frames of tunnels out of a node's link events.
type tunnelHandler struct {
	*Process
	node message.Handler
}

func (h tunnelHandler) HandleMessage(from signature.PublicKey, m message.Message) {
	frame, isFrame := m.(*message.TunnelFrame)
	switch {
	case !isFrame:
		h.node.HandleMessage(from, m)
	case protocol.ContainsParty(h.Genesis.Referees, from) || protocol.ContainsParty(h.Genesis.Coordinators, from):
		h.tunnels.HandleFrame(from, frame)
	}
}

func (h tunnelHandler) HandleConnect(peer signature.PublicKey) { h.node.HandleConnect(peer) }

func (h tunnelHandler) HandleDisconnect(peer signature.PublicKey) {
	h.tunnels.CloseTunnels(peer)
	h.node.HandleDisconnect(peer)
}
