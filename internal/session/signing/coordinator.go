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

// Coordinator obtains the signatures that the leader assigns. Its methods must be called inside the loop.
type Coordinator struct {
	*accuser
	config CoordinatorConfig
	runs   *simplelru.LRU[message.RunID, schemeRun]
	ecdsa  *ecdsaCoordinator
	// latestROASTRuns holds each request's latest Schnorr run, unless that has finished.
	latestROASTRuns map[roastRequestID]*roastRun
}

// schemeRun is a coordinator's part in the protocol of one run.
type schemeRun interface {
	// getHolders returns message.SigningAssignment.Holders.
	getHolders() []signature.PublicKey
	handleMessage(holder protocol.Index, received message.RunMessage)
	// repeatRequest sends again what the holder has not answered.
	repeatRequest(holder protocol.Index)
	// stopRun is called when the run leaves Coordinator.runs.
	stopRun()
}

// NewCoordinator returns a coordinator without runs.
func NewCoordinator(config CoordinatorConfig) *Coordinator {
	c := &Coordinator{config: config, accuser: newAccuser(config.Genesis, config.Loop, config.Sender, config.Logger)}
	// NewLRU fails only for a size below 1.
	c.runs, _ = simplelru.NewLRU(maxRunCount, func(_ message.RunID, r schemeRun) { r.stopRun() })
	c.ecdsa, c.latestROASTRuns = newECDSACoordinator(c), make(map[roastRequestID]*roastRun)
	return c
}

// HandleMessage ignores the messages of other protocols.
func (c *Coordinator) HandleMessage(from signature.PublicKey, received message.Message) {
	switch received := received.(type) {
	case *message.SigningAssignment:
		if c.config.IsLeader(from) && !c.runs.Contains(received.Request.RunID) {
			c.handleAssignment(from, received)
		}
	case message.RunMessage:
		c.ecdsa.handleLateAnswer(from, received)
		if r, index := c.findHolder(received.GetRunID(), from); index != 0 {
			r.handleMessage(index, received)
		}
	case *message.SetupExchange:
		c.ecdsa.relayExchange(from, received)
	case *message.EvidenceSettled:
		c.handleSettled(from, received.Culprit)
	}
}

func (c *Coordinator) handleAssignment(leader signature.PublicKey, assignment *message.SigningAssignment) {
	startRun := c.assignROASTRun
	if len(assignment.Committee) > 0 {
		startRun = c.ecdsa.startRun
	}
	if err := startRun(leader, assignment); err != nil {
		c.config.Logger.Warn("refused a signing assignment", "error", err)
	}
}

// HandleConnect repeats the requests that peer may have missed.
func (c *Coordinator) HandleConnect(peer signature.PublicKey) {
	for _, id := range c.runs.Keys() {
		if r, index := c.findHolder(id, peer); index != 0 {
			r.repeatRequest(index)
		}
	}
}

// findHolder returns index 0 unless the run exists and peer is one of its holders.
func (c *Coordinator) findHolder(id message.RunID, peer signature.PublicKey) (schemeRun, protocol.Index) {
	r, found := c.runs.Peek(id)
	if !found {
		return nil, 0
	}
	return r, protocol.Index(slices.Index(r.getHolders(), peer) + 1)
}

// listPresentHolders returns the indices of the holders that have not been removed.
func listPresentHolders(holders []signature.PublicKey) (present protocol.IndexSet) {
	for offset, holder := range holders {
		if holder != (signature.PublicKey{}) {
			present.Add(protocol.Index(offset + 1))
		}
	}
	return present
}
