// Package referee is one replica of the referee, without I/O of its own. Node joins Raft and the ledger, routes
// events to the state machines in the subpackages, and executes their effects. Package refereed is its daemon.
// docs/referee.md lists its limits and timers.
package referee

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/authorityfile"
	"github.com/fuller-keyforge/keyforge/internal/node/coalescing"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/dispatch"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/witness"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/session/delegation"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// Options are the identity, ports and settings of a Node.
type Options struct {
	Genesis *protocol.Genesis
	// Name identifies the replica if its key is not in Genesis.
	Name string
	// Authority holds the authority changes that the node knows. Nil starts from Genesis.
	Authority *protocol.AuthorityTracker
	// AuthorityStore, if set, makes the changes of Authority durable.
	AuthorityStore *authorityfile.Store
	// Keys holds the replica's identity key and the referee secret.
	Keys *identity.KeyFile
	// Storage was prepared by Bootstrap, or is that of a wiped replica.
	Storage replication.Storage
	Loop    eventloop.Loop
	Sender  message.Sender
	// Random must differ between starts. It is read only inside the loop.
	Random io.Reader
	// WallClock dates the ledger's records.
	WallClock         func() time.Time
	Logger            *slog.Logger
	Settings          machine.Settings
	ReplicationLimits replication.Limits
	// MeasureLoad, if set, returns the CPU utilization as cpuload.Meter does.
	MeasureLoad func() int
	// IsSaturatedByOwnWork and GetStealPercent, if set, are the methods of the same cpuload.Meter.
	GetStealPercent      func() int
	IsSaturatedByOwnWork func() bool
	// GetMinSessionRate, if set, raises machine.Host.GetSessionRate, so that a test needs no high rate.
	GetMinSessionRate func() int
	// IsReceiving, if set, reports whether a message from a peer has partly arrived.
	IsReceiving func(peer signature.PublicKey) bool
	// RunsPreviousRelease, if set, reports whether a dialed peer has no link because it runs an earlier release.
	RunsPreviousRelease func(peer signature.PublicKey) bool
	// GetRoundTrip, if set, returns the round trip of the link to an operator.
	GetRoundTrip func(operator signature.PublicKey) time.Duration
	// GetQueueSize, if set, returns the unsent bytes on the link to an operator.
	GetQueueSize func(operator signature.PublicKey) int
	// OnFailure is called once, when an error has stopped the node permanently. The process must exit.
	OnFailure func(error)
	// OnDirectory, if set, receives the addresses that the ledger holds whenever they change.
	OnDirectory func(*message.Directory)
	// OnWorker, if set, receives the changes of all replicas' separate workers.
	OnWorker delegation.Change
	// OnLeadershipChange, if set, receives each change of the term or the leader.
	OnLeadershipChange func(replication.Leadership)
	// OnPendingRecovery, if set, receives each recovery that becomes pending, also by the notice of a peer.
	OnPendingRecovery func(authorization *record.SignedAction)
	// OnSessionClosed, if set, receives the duration of each session that closes while this replica leads.
	OnSessionClosed func(state.SessionState, time.Duration)
}

// Node is one replica. It implements message.Handler. Unless stated otherwise, its methods must be
// called inside the loop, and call their callbacks there, once, possibly before they return.
type Node struct {
	options Options
	config  *machine.Config
	vrfKeys *identity.VRFKeyring
	sender  *coalescing.Sender
	router  *machine.Router
	// process is the scope of every replica's machines, and term that of the leader's, or nil unless this replica leads.
	process, term *machine.Scope
	// isTermAnnounced is set once the current term has had a machine.TermStarted.
	isTermAnnounced bool
	metrics         machine.MetricValues
	// loadMonitor is nil unless term is set. busyDeadline is when the leader's last notice of a busy cluster expires.
	loadMonitor   *loadMonitor
	stealHandover stealHandover
	busyDeadline  time.Duration
	// leaderLimit is message.LoadRequest.Limit of the latest leader.
	leaderLimit                               int
	sessionRate, newKeyRate, clientRecordRate rateMeter
	// settledShareSize belongs to outcomes.StartStorageTracker.
	settledShareSize atomic.Uint64

	replica    *replication.Node
	leadership replication.Leadership
	peerSizes  *machine.PeerSizes
	store      ledgerStore
	ledger     *ledger.Ledger
	// commandBuffer is reused for the encoding of each proposal.
	commandBuffer []byte
	signedRecords dispatch.SignedRecords
	// applied holds the accepted commands of the batch that is not committed yet.
	applied   []state.Result
	addresses recordedAddresses
	// storedPrefix is the witnessed prefix on the disk at the start.
	storedPrefix     witness.Prefix
	witnessCondition atomic.Pointer[machine.WitnessCondition]
	verdictWaiters   machine.WaiterList
	restoration      restoration

	workers            *delegation.Table
	connected          map[signature.PublicKey]bool
	probeTimes         map[signature.PublicKey]time.Duration
	budgets            peerBudgets
	connectedOperators map[signature.PublicKey]bool
	problems           status.History
	clockSamples       [protocol.RefereeCount]clockSample
	problemTimer       eventloop.Timer
	isDiskLow          bool
	isStopped          bool
}

