package sessions

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/quorum"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// sessionPhase is the progress of an open session. It stays zero for one that is aborted at once.
type sessionPhase uint8

const (
	// phaseApproving collects the signatures of a reshare's descriptor.
	phaseApproving sessionPhase = iota + 1
	phaseRunning
	phaseFinished
)

// session is the leader's state of a session that the ledger has opened and not closed.
type session struct {
	// SignedSession is set from phaseApproving.
	dkg.SignedSession
	opened    *state.Session
	request   *request
	phase     sessionPhase
	startTime time.Duration
	// isResumed is set if an earlier leader opened the session.
	isResumed bool
	// isRedrawn is set once checkRedraw has aborted the session.
	isRedrawn bool
	// stall is the latest report of one of its runners, or nil.
	stall *message.StallReport
	// approvals is set for a reshare.
	approvals *quorum.SignatureCollector
	// timer repeats the requests for approvals, and ends the wait for the reports about a resumed session.
	timer eventloop.DeadlineTimer
	// runners lists the replicas that were given the session, and isLocal is set once the leader's own process was. All
	// of them continue, and the first result wins.
	runners  []*scheduler.Task
	isLocal  bool
	progress message.SessionProgress
	// isHedged is set once superviseRunner has added a runner.
	isHedged bool
	// hasResult is set while a runner's key awaits the ledger's decision. lateDealers is that of its message.
	hasResult   bool
	lateDealers protocol.IndexSet
	// resultCounts limits the results per replica.
	resultCounts [protocol.RefereeCount]int
	// isHeld is set while evidence for this session is not yet judged and applied. It delays the closing.
	isHeld bool
	// closing proposes a finished record. It is set while that waits for a verdict, or for an earlier proposal.
	closing     func(done func(error))
	isProposing bool
}

func (s *session) isRunning() bool { return s.phase == phaseRunning }

// findRunningSession returns nil unless the session is open and its descriptor has all approvals.
func (m *manager) findRunningSession(id protocol.SessionID) *session {
	if s := m.sessions[id]; s != nil && s.isRunning() {
		return s
	}
	return nil
}

// listSessions returns the open sessions in ledger order.
func (m *manager) listSessions() []*session {
	return slices.SortedFunc(maps.Values(m.sessions), func(a, b *session) int {
		return cmp.Compare(a.opened.OpenIndex, b.opened.OpenIndex)
	})
}

func (m *manager) listRunningSessions() []*session {
	return slices.DeleteFunc(m.listSessions(), func(s *session) bool { return !s.isRunning() })
}

func (m *manager) isEjected(key signature.PublicKey) bool {
	return m.GetView().GetRegistry().IsEjected(key)
}

// isOffline reports whether new draws skip the operator.
func (m *manager) isOffline(key signature.PublicKey) bool {
	operator := m.GetView().GetRegistry().FindOperatorByKey(key)
	return operator == nil || operator.IsUnavailable()
}

// resumeSessions takes over the sessions that earlier leaders left open. Their clients' retries join them.
func (m *manager) resumeSessions(event machine.TermStarted) {
	view := m.GetView()
	sessions, err := view.ListOpenSessions()
	if err != nil {
		m.ReportFailure(err)
	}
	for _, session := range sessions {
		m.startSession(session, true)
	}
	m.abortAfterReplicaChange()
	m.Logger.Info("leading", "term", event.Term, "resumed_sessions", len(sessions))
}

