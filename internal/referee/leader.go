package referee

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/admission"
	"github.com/fuller-keyforge/keyforge/internal/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/signature"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

// maintenanceInterval separates the steps of the background work.
const maintenanceInterval = 250 * time.Millisecond

// leader is the state of one term in which this replica leads. None of it is durable: the next
// leader rebuilds it from the ledger, from heartbeats and from the clients' retries.
type leader struct {
	*Node
	term    uint64
	arbiter *dispute.Arbiter
	judge   *dispute.Judge
	isEnded bool
	timer   eventloop.Timer

	queue   admission.Queue[*request]
	limiter *admission.Limiter
	// requests holds, by vault hash, every request that is queued, in a session or between two.
	requests     map[protocol.Digest]*request
	requestCount uint64
	sessions     map[protocol.SessionID]*openSession
	// relayed holds the cancel function of each relayed request, by the follower's index in the genesis and the ID.
	relayed [protocol.RefereeCount]map[uint64]func()
	// wasRefusing is whether checkAdmission failed at the last tick.
	wasRefusing bool

	pool          *poolMonitor
	possession    *possessionChecker
	repair        *repairPlanner
	recovery      *recoveryTracker
	verifications *verificationDispatcher
	// replicaReports holds the latest report of each connected follower, by index in the genesis.
	replicaReports [protocol.RefereeCount]*message.ReplicaReport

	nextAnnouncement, nextMaintenance time.Duration
}

func newLeader(n *Node, term uint64) *leader {
	l := &leader{Node: n, term: term, limiter: admission.NewLimiter(),
		requests: make(map[protocol.Digest]*request), sessions: make(map[protocol.SessionID]*openSession)}
	for index := range l.relayed {
		l.relayed[index] = make(map[uint64]func())
	}
	l.verifications = newVerificationDispatcher(l)
	l.judge = dispute.NewJudge(dispute.JudgeConfig{Loop: n.loop, Sender: n.options.Sender, Ledger: arbiterLedger{l}, Logger: n.logger,
		HoldSession:    func(id protocol.SessionID) { l.arbiter.HoldSession(id) },
		ReleaseSession: func(id protocol.SessionID) { l.arbiter.ReleaseSession(id) }})
	l.arbiter = dispute.NewArbiter(dispute.ArbiterConfig{ReportEvidence: l.judge.ProposeVerdict,
		Genesis: n.genesis, VRFKey: n.vrfKey, MaxDisputes: n.settings.MaxDisputes,
		Loop: n.loop, Sender: n.options.Sender, Ledger: arbiterLedger{l}, Random: n.options.Random, Logger: n.logger,
		OnMissingDealings: l.countLateDealings, DelegateVerification: l.verifications.delegateVerification, IsFailureSuspected: func() bool { return l.pool.suspicion.IsActive() }})
	l.pool, l.possession, l.repair, l.recovery = newPoolMonitor(l), newPossessionChecker(l), newRepairPlanner(l), newRecoveryTracker(l)
	return l
}

func (l *leader) startTerm() {
	l.announceLeadership()
	for _, coordinator := range l.genesis.Coordinators {
		if l.connected[coordinator.Key] {
			l.arbiter.HandleConnect(coordinator.Key)
		}
	}
	l.resumeSessions()
	l.timer = l.loop.Schedule(liveness.TickInterval, l.handleTick)
}

func (l *leader) endTerm() {
	l.isEnded = true
	eventloop.StopTimer(l.timer)
	l.counters.addArbiterStatistics(l.arbiter.GetStatistics())
	l.arbiter.Close()
	l.judge.Close()
	l.cancelRequests()
	l.possession.cancelChecks()
}

func (l *leader) announceLeadership() {
	l.nextAnnouncement = l.loop.Now() + message.AnnouncementInterval
	announcement := &message.LeaderAnnouncement{Term: l.term}
	announceTo := func(peer signature.PublicKey) {
		if l.connected[peer] {
			l.sendMessage(peer, announcement)
		}
	}
	for _, parties := range [...][]protocol.Party{l.genesis.Referees, l.genesis.Coordinators} {
		for _, party := range parties {
			announceTo(party.Key)
		}
	}
	for _, operator := range l.getView().Registry.Operators {
		announceTo(operator.SigningKey)
	}
}

