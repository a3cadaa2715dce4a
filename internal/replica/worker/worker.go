// Package worker runs sessions and verifies drafts for one replica. Each replica embeds a Worker, and more can run on
// other machines. A worker holds no secret of the referee: its replica adds each key's offset and signs. See
// journal/workers.md.
package worker

import (
	"log/slog"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// SessionState is what a worker knows of the session at one ledger index.
type SessionState uint8

// The states of a session.
const (
	// SessionUnknown is that of an index beyond the replica's ledger.
	SessionUnknown SessionState = iota
	SessionOpen
	// SessionClosed is also that of an index at which no session opened.
	SessionClosed
)

// ClassifySession returns the state at openIndex of a ledger with ledgerSize entries.
func ClassifySession(isOpen bool, openIndex, ledgerSize uint64) SessionState {
	switch {
	case isOpen:
		return SessionOpen
	case openIndex < ledgerSize:
		return SessionClosed
	}
	return SessionUnknown
}

// Host is the worker's process, and what that knows of its replica's state. A replica is named by its index in the
// genesis.
type Host interface {
	dispute.RunnerHost
	scheduler.Load
	GetLeader() (replica int, isKnown bool)
	// GetReplicaLink describes the link of the worker's replica to another one.
	GetReplicaLink(replica int) scheduler.Link
	// FindReplica returns the replica that peer is, or that has delegated to peer, or -1.
	FindReplica(peer signature.PublicKey) int
	// ListWorkers returns the separate workers of a replica that take work.
	ListWorkers(replica int) []signature.PublicKey
	GetSessionState(openIndex uint64) SessionState
}

// Config holds the ports of a Worker.
type Config struct {
	Genesis *protocol.Genesis
	// ReplicaIndex is that of the worker's replica in Genesis.Referees.
	ReplicaIndex int
	Loop         eventloop.Loop
	Sender       message.Sender
	Host         Host
	Logger       *slog.Logger
	// HasIdleCores is that of dispute.RunnerConfig. Nil selects the state of the cluster.
	HasIdleCores func() bool
}

func (c *Config) sendToReplica(m message.Message) {
	c.Sender.Send(c.Genesis.Referees[c.ReplicaIndex].Key, m)
}

// Worker is a deterministic state machine without durable state. Its methods must be called inside the loop.
type Worker struct {
	*dispute.Runner
	config    *Config
	collector *collector
	verifier  *verifier
}

// New returns a worker without sessions.
func New(config Config) *Worker {
	if config.HasIdleCores == nil {
		config.HasIdleCores = func() bool { return !config.Host.IsBusy() }
	}
	w := &Worker{config: &config, collector: newCollector(&config), verifier: newVerifier(&config)}
	w.Runner = dispute.NewRunner(dispute.RunnerConfig{Replica: config.Genesis.Referees[config.ReplicaIndex].Key,
		Loop: config.Loop, Sender: config.Sender, Host: config.Host, Verifier: w.collector, Logger: config.Logger,
		HasIdleCores: config.HasIdleCores})
	return w
}

// HandleMessage handles a message of a replica, another worker or an operator.
func (w *Worker) HandleMessage(from signature.PublicKey, received message.Message) {
	switch received := received.(type) {
	case *message.KeyVerificationRequest:
		if replica := w.config.Host.FindReplica(from); replica >= 0 && replica != w.config.ReplicaIndex {
			w.verifier.handleRequest(replica, received)
		}
	case *message.DraftReceipt:
		if from == w.config.Genesis.Referees[w.config.ReplicaIndex].Key {
			w.collector.handleReceipt(received)
		}
	case *message.AcknowledgementSubmission:
		w.verifier.handleAcknowledgement(from, received)
	}
	w.Runner.HandleMessage(from, received)
}

// HandleLedgerChange must follow each change of Host.GetSessionState.
func (w *Worker) HandleLedgerChange() { w.verifier.handleLedgerChange() }