// Bootstrap prepares the empty storage of one replica of a new cluster.
func Bootstrap(storage replication.Storage, genesis *protocol.Genesis) error {
	// A store without ledger rows holds the genesis state.
	return replication.Bootstrap(storage, genesis.ComputeDigest(), func(kv.ReadWriter) error { return nil })
}

// NewNode reads the storage. It may be called outside the loop, and calls no callback.
func NewNode(options Options) (*Node, error) {
	if options.Authority == nil {
		options.Authority = protocol.NewAuthorityTracker(options.Genesis)
	}
	config, err := newMachineConfig(options)
	if err != nil {
		return nil, err
	}
	if options.MeasureLoad == nil {
		options.MeasureLoad = func() int { return 0 }
	}
	n := &Node{options: options, config: config, metrics: make(machine.MetricValues),
		connectedOperators: make(map[signature.PublicKey]bool), probeTimes: make(map[signature.PublicKey]time.Duration),
		connected: make(map[signature.PublicKey]bool), budgets: newPeerBudgets()}
	n.workers = delegation.NewTable(options.Authority, options.OnWorker)
	n.witnessCondition.Store(new(machine.WitnessCondition))
	n.sender = coalescing.NewSender(options.Sender, options.Loop, n.getSendDelay)
	n.router = machine.NewRouter(n.executeEffect, n.GetView)
	n.vrfKeys = identity.NewVRFKeyring(options.Keys, config.ReplicaIndex)

	genesis := options.Genesis
	replicaConfig := replication.Config{
		ID: getReplicaID(config.ReplicaIndex), GenesisDigest: genesis.ComputeDigest(), StateMachine: (*replicatedLedger)(n),
		Loop: options.Loop, Storage: options.Storage, Random: options.Random, Logger: options.Logger,
		Limits: options.ReplicationLimits, OnLeadershipChange: n.handleLeadershipChange, OnFailure: n.stopOnError,
		OnAppend: n.precomputeCommands, ExpandCommand: n.expandCommand, IsSaturated: n.isSaturatedByDemand,
		IsSaturatedByOwnWork: options.IsSaturatedByOwnWork, GetProposalInterval: n.getProposalInterval,
		Threshold: uint32(genesis.Threshold), FaultLimit: uint32(genesis.CommitteeSize - genesis.Threshold),
		Send: func(to replication.ReplicaID, payload []byte) {
			n.sender.Send(genesis.Referees[to-1].Key, &message.Replication{Payload: payload})
		},
		SendOnAllLinks: func(to replication.ReplicaID, payload []byte) {
			n.sender.Send(genesis.Referees[to-1].Key, &message.Replication{Payload: payload, UsesAllLinks: true})
		},
		IsReceiving: func(from replication.ReplicaID) bool {
			return options.IsReceiving != nil && options.IsReceiving(genesis.Referees[from-1].Key)
		},
		SigningKey: options.Keys.SigningKey, WallClock: options.WallClock,
		GetPublicKey: func(id replication.ReplicaID) signature.PublicKey {
			return options.Authority.GetAuthority().Referees[id-1].Key
		},
	}
	for index, party := range genesis.Referees {
		replicaConfig.Names[index] = party.Name
	}
	if n.replica, err = replication.NewNode(replicaConfig); err != nil {
		return nil, err
	}
	if n.storedPrefix, err = witness.ReadStoredPrefix(options.Storage.Log); err != nil {
		return nil, err
	}
	if err := n.openLedger(); err != nil {
		return nil, err
	}
	n.restoration.hasInitialState = n.replica.GetStatus().AppliedIndex > 0
	n.ledger.SetVaultHashKey(options.Keys.DeriveVaultHashKey())
	return n, nil
}