// handleTick drives every timer of the term, other than those of the arbiter and of possession checks.
func (l *leader) handleTick() {
	l.timer = l.loop.Schedule(liveness.TickInterval, l.handleTick)
	now := l.loop.Now()
	l.pool.updateAvailability()
	l.limiter.ExpireStalled(now)
	l.refuseWaitersIfUnavailable()
	l.openSessions()
	if now >= l.nextAnnouncement {
		l.announceLeadership()
	}
	if now >= l.nextMaintenance && !l.pool.detector.IsInGrace() {
		l.nextMaintenance = now + maintenanceInterval
		l.possession.sampleKeys()
		l.repair.planRepairs()
		l.recovery.releaseConfirmed()
		l.recovery.sweepUnconfirmed()
	}
	l.repair.startRepairs()
}

func (l *leader) handleConnect(peer signature.PublicKey) {
	l.sendMessage(peer, &message.LeaderAnnouncement{Term: l.term})
	l.arbiter.HandleConnect(peer)
}

func (l *leader) handleDisconnect(peer signature.PublicKey) {
	if id := l.findReplica(peer); id != 0 {
		l.replicaReports[id-1] = nil
	}
	l.pool.handleDisconnect(peer)
	l.arbiter.HandleDisconnect(peer)
}

func (l *leader) handleCoordinatorMessage(from signature.PublicKey, received message.Message) {
	switch received := received.(type) {
	case *message.Heartbeat:
		l.pool.handleCoordinatorHeartbeat(from, received)
	case *message.CertificateSubmission, *message.DisputeRequest, *message.EvidenceSubmission:
		l.arbiter.HandleMessage(from, received)
		l.judge.HandleMessage(from, received)
	}
}

func (l *leader) handleOperatorMessage(operator *ledger.Operator, received message.Message) {
	switch received := received.(type) {
	case *message.Heartbeat:
		l.pool.handleOperatorHeartbeat(operator, received)
	case *message.EpochRegistration:
		l.pool.registerEpoch(operator, received.Keys)
	case *message.PossessionProof:
		l.possession.handleProof(operator.ID, received)
	case *message.ShareConfirmation:
		l.recovery.handleConfirmation(operator.ID, received.Sessions)
	default:
		if evidence, isEvidence := received.(*message.EvidenceSubmission); isEvidence && evidence.Evidence.Complaint != nil {
			l.counters.Accusations++
		}
		l.arbiter.HandleMessage(operator.SigningKey, received)
		l.judge.HandleMessage(operator.SigningKey, received)
	}
}

// handleCommit reacts to the records of one committed batch. The view already shows all of them.
func (l *leader) handleCommit(results []ledger.Result) {
	l.pool.handleRegistry(l.getView().Registry)
	for index := range results {
		switch result := &results[index]; {
		case result.ClosedSession != nil:
			l.finishSession(result)
		case result.Session != nil:
			l.startSession(result.Session, false)
		case result.Verdict != nil:
			culprit := l.getView().Registry.Operators[result.Verdict.Operator]
			l.logger.Warn("ejected an operator", "operator", culprit.Name, "offense", result.Verdict.Offense.String(),
				"session", result.Verdict.SessionID, "ledger_index", result.Index)
			l.arbiter.HandleEjection(culprit.SigningKey)
		}
	}
	l.openSessions()
}

// proposeCommand calls done, later, with the command's ledger index or the reason why it was not applied.
// It does so even if the term has ended meanwhile.
func (l *leader) proposeCommand(command *ledger.Command, done func(index uint64, err error)) {
	err := l.replica.Propose(wire.Encode(command), func(untyped any, err error) {
		if err != nil {
			done(0, err)
			return
		}
		result := untyped.(ledger.Result)
		done(result.Index, result.Rejection)
	})
	if err != nil {
		l.loop.Schedule(0, func() { done(0, err) })
	}
}

func (l *leader) newCommand(body record.Body) *ledger.Command {
	return ledger.NewCommand(l.options.WallClock(), body)
}

// proposeRecord is proposeCommand for a record without private data.
func (l *leader) proposeRecord(body record.Body, done func(error)) {
	l.proposeCommand(l.newCommand(body), func(_ uint64, err error) { done(err) })
}

// offloadRead runs read outside the loop, on the current view. It then calls done unless the term has
// ended. An error of read stops the node.
func (l *leader) offloadRead(read func(*ledger.View) error, done func()) {
	view := l.getView()
	var err error
	l.loop.Offload(func() { err = read(view) }, func() {
		if err != nil {
			l.stopOnError(err)
		} else if !l.isEnded {
			done()
		}
	})
}
