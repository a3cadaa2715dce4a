package signing

import (
	"log/slog"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// CoordinatorConfig holds the ports of a Coordinator.
type CoordinatorConfig struct {
	Genesis *protocol.Genesis
	Loop    eventloop.Loop
	Sender  message.Sender
	Logger  *slog.Logger
	// IsLeader reports whether a peer is the referee leader.
	IsLeader func(signature.PublicKey) bool
}

// Coordinator runs ROAST for the leader's assignments. Its methods must be called inside the loop.
type Coordinator struct {
	config CoordinatorConfig
	runs   *simplelru.LRU[message.RunID, *run]
	// accusations holds the evidence that is being resent, by culprit.
	accusations map[signature.PublicKey]*accusation
}

// NewCoordinator returns a coordinator without runs.
func NewCoordinator(config CoordinatorConfig) *Coordinator {
	// NewLRU fails only for a size below 1.
	runs, _ := simplelru.NewLRU(maxRunCount, func(_ message.RunID, r *run) { r.stopRun() })
	return &Coordinator{config, runs, make(map[signature.PublicKey]*accusation)}
}

// HandleMessage ignores the messages of other protocols.
func (c *Coordinator) HandleMessage(from signature.PublicKey, received message.Message) {
	switch received := received.(type) {
	case *message.SigningAssignment:
		if c.config.IsLeader(from) && !c.runs.Contains(received.Request.RunID) {
			c.startRun(from, received)
		}
	case *message.NonceResponse:
		if r, index := c.findHolder(received.RunID, from); index != 0 {
			r.handleNonce(index, received.Nonce)
		}
	case *message.PartialResponse:
		if r, index := c.findHolder(received.Next.RunID, from); index != 0 {
			r.handlePartial(index, received)
		}
	case *message.EvidenceSettled:
		c.handleSettled(from, received.Culprit)
	}
}

// HandleConnect repeats the requests that peer may have missed.
func (c *Coordinator) HandleConnect(peer signature.PublicKey) {
	for _, id := range c.runs.Keys() {
		if r, index := c.findHolder(id, peer); index != 0 && !r.isFinished && r.invited.Contains(index) {
			c.config.Sender.Send(peer, &r.Request)
		}
	}
}

// findHolder returns index 0 unless the run exists and peer is one of its holders.
func (c *Coordinator) findHolder(id message.RunID, peer signature.PublicKey) (*run, protocol.Index) {
	r, found := c.runs.Peek(id)
	if !found {
		return nil, 0
	}
	return r, protocol.Index(slices.Index(r.Holders, peer) + 1)
}