// startSession signs the descriptor of a session that this leader has proposed or resumed.
func (m *manager) startSession(opened *state.Session, isResumed bool) {
	r := m.requests[opened.VaultHash]
	if r == nil {
		vault, err := m.GetView().GetVault(opened.VaultHash)
		if err != nil {
			m.ReportFailure(err)
			return
		}
		// The caller is unknown and may be revoked. So the request has expired, and reopens only if a retry joins it.
		r = &request{vaultHash: vault.Hash, owner: vault.Owner, generation: opened.Generation,
			keyType: opened.GetKeyType(), priority: scheduler.PriorityBulk, attemptCount: 1}
		m.addRequest(r)
	}
	s := &session{opened: opened, request: r, startTime: m.Now(), isResumed: isResumed}
	r.session, m.sessions[opened.ID] = s, s
	m.RecordMetric(peakOpenSessionsMetric, len(m.sessions))
	r.permit.RecordCommit()
	if opened.Version < protocol.LatestVersion {
		m.abortSession(s, "the protocol version has changed")
		return
	}
	if m.isInterrupted(s) {
		m.abortSession(s, "the ledger was restored from a backup")
		return
	}
	// A draw skips only a fifth of the pool, so it can yield a committee that is known to fail.
	if unreachable := m.listUnreachable(opened.Members); len(opened.Members)-len(unreachable) < int(m.Genesis.Threshold) {
		m.abortSession(s, fmt.Sprintf("%d of %d members are unreachable: %s", len(unreachable), len(opened.Members),
			protocol.FormatNames(unreachable)))
		return
	}
	signed, err := m.signDescriptor(opened)
	if err != nil {
		m.ReportFailure(err)
		return
	}
	if s.SignedSession, err = dkg.NewSignedSession(signed); err != nil {
		m.abortSession(s, err.Error())
	} else if s.IsReshare() {
		signed.PreviousHints = s.ComputePreviousHints()
		s.phase, s.approvals = phaseApproving, new(quorum.SignatureCollector)
		s.approvals.AddOwnSignature(struct{}{}, protocol.ComputeApprovalDigest(s.Context), signed.Approvals[0])
		m.requestApprovals(s)
	} else {
		m.runSession(s)
	}
}

// isInterrupted reports whether s opened before a recovery. It may have issued a lost key, to which any other key
// from the same dealings would be related.
func (m *manager) isInterrupted(s *session) bool {
	return s.opened.OpenIndex < m.GetView().GetLatestRecovery().Index
}

// signDescriptor returns the descriptor with the leader's approval, and with the proofs that members check.
func (m *manager) signDescriptor(opened *state.Session) (*protocol.SignedDescriptor, error) {
	view := m.GetView()
	descriptor, err := view.GetDescriptor(opened)
	if err != nil {
		return nil, err
	}
	digest := protocol.ComputeApprovalDigest(descriptor.ComputeContext())
	signed := &protocol.SignedDescriptor{Descriptor: *descriptor,
		Approvals: []protocol.Approval{{Signer: uint8(m.ReplicaIndex), Signature: m.SigningKey.Sign(digest)}}}
	if signed.ExchangeProofs, err = view.ListExchangeProofs(descriptor); err == nil && descriptor.IsReshare() {
		var credentials []protocol.Credential
		credentials, err = view.ListCredentials(opened.Members)
		signed.Credentials = protocol.EncodeCredentials(credentials)
	}
	return signed, err
}

// runSession starts a session whose descriptor has all its approvals.
func (m *manager) runSession(s *session) {
	s.phase, s.progress.MissingMembers = phaseRunning, s.GetAllIndices()
	s.timer.StopTimer()
	m.Publish(machine.SessionStarted{Session: s.Session})
	if r := s.request; s.isResumed {
		r.permit = m.limiter.EnqueueWork(m.newSessionWork(r), scheduler.PriorityDue, func() { m.resumeRunner(s) })
	} else {
		m.addRunner(s)
	}
}

// finishSession handles an applied Issue or Abort.
func (m *manager) finishSession(result *state.Result) {
	s := m.sessions[result.Session.ID]
	if s == nil { // A storage failure is stopping the replica.
		return
	}
	r := s.request
	if result.ClosedSession.State != state.SessionAborted {
		m.countLateDealings(s)
	}
	delete(m.sessions, s.opened.ID)
	for _, runner := range s.runners {
		runner.Finish()
	}
	if s.isLocal {
		m.localCount--
	}
	if s.isHedged {
		m.hedgedCount--
	}
	s.timer.StopTimer()
	s.phase = phaseFinished
	m.Publish(machine.SessionFinished{State: result.ClosedSession.State, Duration: m.Now() - s.startTime})
	switch body := result.Command.Body.(type) {
	case *record.Abort:
		m.RecordMetric(abortedSessionsMetric, 1)
		m.Logger.Info("session aborted", "session", s.opened.ID, "attempt", s.opened.Attempt, "reason", body.Reason)
		if m.isInterrupted(s) && r.waiters.CountWaiters() == 0 { // Only a new request may give the vault another key.
			r.expiry = m.Now()
		}
		m.reopenRequest(r, body.Reason)
	case *record.Issue:
		m.countExclusions(result.ClosedSession, &body.Key)
		m.holdPermitUntilCertified(r, result.Index)
		m.finishRequest(r, nil)
	}
}
