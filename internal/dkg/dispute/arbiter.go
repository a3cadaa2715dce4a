// Package dispute is the referee's part in sessions. The leader's Arbiter assigns and closes them, a Runner on each
// replica runs their disputes, and a Judge turns evidence into verdicts. They share no state.
package dispute

import (
	"cmp"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// AbortReason says why a session ended without a key. No reason is an offense.
type AbortReason uint8

// Reasons for an abort.
const (
	// AbortTooFewDealers means that fewer than t dealers qualified in time.
	AbortTooFewDealers AbortReason = iota + 1
	// AbortMemberOffline means that a new draw is cheaper: more than f members went offline, or one did while disputes
	// were at their limit.
	AbortMemberOffline
	// AbortInvalidKey means that the qualified dealings sum to no valid key, which takes more than f faulty members.
	AbortInvalidKey
)

// Abort describes a session that ends without a key.
type Abort struct {
	Reason AbortReason
	// Headers are the verified headers that the leader holds, in ascending index order.
	Headers []protocol.Header
	// MissingDealers sent no dealing, and MissingMembers no acknowledgement.
	MissingDealers, MissingMembers protocol.IndexSet
}

// ArbiterLedger is the leader's applied ledger. Each proposal's callback runs inside the loop, after
// the call has returned, once the ledger has applied or rejected the record.
type ArbiterLedger interface {
	// IsEjected reports whether a verdict against the operator has been applied.
	IsEjected(operator signature.PublicKey) bool
	// IsOffline reports whether new draws skip the operator.
	IsOffline(operator signature.PublicKey) bool
	ProposeIssue(session *protocol.Session, key *protocol.VerifiedKey, done func(error))
	ProposeAbort(session *protocol.Session, abort Abort, done func(error))
}

// KeyVerifier turns drafts into keys that the ledger accepts.
type KeyVerifier interface {
	// PrepareCertificate follows each assignment of a session to a coordinator.
	PrepareCertificate(session *protocol.Session, coordinator signature.PublicKey)
	// PrepareKey announces a likely argument of VerifyKey. The results of its justifications must not be read yet.
	PrepareKey(session *protocol.Session, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs)
	// VerifyKey calls done inside the loop, after it has returned. An error means that draft is invalid.
	VerifyKey(session *protocol.Session, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs,
		done func(*protocol.VerifiedKey, error))
}

// Admission is the leader's view of the cluster's load.
type Admission interface {
	// IsIdle reports whether the cluster can afford work that may turn out to be needless.
	IsIdle() bool
	// ReportDelay says that a session has stopped working and waits for members, or for a dispute.
	ReportDelay(id protocol.SessionID, isEndorsing bool)
	// ReportCertificate says that a session works again, if it was delayed.
	ReportCertificate(id protocol.SessionID)
	// AcquireDisputePermit returns nil if disputes are at their limit. Otherwise the arbiter calls release once, with
	// whether the dispute has produced a key.
	AcquireDisputePermit() (release func(hasResult bool))
}

// ArbiterConfig holds the ports of an Arbiter.
type ArbiterConfig struct {
	Genesis *protocol.Genesis
	// ReplicaIndex is the leader's index in Genesis.Referees.
	ReplicaIndex int
	Loop         eventloop.Loop
	// Sender also delivers messages to the leader's own Runner.
	Sender    message.Sender
	Ledger    ArbiterLedger
	Verifier  KeyVerifier
	Admission Admission
	// IsReplicaImpaired reports whether the replica at an index should get no disputes.
	IsReplicaImpaired func(index int) bool
	// OnMissingDealings, if set, receives the dealers that a coordinator's first report omits. It is for diagnostics only.
	OnMissingDealings func(session *protocol.Session, dealers protocol.IndexSet)
	Logger            *slog.Logger
}

// Statistics counts an Arbiter's work.
type Statistics struct {
	OpenSessions, ActiveDisputes, QueuedDisputes int
	// CoordinatorStalls and RunnerStalls count the sessions that were also given to another node.
	CoordinatorStalls, RunnerStalls uint64
}

// Arbiter drives open sessions to an issue or an abort for one
// leader term. It keeps no durable state. It implements message.Handler; the referee calls
// HandleConnect for the peers that are already connected.
type Arbiter struct {
	config                ArbiterConfig
	sessions              map[protocol.SessionID]*arbitratedSession
	coordinators, runners workerPool
	// hadUnresponsiveMember refers to the last dispute of the leader's own Runner.
	hadUnresponsiveMember bool
	// disputeQueue holds the sessions whose dispute has not started, by ascending dueTime.
	disputeQueue        []*arbitratedSession
	queueTimer          eventloop.Timer
	statistics          Statistics
	earlyDealingLimiter *rate.Limiter
	// resultDelay is the time from an assignment to the coordinator's first message, progressDelay that between a
	// runner's messages, and disputeDelay a dispute's duration.
	resultDelay, progressDelay, disputeDelay dkg.DelayEstimator
	isClosed                                 bool
}

// SessionPhase is the progress of an open session. It only increases. The unanimous attempt continues until a dispute
// starts.
type SessionPhase uint8

// Phases of an open session.
const (
	PhaseCoordinated SessionPhase = iota + 1
	PhaseDisputeQueued
	PhaseDisputed
	phaseFinished
)

// SessionOptions describes the origin of a session.
type SessionOptions struct {
	// AllowRedraw permits AbortMemberOffline. The referee grants it only to a request's first attempt.
	AllowRedraw bool
	// IsResumed is set if an earlier leader may have assigned the session.
	IsResumed bool
}

type arbitratedSession struct {
	dkg.SignedSession
	SessionOptions
	phase     SessionPhase
	startTime time.Duration
	// timer detects a stall of the coordinator or of the runner.
	timer dkg.DeadlineTimer
	// coordinators and runners list the nodes that were given the session. All of them continue, and the first result
	// wins.
	coordinators, runners assignmentList
	// dealings holds what coordinators have reported, unverified.
	dealings []protocol.Dealing
	// queueTime is when the session entered the queue. From dueTime, its dispute starts even without idle cores.
	queueTime, dueTime time.Duration
	releasePermit      func(hasResult bool)
	progress           message.DisputeProgress
	hasDisputeResult   bool
	// resultCounts limits the results per replica.
	resultCounts [protocol.RefereeCount]int
	// hasCertificate is set once a certificate has gone to the verifier.
	hasCertificate bool
	// hasRunner is set once a runner of any term may have served dealings. A certificate then closes nothing, because it
	// could overtake a complaint about them.
	hasRunner bool
	// holdCount counts evidence for this session that is not yet judged and applied. It delays the closing.
	holdCount int
	// closing proposes a finished record. It is set while that waits for holdCount, or for an earlier proposal.
	closing     func(done func(error))
	isProposing bool
}

// NewArbiter returns an arbiter without sessions.
func NewArbiter(config ArbiterConfig) *Arbiter {
	a := &Arbiter{earlyDealingLimiter: rate.NewLimiter(earlySessionsPerSecond, earlySessionsPerSecond),
		config: config, sessions: make(map[protocol.SessionID]*arbitratedSession),
		coordinators: newWorkerPool(config.Genesis.Coordinators), runners: newWorkerPool(config.Genesis.Referees)}
	a.getLocalRunner().isConnected = true
	return a
}

// StartSession takes over a session that the ledger has opened.
func (a *Arbiter) StartSession(session dkg.SignedSession, options SessionOptions) {
	if a.isClosed || a.sessions[session.SessionID] != nil {
		return
	}
	s := &arbitratedSession{SignedSession: session, SessionOptions: options, phase: PhaseCoordinated,
		startTime: a.config.Loop.Now()}
	a.sessions[s.SessionID] = s
	if !s.IsReshare() && dkg.SelectIndices(s.Members, a.config.Ledger.IsEjected) != 0 {
		a.requireDispute(s)
	} else {
		a.assignCoordinator(s)
	}
}

// FinishSession forgets a session once the ledger has applied its issue or abort.
func (a *Arbiter) FinishSession(id protocol.SessionID) {
	s := a.sessions[id]
	if s == nil {
		return
	}
	a.releaseCoordinators(s, false)
	a.coordinators.finishAssignments(s.coordinators, a.config.Loop.Now())
	for _, runner := range s.runners { // A dispute's duration depends on its members, not on its runner's distance.
		runner.sessionCount--
	}
	a.leaveDispute(s)
	s.timer.StopTimer()
	s.phase = phaseFinished
	delete(a.sessions, id)
	a.StartQueuedDisputes()
}

// Close stops all timers and discards pending results, at the end of the leader's term.
func (a *Arbiter) Close() {
	a.isClosed = true
	for _, s := range a.sessions {
		s.timer.StopTimer()
		s.phase = phaseFinished
	}
	clear(a.sessions)
	eventloop.StopTimer(a.queueTimer)
	a.disputeQueue = nil
}

// HandleEjection must be called after the ledger has applied a verdict against operator.
func (a *Arbiter) HandleEjection(operator signature.PublicKey) {
	for _, s := range dkg.ListByOpenIndex(a.sessions) {
		if dealer, member := s.FindRoles(operator); dealer != 0 || member != 0 {
			a.requireDispute(s)
		}
	}
}

// HandleMessage handles a session message from a coordinator or a runner, and ignores all others.
func (a *Arbiter) HandleMessage(from signature.PublicKey, received message.Message) {
	switch received := received.(type) {
	case *message.CertificateSubmission:
		a.handleCertificate(from, received)
	case *message.DelayReport:
		a.handleDelayReport(from, received)
	case *message.DisputeRequest:
		a.handleDelayReport(from,
			&message.DelayReport{SessionID: received.SessionID, Dealings: received.Dealings, IsEndorsing: true})
	case *message.DisputeProgress:
		a.handleProgress(from, received)
	case *message.DisputeResult:
		a.handleResult(from, received)
	}
}

// HandleConnect makes a coordinator or a replica eligible.
func (a *Arbiter) HandleConnect(peer signature.PublicKey) {
	if w := cmp.Or(a.coordinators.findWorker(peer), a.runners.findWorker(peer)); w != nil {
		w.isConnected, w.warmUpDeadline = true, a.config.Loop.Now()+workerWarmUp
		w.minDuration, w.sampleCount = 0, 0
	}
}

// HandleDisconnect gives the sessions of a lost coordinator or replica to another one.
func (a *Arbiter) HandleDisconnect(peer signature.PublicKey) {
	w := cmp.Or(a.coordinators.findWorker(peer), a.runners.findWorker(peer))
	if w == nil {
		return
	}
	w.isConnected = false
	for _, s := range dkg.ListByOpenIndex(a.sessions) {
		if s.phase == PhaseCoordinated && !s.hasCertificate && s.coordinators.getLatestWorker() == w {
			a.assignCoordinator(s)
		} else if s.runners.getLatestWorker() == w && !s.hasDisputeResult {
			a.assignRunner(s, a.getLocalRunner())
		}
	}
}

// GetStatistics returns the counters of this term.
func (a *Arbiter) GetStatistics() Statistics {
	statistics := a.statistics
	statistics.OpenSessions, statistics.QueuedDisputes = len(a.sessions), len(a.disputeQueue)
	return statistics
}

// SessionStatus is the leader's view of an open session.
type SessionStatus struct {
	Phase SessionPhase
	Age   time.Duration
	// Coordinator is the name of the latest coordinator, if any.
	Coordinator string
	// MissingDealers and MissingMembers have not answered in the dispute. They are empty in other phases.
	MissingDealers, MissingMembers protocol.IndexSet
}

// GetSessionStatus reports false unless the session is open.
func (a *Arbiter) GetSessionStatus(id protocol.SessionID) (SessionStatus, bool) {
	s := a.sessions[id]
	if s == nil {
		return SessionStatus{}, false
	}
	status := SessionStatus{Phase: s.phase, Age: a.config.Loop.Now() - s.startTime,
		MissingDealers: s.progress.MissingDealers, MissingMembers: s.progress.MissingMembers}
	if coordinator := s.coordinators.getLatestWorker(); coordinator != nil {
		status.Coordinator = coordinator.Name
	}
	return status, true
}
