// Package referee implements one replica of the referee. Node is its deterministic state machine: it
// joins the replicated ledger, the open sessions and the pool's liveness. Run is the daemon around it.
// docs/referee.md lists its limits and timers.
package referee

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/identity"
	"github.com/fuller-keyforge/keyforge/internal/kv"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/replication"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// Options are the identity, ports and settings of a Node.
type Options struct {
	Genesis *protocol.Genesis
	// Keys holds the replica's identity key and the referee secret.
	Keys *identity.KeyFile
	// Storage was prepared by Bootstrap, or is that of a wiped replica.
	Storage replication.Storage
	Loop    eventloop.Loop
	Sender  message.Sender
	// Random must differ between starts. It is read only inside the loop.
	Random io.Reader
	// WallClock dates the ledger's records.
	WallClock func() time.Time
	Logger    *slog.Logger
	Settings  Settings
	// OnFailure is called once, when an error has stopped the node permanently. The process must exit.
	OnFailure func(error)
	// OnDirectory, if set, receives the addresses that the ledger holds whenever they change.
	OnDirectory func(*message.Directory)
	// OnLeadershipChange, if set, receives each change of the term or the leader.
	OnLeadershipChange func(replication.Leadership)
	// OnSessionClosed, if set, receives the duration of each session that closes while this replica leads.
	OnSessionClosed func(ledger.SessionState, time.Duration)
}

// Node is one replica. It implements message.Handler. Unless stated otherwise, its methods must be
// called inside the loop, and call their callbacks there, once, possibly before they return.
type Node struct {
	options      Options
	genesis      *protocol.Genesis
	loop         eventloop.Loop
	logger       *slog.Logger
	settings     Settings
	id           replication.ReplicaID
	vrfKey       *signature.PrivateKey
	vaultHashKey identity.Secret

	replica *replication.Node
	store   ledgerStore
	ledger  *ledger.Ledger
	// applied holds the accepted commands of the batch that is not committed yet.
	applied []ledger.Result
	// addresses is the last value of Registry.Addresses that OnDirectory received.
	addresses  []record.SetAddress
	leadership replication.Leadership
	// leader is nil unless this replica leads.
	leader *leader

	connected      map[signature.PublicKey]bool
	budgets        map[signature.PublicKey]*peerBudgets
	outcomes       *outcomeServer
	inventory      inventoryCollector
	relay          *requestRelay
	verdictWaiters waiterList
	isDiskLow      bool
	isStopped      bool
	counters       Counters
}

// Bootstrap prepares the empty storage of one replica of a new cluster.
func Bootstrap(storage replication.Storage, genesis *protocol.Genesis) error {
	// A store without ledger rows holds the genesis state.
	return replication.Bootstrap(storage, genesis.ComputeDigest(), func(kv.ReadWriter) error { return nil })
}

// NewNode reads the storage. It may be called outside the loop, and calls no callback.
func NewNode(options Options) (*Node, error) {
	n := &Node{options: options, genesis: options.Genesis, loop: options.Loop, logger: options.Logger,
		connected: make(map[signature.PublicKey]bool), budgets: make(map[signature.PublicKey]*peerBudgets)}
	n.options.Sender = newCoalescingSender(n)
	n.outcomes, n.relay = newOutcomeServer(n), newRequestRelay(n)
	var err error
	if n.settings, err = options.Settings.applyDefaults(n.genesis); err != nil {
		return nil, err
	}
	if err := n.loadKeys(); err != nil {
		return nil, err
	}
	config := replication.Config{
		ID: n.id, GenesisDigest: n.genesis.ComputeDigest(), Loop: n.loop, Storage: options.Storage, StateMachine: (*stateMachine)(n),
		Random: options.Random, Logger: n.logger, Limits: n.settings.Replication,
		OnLeadershipChange: n.handleLeadershipChange, OnFailure: n.stopOnError,
		Send: func(to replication.ReplicaID, payload []byte) {
			n.sendMessage(n.genesis.Referees[to-1].Key, &message.Replication{Payload: payload})
		},
	}
	for index, party := range n.genesis.Referees {
		config.Names[index] = party.Name
	}
	if n.replica, err = replication.NewNode(config); err != nil {
		return nil, err
	}
	return n, n.openLedger()
}

