// Package dispute is the referee's part in sessions. An Arbiter closes them, and a Judge turns evidence into
// verdicts. The two share no state.
package dispute

import (
	"log/slog"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// proposalRetryDelay separates a failed proposal from the next attempt.
const proposalRetryDelay = 20 * time.Millisecond

// AbortReason says why a session ended without a key. No reason is an offense.
type AbortReason uint8

// Reasons for an abort.
const (
	// AbortTooFewDealers means that fewer than t dealers qualified in time.
	AbortTooFewDealers AbortReason = iota + 1
	// AbortMemberOffline means that a member went offline while disputes were at their limit, so a new draw is cheaper.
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

// ArbiterConfig holds the ports and limits of an Arbiter.
type ArbiterConfig struct {
	Genesis *protocol.Genesis
	// MaxDisputes limits concurrent disputes. One coordinator's sessions get at most two thirds of it.
	MaxDisputes int
	Loop        eventloop.Loop
	Sender      message.Sender
	Ledger      ArbiterLedger
	Verifier    KeyVerifier
	// ReportEvidence receives evidence that the arbiter has found. Its session stays open until the call of done.
	ReportEvidence func(evidence *protocol.Evidence, culprit signature.PublicKey, done func())
	// IsFailureSuspected, if set, reports whether many operators are overdue or have just been marked offline.
	IsFailureSuspected func() bool
	// OnMissingDealings, if set, receives the dealers that a coordinator's dispute request omits. It is for diagnostics
	// only.
	OnMissingDealings func(session *protocol.Session, dealers protocol.IndexSet)
	Logger            *slog.Logger
}

// Statistics counts an Arbiter's work.
type Statistics struct {
	OpenSessions, ActiveDisputes, QueuedDisputes int
	// Accusations counts missing-share complaints: served dealings that a member's last acknowledgement left out.
	Accusations uint64
	// Justifications counts those that were verified.
	Justifications    uint64
	Disputes          uint64
	CoordinatorStalls uint64
}

// Arbiter drives open sessions to an issue or an abort for one
// leader term. It keeps no durable state. It implements message.Handler; the referee calls
// HandleConnect for the peers that are already connected.
type Arbiter struct {
	config       ArbiterConfig
	sessions     map[protocol.SessionID]*arbitratedSession
	coordinators []*coordinatorState
	// disputeQueue holds the sessions that wait for a dispute slot, oldest first.
	disputeQueue []*arbitratedSession
	statistics   Statistics
	// resultDelay is the time from an assignment to its result, and acknowledgementDelay that from
	// serving a dispute's dealings to t acknowledgements.
	resultDelay, acknowledgementDelay dkg.DelayEstimator
	assignmentCount                   uint64
	isClosed                          bool
}

// SessionPhase is the progress of an open session.
type SessionPhase uint8

// Phases of an open session.
const (
	PhaseCoordinated SessionPhase = iota + 1
	PhaseDisputeQueued
	PhaseDisputed
	PhaseClosing
	phaseFinished
)

type arbitratedSession struct {
	dkg.SignedSession
	phase       SessionPhase
	allowRedraw bool
	startTime   time.Duration
	timer       dkg.DeadlineTimer
	// assignments lists the coordinators that were given the session. The last is the current one.
	assignments []*assignment
	dispute     *dispute
	// holdCount counts evidence for this session that is not yet judged and applied. It delays the closing.
	holdCount int
	// proposeClosing is set while a finished record waits for holdCount to reach zero.
	proposeClosing func()
}

// NewArbiter returns an arbiter without sessions.
func NewArbiter(config ArbiterConfig) *Arbiter {
	a := &Arbiter{config: config, sessions: make(map[protocol.SessionID]*arbitratedSession)}
	for _, party := range config.Genesis.Coordinators {
		a.coordinators = append(a.coordinators, &coordinatorState{Party: party})
	}
	return a
}

// StartSession takes over a session that the ledger has opened. With allowRedraw, which the referee
// grants only to a request's first attempt, it may be aborted with AbortMemberOffline.
func (a *Arbiter) StartSession(session dkg.SignedSession, allowRedraw bool) {
	if a.isClosed || a.sessions[session.SessionID] != nil {
		return
	}
	s := &arbitratedSession{SignedSession: session, phase: PhaseCoordinated, allowRedraw: allowRedraw,
		startTime: a.config.Loop.Now()}
	a.sessions[s.SessionID] = s
	if !s.IsReshare() && dkg.SelectIndices(s.Members, a.config.Ledger.IsEjected) != 0 {
		a.enterDispute(s)
	} else {
		a.assignCoordinator(s)
	}
}

// FinishSession forgets a session once the ledger has applied its issue or abort.
func (a *Arbiter) FinishSession(id protocol.SessionID) {
	if s := a.sessions[id]; s != nil {
		a.releaseCoordinators(s, false)
		a.leaveDispute(s)
		s.timer.StopTimer()
		s.phase = phaseFinished
		delete(a.sessions, id)
		a.startQueuedDisputes()
	}
}

// Close stops all timers and discards pending results, at the end of the leader's term.
func (a *Arbiter) Close() {
	a.isClosed = true
	for _, s := range a.sessions {
		s.timer.StopTimer()
		s.phase = phaseFinished
	}
	clear(a.sessions)
	a.disputeQueue = nil
}

// HandleEjection must be called after the ledger has applied a verdict against operator.
func (a *Arbiter) HandleEjection(operator signature.PublicKey) {
	for _, s := range dkg.ListByOpenIndex(a.sessions) {
		if dealer, member := s.FindRoles(operator); dealer == 0 && member == 0 {
			continue
		}
		if s.phase == PhaseCoordinated {
			a.enterDispute(s)
		} else if s.dispute != nil {
			s.dispute.refreshEjected()
			s.dispute.evaluateRounds()
		}
	}
}

// HoldSession keeps an open session from closing until the matching call of ReleaseSession.
func (a *Arbiter) HoldSession(id protocol.SessionID) {
	if s := a.sessions[id]; s != nil {
		s.holdCount++
	}
}

// ReleaseSession ends one HoldSession.
func (a *Arbiter) ReleaseSession(id protocol.SessionID) {
	if s := a.sessions[id]; s != nil {
		s.holdCount--
		a.continueSession(s)
	}
}

func (a *Arbiter) convictDealer(s *arbitratedSession, evidence *protocol.Evidence) {
	a.HoldSession(s.SessionID)
	a.config.ReportEvidence(evidence, s.GetDealer(evidence.Header.Dealer).SigningKey, func() {
		a.ReleaseSession(s.SessionID)
	})
}

// HandleMessage handles a session message from a coordinator or an operator, and ignores all others.
func (a *Arbiter) HandleMessage(from signature.PublicKey, received message.Message) {
	if a.isClosed {
		return
	}
	switch received := received.(type) {
	case *message.CertificateSubmission:
		a.handleCertificate(from, received)
	case *message.DisputeRequest:
		a.handleDisputeRequest(from, received)
	case *message.DealResponse:
		if d := a.admitDisputeMessage(received.SessionID, from); d != nil && protocol.FindIndex(d.session.GetDealers(),
			from) == received.Dealing.Header.Dealer {
			d.addDealings([]protocol.Dealing{received.Dealing})
		}
	case *message.AcknowledgementSubmission:
		if d := a.admitDisputeMessage(received.SessionID, from); d != nil {
			d.addAcknowledgement(from, &received.Acknowledgement)
		}
	case *message.JustificationSubmission:
		if d := a.admitDisputeMessage(received.SessionID, from); d != nil {
			d.addJustification(from, &received.Justification)
		}
	}
}

// HandleConnect makes a coordinator eligible, or repeats to an operator what its disputes need.
func (a *Arbiter) HandleConnect(peer signature.PublicKey) {
	if coordinator := a.findCoordinator(peer); coordinator != nil {
		coordinator.isConnected = true
		coordinator.penaltyDeadline = max(coordinator.penaltyDeadline, a.config.Loop.Now()+coordinatorWarmUp)
		return
	}
	if a.statistics.ActiveDisputes == 0 {
		return
	}
	for _, s := range dkg.ListByOpenIndex(a.sessions) {
		if d := a.admitDisputeMessage(s.SessionID, peer); d != nil && d.round >= roundAcknowledging {
			d.sendUpdate(peer, s.GetAllIndices(), true)
		}
	}
}

// HandleDisconnect moves the sessions of a lost coordinator to another one.
func (a *Arbiter) HandleDisconnect(peer signature.PublicKey) {
	coordinator := a.findCoordinator(peer)
	if coordinator == nil {
		return
	}
	coordinator.isConnected = false
	for _, s := range dkg.ListByOpenIndex(a.sessions) {
		if s.phase == PhaseCoordinated && s.getCoordinator() == coordinator {
			a.assignCoordinator(s)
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
	// Coordinator is the name of the current coordinator, if any.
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
	status := SessionStatus{Phase: s.phase, Age: a.config.Loop.Now() - s.startTime}
	if coordinator := s.getCoordinator(); coordinator != nil {
		status.Coordinator = coordinator.Name
	}
	if s.phase == PhaseDisputed {
		status.MissingDealers, status.MissingMembers = s.dispute.findMissing()
	}
	return status, true
}

// issueKey has a draft verified, and proposes its key. The session continues as a dispute if the ledger rejects the
// key, or if a coordinator's certificate is invalid.
func (a *Arbiter) issueKey(s *arbitratedSession, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs) {
	s.phase = PhaseClosing
	s.timer.StopTimer()
	a.config.Verifier.VerifyKey(s.Session, draft, inputs, func(key *protocol.VerifiedKey, err error) {
		switch {
		case s.phase != PhaseClosing:
			return
		case err == nil:
			s.proposeClosing = func() {
				a.config.Ledger.ProposeIssue(s.Session, key, func(err error) { a.resumeSession(s, err) })
			}
		case draft.Dispute != nil:
			a.config.Logger.Warn("the qualified dealings yield no valid key", "session", s.SessionID, "error", err)
			s.proposeClosing = func() { a.abortSession(s, AbortInvalidKey) }
		default:
			a.resumeSession(s, err)
		}
		a.continueSession(s)
	})
}

func (a *Arbiter) abortSession(s *arbitratedSession, reason AbortReason) {
	s.phase = PhaseClosing
	s.timer.StopTimer()
	a.config.Ledger.ProposeAbort(s.Session, s.dispute.newAbort(reason), func(err error) { a.resumeSession(s, err) })
}

// continueSession takes the step that evidence or a verification had delayed.
func (a *Arbiter) continueSession(s *arbitratedSession) {
	switch {
	case s.phase == PhaseDisputed:
		s.dispute.evaluateRounds()
	case s.phase == PhaseClosing && s.holdCount == 0 && s.proposeClosing != nil:
		propose := s.proposeClosing
		s.proposeClosing = nil
		propose()
	}
}

// resumeSession reopens a session whose closing failed with err.
func (a *Arbiter) resumeSession(s *arbitratedSession, err error) {
	if err == nil || s.phase != PhaseClosing {
		return
	}
	a.config.Logger.Info("session continues as a dispute", "session", s.SessionID, "reason", err)
	s.timer.RestartTimer(a.config.Loop, proposalRetryDelay, func() {
		if s.dispute != nil && s.dispute.round != roundQueued {
			s.phase = PhaseDisputed
			s.dispute.evaluateRounds()
		} else {
			a.enterDispute(s)
		}
	})
}
