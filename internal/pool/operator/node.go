// Package operator implements an operator: Node is its deterministic state machine, and Run the
// daemon that connects a Node to the network, the disk and the control socket.
//
// The key file is the only state that an operator cannot lose. Shares are recomputed from it and
// the ledger, and evidence is kept only until the referee has committed it.
package operator

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/authorityfile"
	"github.com/fuller-keyforge/keyforge/internal/node/coalescing"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/pool/leaderlink"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/pool/pads"
	"github.com/fuller-keyforge/keyforge/internal/pool/witness"
	"github.com/fuller-keyforge/keyforge/internal/session/delegation"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/member"
	"github.com/fuller-keyforge/keyforge/internal/session/signing"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/filedir"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// Options are the ports and settings of a Node.
type Options struct {
	Name string
	// Genesis is required. Only NewNode reads its Operators, which the caller may clear afterwards.
	Genesis *protocol.Genesis
	// Authority holds the authority changes that the node knows. Nil starts from Genesis.
	Authority *protocol.AuthorityTracker
	// AuthorityStore, if set, makes the changes of Authority durable.
	AuthorityStore *authorityfile.Store
	// Keys is the content of the key file at the start.
	Keys *identity.KeyFile
	// UpdateKeyFile has the contract of identity.KeyFileGuard.UpdateKeyFile. It is called outside the loop.
	UpdateKeyFile func(update func(*identity.KeyFile) error) (*identity.KeyFile, error)
	Database      kv.Store
	// HeaderDirectory holds the header log, and WitnessDirectory the witness store.
	HeaderDirectory, WitnessDirectory filedir.Directory
	Loop                              eventloop.Loop
	Sender                            message.Sender
	// Random must be cryptographically secure. It is read only inside the loop.
	Random io.Reader
	// WallClock dates epoch secrets, and ends authorizations and enrollment delays.
	WallClock func() time.Time
	Logger    *slog.Logger
	// OnFailure receives the first error after which the node must not be used: a failed read, write or sync.
	OnFailure func(error)

	// IsReceiving, if set, reports whether a message from a peer has partly arrived.
	IsReceiving func(peer signature.PublicKey) bool
	// MeasureLoad, if set, returns the CPU utilization as cpuload.Meter does.
	MeasureLoad func() int
	// OnDirectory, if set, receives the addresses that the ledger holds.
	OnDirectory func(*message.Directory)
	// OnWorker, if set, receives the changes of the workers that the operator must dial.
	OnWorker delegation.Change
	// OnECDSARun is that of signing.SignerConfig.
	OnECDSARun func()
	// RunSlowTask, if set, is called outside the loop to run a computation that can take a minute.
	RunSlowTask func(task func())
	// RotationInterval is the age at which an epoch is replaced. Zero rotates only on request.
	RotationInterval time.Duration
	// EnrollmentDelay is that of signing.Policy.
	EnrollmentDelay time.Duration
	// SkipLinkTransfer is that of config.Operator.
	SkipLinkTransfer bool
}

// Node is an operator's state machine. It implements message.Handler. Its methods must be called inside the loop.
type Node struct {
	options    Options
	loop       eventloop.Loop
	logger     *slog.Logger
	signingKey signature.PublicKey
	// genesisOperators holds the signing keys of Genesis.Operators.
	genesisOperators []signature.PublicKey
	// ctx cancels a running recovery.
	ctx     context.Context
	failure error

	link   *leaderlink.Link
	member *member.Member
	shares *sharestore.Store
	host   memberHost
	epochs epochManager
	stream outcomeStream
	outbox evidenceOutbox
	syncer syncer

	headers      headerStore
	passedChecks shareCheckCache
	// confirmationSender applies confirmationDelay.
	confirmationSender *coalescing.Sender

	witness *witness.Witness

	padInventory *pads.Inventory
	padCommitter *pads.Committer

	erasure    erasureState
	retention  retention
	links      linkReporter
	transfer   linkTransfer
	forks      forkState
	recoveries recoveryState
	// statements and statementLimiters are indexed by the replica that made the statements.
	statements        [protocol.RefereeCount][]pendingStatement
	statementLimiters [protocol.RefereeCount]*rate.Limiter

	signer     *signing.Signer
	committees *committeeCache
	exports    *exportGuard
	// reportedDelays holds the sorted content of each replica's latest DelayNotice.
	reportedDelays [protocol.RefereeCount][]record.Timestamp
	// uptimeOffset is the difference of getUptime and the loop's time. latestDelayUptime is the highest stored
	// observedDelay.uptime.
	uptimeOffset, latestDelayUptime time.Duration
	delayTimer                      eventloop.Timer

	workers     *delegation.Table
	workerTimer eventloop.DeadlineTimer

	// isConnected holds the connected peers other than replicas, and otherLinks those of them that are no workers.
	isConnected, otherLinks map[signature.PublicKey]bool
	coordinatorNotices      coordinatorNotices
	lookups                 []*lookup
	isRecovering            bool
}

