// Package coordinator implements a coordinator: Node is its deterministic state machine, and Run its daemon.
// A coordinator has no durable state, and nobody trusts it.
package coordinator

import (
	"errors"
	"log/slog"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/pool/leaderlink"
	"github.com/fuller-keyforge/keyforge/internal/session/signing"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Options are the ports of a Node.
type Options struct {
	Genesis *protocol.Genesis
	// Authority holds the authority changes that the node knows. Nil starts from Genesis.
	Authority *protocol.AuthorityTracker
	Loop      eventloop.Loop
	Sender    message.Sender
	Logger    *slog.Logger
	// OnDirectory, if set, receives the operators that may connect and the addresses that the ledger holds.
	OnDirectory func(*message.Directory)
}

// Node is a signing.Coordinator that follows the referee leader. It implements message.Handler.
// Its methods must be called inside the loop.
type Node struct {
	link    *leaderlink.Link
	signing *signing.Coordinator
}

// NewNode returns a coordinator without links.
func NewNode(options Options) *Node {
	if options.Authority == nil {
		options.Authority = protocol.NewAuthorityTracker(options.Genesis)
	}
	n := &Node{
		link: leaderlink.New(leaderlink.Options{
			Loop: options.Loop, Sender: options.Sender, Referees: options.Genesis.Referees, Authority: options.Authority,

			OnDirectory: options.OnDirectory,
		}),
	}
	n.signing = signing.NewCoordinator(signing.CoordinatorConfig{Genesis: options.Genesis, Loop: options.Loop,
		Sender: options.Sender, Logger: options.Logger, IsLeader: n.link.IsLeader})
	return n
}

// HandleMessage implements message.Handler.
func (n *Node) HandleMessage(from signature.PublicKey, received message.Message) {
	if !n.link.HandleMessage(from, received) {
		n.signing.HandleMessage(from, received)
	}
}

// HandleConnect implements message.Handler.
func (n *Node) HandleConnect(peer signature.PublicKey) {
	n.link.HandleConnect(peer)
	n.signing.HandleConnect(peer)
}

// HandleDisconnect implements message.Handler.
func (n *Node) HandleDisconnect(peer signature.PublicKey) {
	n.link.HandleDisconnect(peer)
}

// CheckReadiness returns nil if the coordinator can be assigned signatures, and otherwise the reason.
func (n *Node) CheckReadiness() error {
	if _, hasLeader := n.link.GetLeader(); !hasLeader {
		return errors.New("no referee leader is reachable")
	}
	return nil
}