func (n *Node) loadKeys() error {
	keys := n.options.Keys
	if n.id = n.findReplica(keys.SigningKey.GetPublicKey()); n.id == 0 {
		return fmt.Errorf("the genesis lists no referee with key %s: check key_file and genesis", keys.SigningKey.GetPublicKey())
	}
	if keys.RefereeSecret == nil {
		return errors.New("the key file has no referee secret: check key_file")
	}
	if n.vrfKey, n.vaultHashKey = keys.DeriveVRFKey(), keys.DeriveVaultHashKey(); n.vrfKey.GetPublicKey() != n.genesis.VRFKey {
		return errors.New("the referee secret does not match vrf_key of the genesis: check key_file and genesis")
	}
	return nil
}

// Start begins to rejoin the other replicas.
func (n *Node) Start() error { return n.replica.Start() }

// Stop fails the waiting requests and cancels all timers.
func (n *Node) Stop() {
	if n.isStopped {
		return
	}
	n.isStopped = true
	n.endTerm()
	n.outcomes.resetStreams(0)
	n.replica.Stop()
}

// stopOnError stops the node after an error of its storage or its random source.
func (n *Node) stopOnError(err error) {
	if n.isStopped || errors.Is(err, errStateTransfer) {
		return
	}
	// The caller may be in the middle of a step of the replica or the leader, so stop after it.
	n.loop.Schedule(0, func() {
		if !n.isStopped {
			n.Stop()
			n.options.OnFailure(err)
		}
	})
}

// GetLedger returns the ledger, whose GetView is safe outside the loop.
func (n *Node) GetLedger() *ledger.Ledger { return n.ledger }

// GetReplica returns the replication layer.
func (n *Node) GetReplica() *replication.Node { return n.replica }

// GetLeadership returns the replica's knowledge of the current leader.
func (n *Node) GetLeadership() replication.Leadership { return n.leadership }

// SetFreeDiskSpace reports the bytes that are available in the data directory.
func (n *Node) SetFreeDiskSpace(freeBytes uint64) {
	isLow := freeBytes < n.settings.MinFreeDiskBytes
	if isLow && !n.isDiskLow {
		n.logger.Warn("free disk space is below the watermark", "free_bytes", freeBytes, "watermark_bytes", n.settings.MinFreeDiskBytes)
	}
	n.isDiskLow = isLow
}

// WaitForVerdict calls done once the local ledger holds a verdict above afterIndex, unless cancel is called first.
func (n *Node) WaitForVerdict(afterIndex uint64, done func(error)) (cancel func()) {
	if len(n.getView().Registry.ListVerdicts(afterIndex, 1)) > 0 {
		done(nil)
		return func() {}
	}
	var cancelCurrent func()
	cancelCurrent = n.verdictWaiters.addWaiter(func(error) { cancelCurrent = n.WaitForVerdict(afterIndex, done) })
	return func() { cancelCurrent() }
}

func (n *Node) getView() *ledger.View { return n.ledger.GetView() }

func (n *Node) sendMessage(to signature.PublicKey, m message.Message) { n.options.Sender.Send(to, m) }

// findReplica returns the ID of the replica with key, or 0.
func (n *Node) findReplica(key signature.PublicKey) replication.ReplicaID {
	return replication.ReplicaID(protocol.FindParty(n.genesis.Referees, key) + 1)
}

func (n *Node) handleLeadershipChange(leadership replication.Leadership) {
	n.endTerm()
	n.leadership = leadership
	if n.options.OnLeadershipChange != nil {
		n.options.OnLeadershipChange(leadership)
	}
	if leadership.Leader == n.id && !n.isStopped {
		n.leader = newLeader(n, leadership.Term)
		n.leader.startTerm()
	}
	n.relayDirectoryToAll()
}

