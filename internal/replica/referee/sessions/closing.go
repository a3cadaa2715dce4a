package sessions

import (
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// abortRetryDelay separates the attempts of abortSession.
const abortRetryDelay = 100 * time.Millisecond

func (m *manager) handleHold(event machine.SessionHold) {
	if s := m.findRunningSession(event.SessionID); s != nil {
		s.isHeld = event.IsHeld
		m.proposeClosing(s)
	}
}

// handleRunnerAbort takes the decision of the leader's embedded worker. No other can cause a new draw.
// An earlier leader may have forged the event's session.
func (m *manager) handleRunnerAbort(event machine.RunAborted) {
	if s := m.findRunningSession(event.Abort.SessionID); s != nil && s.Context == event.Context {
		m.queueAbort(s, m.describeAbort(s, event.Abort), event.Abort.Headers)
	}
}

// queueAbort yields to evidence and to a finished key.
func (m *manager) queueAbort(s *session, reason string, headers []protocol.Header) {
	if s.closing == nil {
		s.closing = func(done func(error)) { m.ProposeRecord(newAbort(s.SessionID, reason, headers), done) }
		m.proposeClosing(s)
	}
}

// abortSession closes a session that cannot produce a key, in any phase.
func (m *manager) abortSession(s *session, reason string) {
	if s.phase == phaseFinished {
		return
	}
	m.ProposeRecord(newAbort(s.opened.ID, reason, nil), func(err error) {
		if err != nil {
			m.Schedule(abortRetryDelay, func() { m.abortSession(s, reason) })
		}
	})
}

// newAbort truncates reason, which is ASCII, to the ledger's limit.
func newAbort(id protocol.SessionID, reason string, headers []protocol.Header) *record.Abort {
	return &record.Abort{SessionID: id, Reason: reason[:min(len(reason), record.MaxAbortReasonSize)], Headers: headers}
}

func (m *manager) describeAbort(s *session, abort *message.SessionAbort) string {
	if abort.Reason == message.AbortInvalidKey {
		return "the qualified dealings sum to no valid key"
	}
	reason := fmt.Sprintf("fewer than %d dealers qualified in time", s.Threshold)
	if missing := m.listMissingOperators(s, abort.MissingDealers, abort.MissingMembers); len(missing) > 0 {
		reason += fmt.Sprintf("; %s did not respond: %s", protocol.FormatCount(len(missing), "operator", "operators"),
			protocol.FormatNames(missing))
	}
	return reason
}

// listMissingOperators returns the names of the given dealers and members, each once.
func (m *manager) listMissingOperators(s *session, dealers, members protocol.IndexSet) (names []string) {
	operators := m.GetView().GetRegistry().Operators
	for dealer := range dealers.All() {
		names = append(names, operators[s.GetDealer(dealer).Operator].Name)
	}
	for index := range members.All() {
		member := s.GetMember(index)
		if dealer := protocol.FindIndex(s.GetDealers(), member.SigningKey); dealer == 0 || !dealers.Contains(dealer) {
			names = append(names, operators[member.Operator].Name)
		}
	}
	return names
}

func (m *manager) issueKey(s *session, key *protocol.VerifiedKey) {
	s.closing = func(done func(error)) { m.checkAndProposeKey(s, key, done) }
	m.proposeClosing(s)
}

// checkAndProposeKey checks key, which a follower may have sent, and then waits for any evidence that has arrived.
// A result or abort that has arrived during the check stays queued, for the case that the ledger rejects this key.
func (m *manager) checkAndProposeKey(s *session, key *protocol.VerifiedKey, done func(error)) {
	m.keyChecks.addCheck(m.Context, m.newIssue(s, key), func(err error) {
		if err != nil || s.phase == phaseFinished {
			done(err)
			return
		}
		queued := s.closing
		s.closing = func(done func(error)) {
			s.closing = queued
			m.ProposeCommand(m.newIssue(s, key), func(_ uint64, err error) { done(err) })
		}
		s.isProposing = false
		m.proposeClosing(s)
	})
}

func (m *manager) newIssue(s *session, key *protocol.VerifiedKey) *state.Command {
	command := m.NewCommand(&record.Issue{SessionID: s.SessionID, Key: *key.Record, Verifications: key.Verifications})
	command.RecoveryData = key.RecoveryData
	return command
}

// proposeClosing keeps at most one proposal per session in flight.
func (m *manager) proposeClosing(s *session) {
	propose := s.closing
	if propose == nil || s.isProposing || s.isHeld || s.phase == phaseFinished {
		return
	}
	s.closing, s.isProposing = nil, true
	propose(func(err error) {
		if err != nil && s.phase != phaseFinished {
			m.Logger.Info("session continues after a failed proposal", "session", s.SessionID, "reason", err)
			m.Schedule(dispute.ProposalRetryDelay, func() { m.resumeSession(s) })
		}
	})
}

// resumeSession follows a failed proposal. Without another record to propose, another runner makes one.
func (m *manager) resumeSession(s *session) {
	s.isProposing = false
	switch {
	case s.closing != nil:
		m.proposeClosing(s)
	case s.phase == phaseRunning:
		m.addRunner(s)
	}
}
