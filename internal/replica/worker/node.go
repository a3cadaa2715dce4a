package worker

import (
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/coalescing"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/replica/worker/outcomerelay"
	"github.com/fuller-keyforge/keyforge/internal/replica/worker/segmentrelay"
	"github.com/fuller-keyforge/keyforge/internal/session/delegation"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// maxIdleUtilizationPercent leaves room for the processor time that small batches add.
const maxIdleUtilizationPercent = 50

// maxUnreportedEntryCount bounds the ledger entries that follow a worker's state at a high rate of sessions.
const maxUnreportedEntryCount = 2048

// NodeOptions are the ports of a Node.
type NodeOptions struct {
	Authority *protocol.AuthorityTracker
	// ReplicaIndex is that of the worker's replica in the genesis.
	ReplicaIndex int
	Loop         eventloop.Loop
	Sender       message.Sender
	Logger       *slog.Logger
	// MeasureLoad returns the CPU utilization as cpuload.Meter does.
	MeasureLoad func() int
	// GetRoundTrip, if set, returns the round trip of the link to an operator.
	GetRoundTrip func(operator signature.PublicKey) time.Duration
	// GetQueueSize, if set, returns the unsent bytes on the link to an operator.
	GetQueueSize func(operator signature.PublicKey) int
	// OnDirectory, if set, receives each directory of the replica, and the operators that may no longer connect.
	OnDirectory func(directory *message.Directory, removed []signature.PublicKey)
	// OnWorker, if set, receives the changes of the other replicas' workers.
	OnWorker delegation.Change
}

// Node is a Worker in a process of its own. It believes what its replica says about the cluster. It implements
// message.Handler, and its methods must be called inside the loop unless stated otherwise.
type Node struct {
	options    NodeOptions
	replicaKey signature.PublicKey
	sender     *coalescing.Sender
	worker     *Worker
	workers    *delegation.Table
	state      message.ReplicaState
	// operators holds the keys of the pool.
	operators atomic.Pointer[map[signature.PublicKey]bool]
	// isOperatorByLink has an entry for each connected peer.
	isOperatorByLink map[signature.PublicKey]bool
	operatorCount    uint32
	// utilizationPercent is that of the latest report.
	utilizationPercent uint8
	reported           message.RunnerStatistics
	lateDealings       *lateDealingQueue
	outcomes           *outcomerelay.Relay
	segments           *segmentrelay.Relay
	pads               *padDuty
	auditor            *dealingAuditor
	// receipts has one entry for each operator whose receipts wait for the next message to the replica.
	receipts []message.OperatorReceipt
}

// NewNode returns a worker without links, which admits the operators of the genesis until it has a directory.
func NewNode(options NodeOptions) *Node {
	genesis := options.Authority.GetAuthority().Genesis
	n := &Node{options: options, replicaKey: genesis.Referees[options.ReplicaIndex].Key,
		workers:          delegation.NewTable(options.Authority, options.OnWorker),
		isOperatorByLink: make(map[signature.PublicKey]bool)}
	operators := make(map[signature.PublicKey]bool, len(genesis.Operators))
	for _, admission := range genesis.Operators {
		operators[admission.SigningKey] = true
	}
	n.operators.Store(&operators)
	n.sender = coalescing.NewSender(options.Sender, options.Loop, n.getSendDelay)
	n.outcomes = outcomerelay.New(options.Loop, n.sender)
	n.segments = segmentrelay.New(segmentrelay.Config{Genesis: genesis, Loop: options.Loop, Sender: n.sender,
		Logger: options.Logger, GetQueueSize: options.GetQueueSize, GetLeader: nodeHost{n}.GetLeader})
	n.auditor = newDealingAuditor(n)
	n.lateDealings = newLateDealingQueue(n.auditor)
	n.worker = New(Config{Genesis: genesis, ReplicaIndex: options.ReplicaIndex, Loop: options.Loop,
		Sender: n.auditor, Host: nodeHost{n}, Logger: options.Logger, HasIdleCores: n.hasIdleCores})
	n.pads = newPadDuty(n)
	return n
}

// getSendDelay returns how long m may wait to share a packet with other messages.
func (n *Node) getSendDelay(m message.Message) time.Duration {
	switch m.(type) {
	case *message.VerifiedDraft, *message.FinalDraft:
		return n.state.SendDelay
	case *message.UnusedDealings: // The next report takes them along.
		return min(10*n.state.SendDelay, message.WorkerReportInterval)
	}
	return 0
}

// hasIdleCores is independent of the replicas, which are usually busy long before their workers.
func (n *Node) hasIdleCores() bool {
	return !n.state.IsBusy || n.utilizationPercent < maxIdleUtilizationPercent
}

// IsOperator reports whether key is that of an operator in the pool. It is safe outside the loop.
func (n *Node) IsOperator(key signature.PublicKey) bool { return (*n.operators.Load())[key] }

// FindReplica is that of Host. It is safe outside the loop.
func (n *Node) FindReplica(peer signature.PublicKey) int { return n.workers.FindReplica(peer) }

// CheckReadiness returns nil if the worker is assigned sessions, and otherwise the reason.
func (n *Node) CheckReadiness() error {
	if !(nodeHost{n}).IsConnected(n.replicaKey) {
		return errors.New("its replica is unreachable, or does not list it")
	} else if !n.state.IsWorkerReady {
		return errors.New("too few operators have a link to it")
	}
	return nil
}

// Start begins the reports to the replica.
func (n *Node) Start() {
	n.sendReport()
	interval := message.WorkerReportInterval
	if n.state.SendDelay > 0 {
		interval *= 2
	}
	n.options.Loop.Schedule(interval, n.Start)
}

func (n *Node) sendReport() {
	n.workers.RemoveExpired(n.options.Loop.Now())
	if !(nodeHost{n}).IsConnected(n.replicaKey) {
		return
	}
	sessions, total := n.worker.ListProgress(), n.worker.GetStatistics()
	report := &message.WorkerReport{OperatorCount: n.operatorCount, UtilizationPercent: message.UnknownUtilization,
		Statistics: message.RunnerStatistics{Sessions: total.Sessions - n.reported.Sessions,
			Disputes: total.Disputes - n.reported.Disputes, Accusations: total.Accusations - n.reported.Accusations,
			Justifications: total.Justifications - n.reported.Justifications}}
	report.Sessions, n.reported = sessions[:min(len(sessions), message.MaxListedSessionCount)], total
	n.pads.addToReport(report)
	n.auditor.addToReport(report)
	report.SentOutcomeCount = n.outcomes.TakeSentCount()
	if percent := n.options.MeasureLoad(); percent >= 0 {
		report.UtilizationPercent = uint8(percent)
	}
	n.utilizationPercent = report.UtilizationPercent
	n.sender.Send(n.replicaKey, report)
}

// HandleMessage implements message.Handler.
func (n *Node) HandleMessage(from signature.PublicKey, received message.Message) {
	if announced, isAuthority := received.(*message.AuthorityChanges); isAuthority &&
		protocol.ContainsParty(n.worker.config.Genesis.Referees, from) {
		validity.LearnAuthority(n.options.Authority, announced.Changes)
	} else if from == n.replicaKey {
		n.handleReplicaMessage(received)
	} else if n.IsOperator(from) {
		n.handleOperatorMessage(from, received)
	}
	n.worker.HandleMessage(from, received)
}

func (n *Node) handleOperatorMessage(from signature.PublicKey, received message.Message) {
	switch received := received.(type) {
	case *message.DealResponse:
		if !n.worker.HasSession(received.SessionID) {
			n.lateDealings.handleDealing(from, received)
		}
	case *message.DealingAuditResponse:
		n.auditor.handleResponse(from, received)
	case *message.PadRecipientQuery, *message.PadOrders, *message.PadCommitmentResponse:
		n.pads.HandleMessage(from, received)
	case *message.SignedAcknowledgement:
		n.segments.HandleAcknowledgement(from, received)
	case *message.CertifiedOutcomeRequest:
		n.outcomes.HandleRequest(from, received)
	case *message.ShareStorageReceipt:
		n.relayReceipt(from, received)
	}
}

func (n *Node) handleReplicaMessage(received message.Message) {
	switch received := received.(type) {
	case *message.ReplicaState:
		if n.state.Duty == message.DutyFanOut && received.Duty != message.DutyFanOut {
			n.outcomes.Reset()
		}
		n.pads.handleState(&n.state, received)
		n.state = *received
		n.worker.HandleLedgerChange()
	case *message.SegmentRelayRequest:
		n.segments.HandleRequest(received)
	case *message.WorkerAssignment:
		n.auditor.descriptors.Add(received.SessionID, received.Signed)
	case *message.PadPool:
		n.pads.setPool(received)
	case *message.OutcomeFeed:
		if err := n.outcomes.HandleFeed(received); err != nil {
			n.options.Logger.Error("cannot relay outcomes", "error", err)
		}
	case *message.WorkerList:
		if replica := int(received.Replica); replica < protocol.RefereeCount && replica != n.options.ReplicaIndex {
			n.workers.ReplaceList(replica, received.Workers, n.options.Loop.Now())
		}
	case *message.Directory:
		n.applyDirectory(received)
	}
}

func (n *Node) applyDirectory(directory *message.Directory) {
	operators := make(map[signature.PublicKey]bool, len(directory.Operators))
	for _, key := range directory.Operators {
		operators[key] = true
	}
	var removed []signature.PublicKey
	for key := range *n.operators.Swap(&operators) {
		if !operators[key] {
			removed = append(removed, key)
		}
	}
	if n.options.OnDirectory != nil {
		n.options.OnDirectory(directory, removed)
	}
}

// HandleConnect implements message.Handler. The replica assigns the sessions of an earlier link again.
func (n *Node) HandleConnect(peer signature.PublicKey) {
	n.HandleDisconnect(peer)
	if n.isOperatorByLink[peer] = n.IsOperator(peer); n.isOperatorByLink[peer] {
		n.operatorCount++
		n.worker.HandleConnect(peer)
		n.pads.HandleConnect(peer)
	}
}

// HandleDisconnect implements message.Handler.
func (n *Node) HandleDisconnect(peer signature.PublicKey) {
	if n.isOperatorByLink[peer] {
		n.operatorCount--
	}
	delete(n.isOperatorByLink, peer)
	n.sender.DiscardMessages(peer)
	if peer == n.replicaKey {
		n.state.IsWorkerReady = false
		n.worker.DropSessions()
		n.outcomes.Reset()
	}
}

// nodeHost implements Host.
type nodeHost struct{ *Node }

func (h nodeHost) IsConnected(peer signature.PublicKey) bool {
	_, isConnected := h.isOperatorByLink[peer]
	return isConnected
}

func (h nodeHost) GetRoundTrip(operator signature.PublicKey) time.Duration {
	if h.options.GetRoundTrip == nil {
		return 0
	}
	return h.options.GetRoundTrip(operator)
}

func (h nodeHost) IsBusy() bool { return h.state.IsBusy }

func (h nodeHost) GetDistance() time.Duration { return h.state.Distance }

func (h nodeHost) GetLeader() (replica int, isKnown bool) {
	return int(h.state.Leader) - 1, h.state.Leader != 0
}

func (h nodeHost) GetReplicaLink(replica int) scheduler.Link {
	link := h.state.Links[replica]
	return scheduler.Link{IsConnected: link.IsConnected, IsImpaired: link.IsImpaired, RoundTrip: link.RoundTrip}
}

func (h nodeHost) ListWorkers(replica int) []signature.PublicKey {
	return h.workers.ListReadyWorkers(replica)
}

func (h nodeHost) GetSessionState(openIndex uint64) SessionState {
	_, isOpen := slices.BinarySearch(h.state.OpenIndices, openIndex)
	// At a high rate, states are rare. The open sessions' allowances then exceed any worker's processor time anyway.
	isOpen = isOpen || h.state.SendDelay > 0 && openIndex >= h.state.LedgerSize &&
		openIndex-h.state.LedgerSize < maxUnreportedEntryCount
	return ClassifySession(isOpen, openIndex, h.state.LedgerSize)
}