func (n *Node) endTerm() {
	n.relay.failRequests(apiserver.ErrNotLeader)
	if l := n.leader; l != nil {
		n.leader = nil
		l.endTerm()
	}
}

// HandleConnect implements message.Handler.
func (n *Node) HandleConnect(peer signature.PublicKey) {
	n.connected[peer] = true
	if id := n.findReplica(peer); id != 0 {
		n.replica.HandleConnect(id)
		n.resetRelay(id)
	}
	if n.leader != nil {
		n.leader.handleConnect(peer)
	}
	n.relayDirectory(peer)
}

// HandleDisconnect implements message.Handler.
func (n *Node) HandleDisconnect(peer signature.PublicKey) {
	delete(n.connected, peer)
	if id := n.findReplica(peer); id != 0 {
		n.replica.HandleDisconnect(id)
		n.resetRelay(id)
	}
	if operator := n.getView().Registry.FindOperatorByKey(peer); operator != nil {
		n.outcomes.closeStreams(operator.ID)
	}
	if n.leader != nil {
		n.leader.handleDisconnect(peer)
	}
}

// HandleMessage implements message.Handler. It ignores a message that the sender's role does not send.
func (n *Node) HandleMessage(from signature.PublicKey, received message.Message) {
	if n.isStopped {
		return
	}
	if id := n.findReplica(from); id != 0 {
		n.handleReplicaMessage(id, received)
		return
	}
	operator := n.getView().Registry.FindOperatorByKey(from)
	if operator == nil && protocol.FindParty(n.genesis.Coordinators, from) < 0 || !n.chargeBudget(from, received) {
		return
	}
	if operator != nil {
		n.handleOperatorMessage(operator, received)
	} else if n.leader != nil {
		n.leader.handleCoordinatorMessage(from, received)
	}
}

func (n *Node) handleOperatorMessage(operator *ledger.Operator, received message.Message) {
	switch received := received.(type) {
	case *message.OutcomeRequest:
		n.outcomes.handleRequest(operator, received)
	case *message.Inventory:
		n.inventory.addResponse(operator.ID, received)
	case *message.OutcomeQuery:
		n.handleOutcomeQuery(operator.SigningKey, received)
	default:
		if n.leader != nil {
			n.leader.handleOperatorMessage(operator, received)
		}
	}
}

func (n *Node) handleReplicaMessage(from replication.ReplicaID, received message.Message) {
	key := n.genesis.Referees[from-1].Key
	switch received := received.(type) {
	case *message.Replication:
		n.replica.HandleMessage(from, received.Payload)
	case *message.LeaderAnnouncement:
		n.sendMessage(key, n.newReplicaReport())
	case *message.ApprovalRequest:
		n.handleApprovalRequest(key, received.SessionID)
	case *message.ReplicaReport:
		if n.leader != nil {
			n.leader.replicaReports[from-1] = received
			n.leader.verifications.markResponsive(from)
		}
	case *message.KeyRequest:
		n.handleKeyRequest(from, received)
	case *message.KeyCancellation:
		n.cancelKeyRequest(from, received.ID)
	case *message.KeyResponse:
		n.relay.handleResponse(received)
	case *message.VerificationRequest:
		n.handleVerificationRequest(key, received)
	case *message.VerificationResponse:
		if n.leader != nil {
			n.leader.verifications.handleResponse(from, received)
		}
	case *message.ApprovalResponse:
		if n.leader != nil {
			n.leader.handleApproval(from, received)
		}
	}
}

func (n *Node) newReplicaReport() *message.ReplicaReport {
	return &message.ReplicaReport{LatestVersion: n.settings.MaxVersion, IsDiskLow: n.isDiskLow}
}

func (n *Node) readRandom(buffer []byte) error {
	if _, err := io.ReadFull(n.options.Random, buffer); err != nil {
		return fmt.Errorf("read the random source: %w", err)
	}
	return nil
}