// NewNode loads the node's state from options.Database. It must be called inside the loop.
// The end of ctx interrupts slow offloaded work, so that the loop can be closed promptly.
func NewNode(ctx context.Context, options Options) (*Node, error) {
	if options.RunSlowTask == nil {
		options.RunSlowTask = func(task func()) { task() }
	}
	if options.Authority == nil {
		options.Authority = protocol.NewAuthorityTracker(options.Genesis)
	}
	n := &Node{
		options: options, loop: options.Loop, logger: options.Logger, signingKey: options.Keys.SigningKey.GetPublicKey(),
		ctx: ctx, otherLinks: make(map[signature.PublicKey]bool), isConnected: make(map[signature.PublicKey]bool),
	}
	n.genesisOperators = make([]signature.PublicKey, len(options.Genesis.Operators))
	for index, admission := range options.Genesis.Operators {
		n.genesisOperators[index] = admission.SigningKey
	}
	n.host.node, n.epochs.node, n.stream.node, n.outbox.node, n.syncer.node = n, n, n, n, n
	n.retention.node, n.links.node, n.headers.node = n, n, n
	n.epochs.set = newEpochSet(options.Genesis.ClusterID, options.Keys, nil)
	n.transfer = newLinkTransfer(n)
	n.link = leaderlink.New(leaderlink.Options{
		Loop: n.loop, Sender: options.Sender, Referees: options.Genesis.Referees,
		Authority: options.Authority, OnLeader: n.handleLeader, OnDirectory: options.OnDirectory,
		OnRecovery:      n.handleRecovery,
		MeasureLoad:     options.MeasureLoad,
		GetCheckedIndex: n.getCheckedIndex,
		WallClock:       options.WallClock,
	})
	n.startPads()
	n.confirmationSender = coalescing.NewSender(options.Sender, n.loop,
		func(message.Message) time.Duration { return confirmationDelay })
	n.workers = delegation.NewTable(options.Authority, options.OnWorker)
	n.member = member.New(member.Config{
		Genesis: options.Genesis, Authority: options.Authority, SigningKey: n.signingKey,
		Loop: n.loop, Sender: options.Sender, Host: &n.host, HeaderStore: &n.headers, Random: options.Random,
		Pads: n.padInventory, FindReplica: n.workers.FindReplica, Logger: n.logger,
	})
	n.signer, n.committees = n.newSigner(), newCommitteeCache()
	var err error
	if n.exports, err = loadExportGuard(n); err != nil {
		return nil, err
	}
	if n.shares, err = sharestore.Open(options.Database, sharestore.Owner{ClusterID: options.Genesis.ClusterID,
		SigningKey: n.signingKey}); err != nil {
		return nil, err
	}
	if err := errors.Join(n.outbox.loadCulprits(), n.loadForks(), n.retention.loadProgress(), n.loadDelays(),
		n.stream.loadCertification(), n.headers.restoreHeaders(), n.loadAccusations(), n.startWitness()); err != nil {
		return nil, err
	}
	if err := n.loadRecoveries(); err != nil {
		return nil, err
	}
	n.stream.rewindForRestoredEpochs()
	n.startRecovery()
	n.updateCoordinatorNotices()
	if n.retention.restartTerm > 0 {
		n.links.reportAllLinks()
	}
	return n, nil
}

// HandleMessage implements message.Handler.
func (n *Node) HandleMessage(from signature.PublicKey, received message.Message) {
	if n.failure != nil {
		return
	}
	if replica := n.link.FindReplica(from); replica >= 0 {
		n.handleRefereeMessage(replica, from, received)
	} else if n.workers.FindReplica(from) >= 0 {
		n.handleWorkerMessage(from, received)
	} else if !n.signer.HandleMessage(from, received) {
		n.host.deliverMessage(delivery{from: from, message: received})
	}
}