func newMachineConfig(options Options) (*machine.Config, error) {
	genesis, keys := options.Genesis, options.Keys
	index := protocol.FindParty(genesis.Referees, keys.SigningKey.GetPublicKey())
	if index < 0 {
		index = protocol.FindPartyByName(genesis.Referees, options.Name)
	}
	settings, err := options.Settings.ApplyDefaults(genesis)
	switch {
	case err != nil:
		return nil, err
	case index < 0:
		return nil, fmt.Errorf("the genesis lists no referee with key %s: check key_file and genesis",
			keys.SigningKey.GetPublicKey())
	case keys.RefereeSecret == nil:
		return nil, errors.New("the key file has no referee secret: check key_file")
	case keys.DeriveVRFKey().GetPublicKey() != genesis.VRFKey:
		return nil, errors.New("the referee secret does not match vrf_key of the genesis: check key_file and genesis")
	}
	return &machine.Config{
		Genesis: genesis, Settings: settings, ReplicaIndex: index,
		Logger: options.Logger, Random: options.Random, WallClock: options.WallClock,
	}, nil
}

// Start starts the state machines and begins to rejoin the other replicas. It precedes every message and request.
func (n *Node) Start() error {
	n.process = n.router.StartMachines(n.config, host{n}, n.startReplicaMachines)
	n.peerSizes = machine.TrackPeerSizes(n.process)
	if observe := n.options.OnSessionClosed; observe != nil {
		machine.HandleEvent(n.process, func(event machine.SessionFinished) { observe(event.State, event.Duration) })
	}
	if err := n.startRestoration(); err != nil {
		return err
	}
	if err := n.startReopeningStore(); err != nil {
		return err
	}
	n.startUpgrade()
	machine.HandleEvent(n.process, n.chargeResponse)
	machine.HandleMessage(n.process, machine.RoleReplica, n.recordClockSample)
	machine.HandleMessage(n.process, machine.RoleReplica, n.handleLoadRequest)
	n.watchProblems()
	return n.replica.Start()
}

// Stop fails the waiting requests and cancels all timers.
func (n *Node) Stop() {
	if n.isStopped {
		return
	}
	n.isStopped = true
	n.endTerm()
	eventloop.StopTimer(n.problemTimer)
	n.replica.Stop()
	n.router.StopMachines(n.process)
}

// stopOnError stops the node after an error of its storage or its random source.
func (n *Node) stopOnError(err error) {
	if n.isStopped || errors.Is(err, errStateTransfer) {
		return
	}
	// The caller may be in the middle of a step of the replica or the leader, so stop after it.
	n.options.Loop.Schedule(0, func() {
		if !n.isStopped {
			n.Stop()
			n.options.OnFailure(err)
		}
	})
}

// GetView returns the local ledger, which may be behind. It is safe outside the loop.
func (n *Node) GetView() *ledger.View { return n.ledger.GetView() }

// GetIdentityKey returns the replica's key in the genesis, by which its peers address it.
func (n *Node) GetIdentityKey() signature.PublicKey {
	return n.config.Genesis.Referees[n.config.ReplicaIndex].Key
}

// IsLeading reports whether the replica leads.
func (n *Node) IsLeading() bool {
	return n.term != nil ||
		n.isUpgradePending() && !n.isStopped && !n.restoration.isPending && n.process.IsLeader(n.config.ReplicaIndex)
}

// GetReplica returns the replication layer.
func (n *Node) GetReplica() *replication.Node { return n.replica }

// GetLeadership returns the replica's knowledge of the current leader.
func (n *Node) GetLeadership() replication.Leadership { return n.leadership }

// SetFreeDiskSpace reports the bytes that are available in the data directory.
func (n *Node) SetFreeDiskSpace(freeBytes uint64) {
	isLow := freeBytes < n.config.Settings.MinFreeDiskBytes
	if isLow && !n.isDiskLow {
		n.config.Logger.Warn("free disk space is below the watermark", "free_bytes", freeBytes, "watermark_bytes",
			n.config.Settings.MinFreeDiskBytes)
	}
	n.isDiskLow = isLow
	n.replica.GetMonitor().SetDiskLow(isLow)
	n.replica.SetSpareDiskSpace(freeBytes - min(freeBytes, n.config.Settings.MinFreeDiskBytes))
}
