package dispute

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

// proposalRetryDelay separates a failed proposal from the next attempt.
const proposalRetryDelay = 20 * time.Millisecond

// HoldSession keeps an open session from closing until the matching call of ReleaseSession.
func (a *Arbiter) HoldSession(id protocol.SessionID) {
	if s := a.sessions[id]; s != nil {
		s.holdCount++
	}
}

// ReleaseSession ends one HoldSession.
func (a *Arbiter) ReleaseSession(id protocol.SessionID) {
	if s := a.sessions[id]; s != nil && s.holdCount > 0 { // The hold may have started before the term.
		s.holdCount--
		a.proposeClosing(s)
	}
}

// AbortSession takes the decision of the leader's own Runner. No follower can cause a new draw.
// An earlier leader may have forged session.
func (a *Arbiter) AbortSession(session *protocol.Session, abort Abort) {
	if s := a.sessions[session.SessionID]; s != nil && s.Context == session.Context && s.closing == nil {
		s.closing = func(done func(error)) { a.config.Ledger.ProposeAbort(s.Session, abort, done) }
		a.proposeClosing(s)
	}
}

func (a *Arbiter) issueKey(s *arbitratedSession, key *protocol.VerifiedKey) {
	s.closing = func(done func(error)) { a.config.Ledger.ProposeIssue(s.Session, key, done) }
	a.proposeClosing(s)
}

// proposeClosing keeps at most one proposal per session in flight.
func (a *Arbiter) proposeClosing(s *arbitratedSession) {
	propose := s.closing
	if propose == nil || s.isProposing || s.holdCount > 0 || s.phase == phaseFinished {
		return
	}
	s.closing, s.isProposing = nil, true
	propose(func(err error) {
		if err != nil && s.phase != phaseFinished {
			a.config.Logger.Info("session continues as a dispute", "session", s.SessionID, "reason", err)
			a.config.Loop.Schedule(proposalRetryDelay, func() { a.resumeSession(s) })
		}
	})
}

// resumeSession follows a failed proposal. Without another record to propose, the leader's own runner makes one.
func (a *Arbiter) resumeSession(s *arbitratedSession) {
	switch s.isProposing = false; {
	case s.closing != nil:
		a.proposeClosing(s)
	case s.phase == PhaseDisputed:
		a.assignRunner(s, a.getLocalRunner())
	default:
		a.requireDispute(s)
	}
}