func (n *Node) handleRefereeMessage(replica int, from signature.PublicKey, received message.Message) {
	if proof, isProof := received.(*message.ConsistencyProof); isProof {
		n.handleExtensionProof(proof)
	}
	if request, isFence := received.(*message.FenceRequest); isFence {
		n.handleFence(&request.Fence)
	}
	if n.witness.HandleMessage(replica, received) { // Witnessing does not depend on the ledger that the operator follows.
		return
	}
	if n.link.IsLeader(from) {
		n.links.handleLeaderMessage(received)
	}
	switch received := received.(type) { // A replica whose ledger is refused may still send these.
	case *message.CertifiedOutcomeBatch:
		n.stream.handleBatch(replica, received)
		return
	case *message.WorkerList:
		n.handleWorkerList(replica, received)
		return
	case *message.LinkReceipt:
		return
	case *message.LinkQuery:
		n.attestLink(from, received)
		return
	case *message.LinkPageQuery:
		n.transfer.signPage(replica, received)
		return
	case *message.RelayedLinkPage:
		n.transfer.handlePage(replica, received)
		return
	case *message.ImpairmentNotice:
		n.stream.avoidReplica(replica)
		return
	case *message.EnrollmentNotice:
		n.exports.handleNotice(replica)
		return
	case *message.DelayNotice:
		n.handleDelayNotice(replica, received)
		return
	case *message.ExportResponse:
		n.exports.handleResponse(replica, received)
		return
	case *message.CertifiedAction, *message.RestoredAddress, *message.AuthorityChanges, *message.HeartbeatRequest:
		n.link.HandleMessage(from, received)
		return
	case *message.PadCommitmentRequest, *message.PadRecipientList, *message.PadDelivery:
		n.handlePadMessage(replica, from, received)
		return
	case *message.DealProbe:
		n.handleDealProbe(from, received)
		return
	case *message.PossessionChallenge:
		n.handlePossessionChallenge(from, received)
		return
	case *message.StatementConfirmation:
		n.handleStatementConfirmation(replica, received)
		return
	case *message.RetentionNotice:
		n.retention.handleNotice(replica, received)
		return
	case *message.RetainedRecords:
		n.retention.storePage(replica, received)
		return
	}
	if n.stream.checkReplica(replica) != nil || n.link.HandleMessage(from, received) {
		return
	}
	switch received := received.(type) {
	case *message.Registration:
		// A leader with a backlog still answers the heartbeats that preceded the last change.
		if *received != n.epochs.registration && (n.link.IsLeader(from) || n.epochs.registration.Membership == 0) {
			n.queryStatement(replica, delivery{from: from, message: received}, received)
		}
	case *message.EvidenceSettled:
		n.queryStatement(replica, delivery{from: from, message: received}, received)
	case *message.LateHeaderSettled:
		if late := n.member.FindLateHeader(received.HeaderID); late != nil {
			n.queryStatement(replica, delivery{from: from, message: received}, late)
		}
	case *message.CertifiedOutcomeResponse:
		n.handleOutcomeResponse(replica, received)
	case *message.ConfirmationRequest:
		n.handleConfirmationRequest(from, received)
	case *message.ShareStorageQuery:
		n.handleStorageQuery(replica, received)
	case *message.ClosedKeyProof:
		n.handleClosedKeyProof(received)
	case *message.EpochStatus:
		n.handleEpochStatus(replica, received)
	default:
		n.host.deliverMessage(delivery{from: from, message: received})
	}
}

// HandleConnect implements message.Handler.
func (n *Node) HandleConnect(peer signature.PublicKey) {
	if replica := n.link.FindReplica(peer); replica >= 0 {
		n.link.HandleConnect(peer)
		n.witness.HandleConnect(replica)
		n.options.Sender.Send(peer, n.retention.buildBackupNotice())
		n.stream.handleLinkChange(replica)
		return
	}
	if n.isConnected[peer] = true; n.workers.FindReplica(peer) < 0 {
		n.otherLinks[peer] = true
		n.updateCoordinatorNotices()
	}
}

// HandleDisconnect implements message.Handler.
func (n *Node) HandleDisconnect(peer signature.PublicKey) {
	if replica := n.link.FindReplica(peer); replica >= 0 {
		n.link.HandleDisconnect(peer)
		n.stream.handleLinkChange(replica)
	} else {
		delete(n.otherLinks, peer)
		delete(n.isConnected, peer)
		n.stream.handleRelayChange()
		n.updateCoordinatorNotices()
	}
}

func (n *Node) handleLeader() {
	n.outbox.handleLeader()
	n.links.sendReports()
	n.epochs.reconcileEpochs()
}

func (n *Node) sendToReplicas(m message.Message) {
	for index, replica := range n.options.Genesis.Referees {
		if n.link.IsConnected(index) {
			n.options.Sender.Send(replica.Key, m)
		}
	}
}

// RotateEpoch starts the registration of a new epoch and returns its number. GetStatus shows when it is current.
func (n *Node) RotateEpoch() (uint32, error) { return n.epochs.requestRotation() }

// updateShares commits a change of the share store, and reports whether the node can continue.
func (n *Node) updateShares(update func(*sharestore.Transaction) error) bool {
	if err := n.shares.Update(update); err != nil {
		n.stopOnError(err)
		return false
	}
	n.syncer.scheduleSync()
	return true
}

func (n *Node) stopOnError(err error) {
	if n.failure == nil {
		n.failure = err
		n.options.OnFailure(err)
	}
}
