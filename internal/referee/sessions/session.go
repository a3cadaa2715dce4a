package sessions

import (
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/admission"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
)

// abortRetryDelay separates attempts to abort a session that the arbiter does not run.
const abortRetryDelay = 100 * time.Millisecond

// openSession is a session that the ledger has opened and not closed.
type openSession struct {
	*ledger.Session
	request   *request
	startTime time.Duration
	// isResumed is set if an earlier leader opened the session.
	isResumed bool
	// finalKind is that of the permit that a unanimous issue releases.
	finalKind admission.Kind
	// signed and approvalDigest are set while a reshare collects its approvals.
	signed         *protocol.SignedDescriptor
	approvalDigest protocol.Digest
	approvalTimer  eventloop.Timer
}

// resumeSessions takes over the sessions that earlier leaders left open. Their clients' retries join them.
func (m *manager) resumeSessions(event machine.TermStarted) {
	view := m.GetView()
	sessions, err := view.ListOpenSessions()
	if err != nil {
		m.StopOnError(err)
		return
	}
	for _, session := range sessions {
		m.startSession(session, true)
	}
	m.abortAfterReplicaChange()
	m.Logger.Info("leading", "term", event.Term, "resumed_sessions", len(sessions))
}

// startSession signs the descriptor of a session that this leader has proposed or resumed.
func (m *manager) startSession(opened *ledger.Session, isResumed bool) {
	r := m.requests[opened.VaultHash]
	if r == nil {
		vault, err := m.GetView().GetVault(opened.VaultHash)
		if err != nil {
			m.StopOnError(err)
			return
		}
		now := m.Now()
		r = &request{vaultHash: vault.Hash, owner: vault.Owner, generation: opened.Generation, curve: opened.Curve,
			priority: admission.PriorityBulk, attemptCount: 1, expiry: now + abandonedRequestTimeout,
			permit: m.limiter.Acquire(now)}
		m.addRequest(r)
	}
	s := &openSession{Session: opened, request: r, startTime: m.Now(), isResumed: isResumed}
	r.session, m.sessions[s.ID] = s, s
	m.RecordMetric(peakOpenSessionsMetric, len(m.sessions))
	// A draw skips only a fifth of the pool, so it can yield a committee that is known to fail.
	if unreachable := m.listUnreachable(s.Members); len(s.Members)-len(unreachable) < int(m.Genesis.Threshold) {
		m.abortSession(s, fmt.Sprintf("%d of %d members are unreachable: %s", len(unreachable), len(s.Members),
			protocol.FormatNames(unreachable)))
		return
	}
	view := m.GetView()
	descriptor, err := view.GetDescriptor(opened)
	if err != nil {
		m.StopOnError(err)
		return
	}
	s.approvalDigest = protocol.ComputeApprovalDigest(descriptor.ComputeContext())
	s.signed = &protocol.SignedDescriptor{Descriptor: *descriptor,
		Approvals: []protocol.Approval{{Signer: uint8(m.ReplicaIndex), Signature: m.SigningKey.Sign(s.approvalDigest)}}}
	if s.signed.ExchangeProofs, err = view.ListExchangeProofs(descriptor); err != nil {
		m.StopOnError(err)
		return
	}
	if !descriptor.IsReshare() {
		m.arbitrateSession(s)
		return
	}
	if s.signed.Credentials, err = view.ListCredentials(s.Members); err != nil {
		m.StopOnError(err)
		return
	}
	m.requestApprovals(s)
}

// arbitrateSession hands a session whose descriptor has all its approvals to the arbiter.
func (m *manager) arbitrateSession(s *openSession) {
	signed := s.signed
	s.signed = nil
	eventloop.StopTimer(s.approvalTimer)
	session, err := dkg.NewSignedSession(signed)
	if err != nil {
		m.abortSession(s, err.Error())
		return
	}
	m.Publish(machine.SessionStarted{Session: session.Session})
	m.arbiter.StartSession(session,
		dispute.SessionOptions{AllowRedraw: s.request.attemptCount == 1, IsResumed: s.isResumed})
}

func (m *manager) abortSession(s *openSession, reason string) {
	if m.sessions[s.ID] != s {
		return
	}
	m.ProposeRecord(newAbort(s.ID, reason, nil), func(err error) {
		if err != nil {
			m.Schedule(abortRetryDelay, func() { m.abortSession(s, reason) })
		}
	})
}

// newAbort truncates reason, which is ASCII, to the ledger's limit.
func newAbort(id protocol.SessionID, reason string, headers []protocol.Header) *record.Abort {
	return &record.Abort{SessionID: id, Reason: reason[:min(len(reason), record.MaxAbortReasonSize)], Headers: headers}
}

// finishSession handles an applied Issue or Abort.
func (m *manager) finishSession(result *ledger.Result) {
	s, now := m.sessions[result.Session.ID], m.Now()
	if s == nil { // A storage failure is stopping the replica.
		return
	}
	r := s.request
	delete(m.sessions, s.ID)
	eventloop.StopTimer(s.approvalTimer)
	m.arbiter.FinishSession(s.ID)
	m.Publish(machine.SessionFinished{State: result.ClosedSession.State, Duration: now - s.startTime})
	switch body := result.Command.Body.(type) {
	case *record.Abort:
		m.RecordMetric(abortedSessionsMetric, 1)
		m.Logger.Info("session aborted", "session", s.ID, "attempt", s.Attempt, "reason", body.Reason)
		m.reopenRequest(r, body.Reason)
	case *record.Issue:
		m.countExclusions(result.ClosedSession, body.Key.GetQualified())
		if result.ClosedSession.State == ledger.SessionUnanimous {
			m.releasePermit(s, s.finalKind)
		}
		m.finishRequest(r, nil)
	}
}
