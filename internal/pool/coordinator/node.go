// Package coordinator implements a coordinator: Node is its deterministic state machine, and Run its daemon.
// A coordinator has no durable state, and nobody trusts it.
package coordinator

import (
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/fairshare"
	"github.com/fuller-keyforge/keyforge/internal/pool/leaderlink"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/coordinator"
	"github.com/fuller-keyforge/keyforge/internal/session/signing"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// assignmentCost is charged for an assignment from a replica that is not the known leader, within followerLimits.
// Members charge the coordinator for forged descriptors, so it must forward fewer than they admit.
const assignmentCost = 10 * time.Millisecond

var followerLimits = fairshare.Limits{TotalRate: 0.2, PeerRate: 0.1, Burst: time.Second}

// Options are the ports of a Node.
type Options struct {
	Genesis *protocol.Genesis
	// Authority holds the authority changes that the node knows. Nil starts from Genesis.
	Authority *protocol.AuthorityTracker
	Loop      eventloop.Loop
	Sender    message.Sender
	// Random must be unpredictable to operators.
	Random io.Reader
	Logger *slog.Logger
	// OnDirectory, if set, receives the operators that may connect and the addresses that the ledger holds.
	OnDirectory func(*message.Directory)
}

// Node is a coordinator.Coordinator that follows the referee leader. It implements message.Handler.
// Its methods must be called inside the loop.
type Node struct {
	link     *leaderlink.Link
	sessions *coordinator.Coordinator
	signing  *signing.Coordinator
	loop     eventloop.Loop
	meter    *fairshare.Meter
}

// NewNode returns a coordinator without links.
func NewNode(options Options) *Node {
	if options.Authority == nil {
		options.Authority = protocol.NewAuthorityTracker(options.Genesis)
	}
	n := &Node{
		loop: options.Loop, meter: fairshare.NewMeter(followerLimits),
		link: leaderlink.New(leaderlink.Options{
			Loop: options.Loop, Sender: options.Sender, Referees: options.Genesis.Referees, Authority: options.Authority,

			OnDirectory: options.OnDirectory,
		}),
		sessions: coordinator.New(coordinator.Config{Genesis: options.Genesis, Loop: options.Loop, Sender: options.Sender,
			Random: options.Random, Logger: options.Logger}),
	}
	n.signing = signing.NewCoordinator(signing.CoordinatorConfig{Genesis: options.Genesis, Loop: options.Loop,
		Sender: options.Sender, Logger: options.Logger, IsLeader: n.link.IsLeader})
	return n
}

// HandleMessage implements message.Handler.
func (n *Node) HandleMessage(from signature.PublicKey, received message.Message) {
	_, isAssignment := received.(*message.Assignment)
	if isAssignment && !n.link.IsLeader(from) &&
		(n.link.LacksLeaderRecovery(from) || !n.meter.AdmitWork(from, assignmentCost, n.loop.Now())) {
		return
	}
	if !n.link.HandleMessage(from, received) {
		n.sessions.HandleMessage(from, received)
		n.signing.HandleMessage(from, received)
	}
}

// HandleConnect implements message.Handler.
func (n *Node) HandleConnect(peer signature.PublicKey) {
	n.link.HandleConnect(peer)
	n.sessions.HandleConnect(peer)
	n.signing.HandleConnect(peer)
}

// HandleDisconnect implements message.Handler.
func (n *Node) HandleDisconnect(peer signature.PublicKey) {
	n.link.HandleDisconnect(peer)
	n.sessions.HandleDisconnect(peer)
}

// GetSessionCount returns the number of sessions that the leader has not released.
func (n *Node) GetSessionCount() int { return n.sessions.GetSessionCount() }

// CheckReadiness returns nil if the coordinator can be assigned sessions, and otherwise the reason.
func (n *Node) CheckReadiness() error {
	if _, hasLeader := n.link.GetLeader(); !hasLeader {
		return errors.New("no referee leader is reachable")
	}
	return nil
}
