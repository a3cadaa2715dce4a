package referee

import (
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/admission"
	"github.com/fuller-keyforge/keyforge/internal/statustext"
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
	// signed and approvalDigest are set while a reshare collects its approvals.
	signed         *protocol.SignedDescriptor
	approvalDigest protocol.Digest
	approvalTimer  eventloop.Timer
}

// resumeSessions takes over the sessions that earlier leaders left open. Their clients' retries join them.
func (l *leader) resumeSessions() {
	view := l.getView()
	sessions, err := view.ListOpenSessions()
	if err != nil {
		l.stopOnError(err)
		return
	}
	for _, session := range sessions {
		vault, err := view.GetVault(session.VaultHash)
		if err != nil {
			l.stopOnError(err)
			return
		}
		now := l.loop.Now()
		l.addRequest(&request{vaultHash: vault.Hash, owner: vault.Owner, generation: session.Generation, curve: session.Curve,
			priority: admission.PriorityBulk, attemptCount: 1, expiry: now + abandonedRequestTimeout, permit: l.limiter.Acquire(now)})
		l.startSession(session, true)
	}
	l.logger.Info("leading", "term", l.term, "resumed_sessions", len(sessions))
}

// startSession signs the descriptor of a session that this leader has proposed or resumed.
func (l *leader) startSession(opened *ledger.Session, isResumed bool) {
	r := l.requests[opened.VaultHash]
	s := &openSession{Session: opened, request: r, startTime: l.loop.Now(), isResumed: isResumed}
	r.session, l.sessions[s.ID] = s, s
	l.counters.PeakOpenSessions = max(l.counters.PeakOpenSessions, uint64(len(l.sessions)))
	// A draw skips only a fifth of the pool, so it can yield a committee that is known to fail.
	if unreachable := l.pool.listUnreachable(s.Members); len(s.Members)-len(unreachable) < int(l.genesis.Threshold) {
		l.abortSession(s, fmt.Sprintf("%d of %d members are unreachable: %s", len(unreachable), len(s.Members), statustext.FormatNames(unreachable)))
		return
	}
	view := l.getView()
	descriptor, err := view.GetDescriptor(opened)
	if err != nil {
		l.stopOnError(err)
		return
	}
	s.approvalDigest = protocol.ComputeApprovalDigest(descriptor.ComputeContext())
	s.signed = &protocol.SignedDescriptor{Descriptor: *descriptor,
		Approvals: []protocol.Approval{{Signer: uint8(l.id - 1), Signature: l.options.Keys.SigningKey.Sign(s.approvalDigest)}}}
	if s.signed.ExchangeProofs, err = view.ListExchangeProofs(descriptor); err != nil {
		l.stopOnError(err)
		return
	}
	if !descriptor.IsReshare() {
		l.arbitrateSession(s)
		return
	}
	if s.signed.Credentials, err = view.ListCredentials(s.Members); err != nil {
		l.stopOnError(err)
		return
	}
	l.requestApprovals(s)
}

// arbitrateSession hands a session whose descriptor has all its approvals to the arbiter.
func (l *leader) arbitrateSession(s *openSession) {
	signed := s.signed
	s.signed = nil
	eventloop.StopTimer(s.approvalTimer)
	session, err := dkg.NewSignedSession(signed)
	if err != nil {
		l.abortSession(s, err.Error())
		return
	}
	l.judge.StartSession(session.Session)
	l.arbiter.StartSession(session, s.request.attemptCount == 1)
}

func (l *leader) abortSession(s *openSession, reason string) {
	if l.isEnded || l.sessions[s.ID] != s {
		return
	}
	l.proposeRecord(newAbort(s.ID, reason, nil), func(err error) {
		if err != nil {
			l.loop.Schedule(abortRetryDelay, func() { l.abortSession(s, reason) })
		}
	})
}

// newAbort truncates reason, which is ASCII, to the ledger's limit.
func newAbort(id protocol.SessionID, reason string, headers []protocol.Header) *record.Abort {
	return &record.Abort{SessionID: id, Reason: reason[:min(len(reason), record.MaxAbortReasonSize)], Headers: headers}
}

// finishSession handles an applied Issue or Abort.
func (l *leader) finishSession(result *ledger.Result) {
	s, now := l.sessions[result.Session.ID], l.loop.Now()
	r := s.request
	delete(l.sessions, s.ID)
	l.arbiter.FinishSession(s.ID)
	l.judge.FinishSession(s.ID)
	if observe := l.options.OnSessionClosed; observe != nil {
		observe(result.ClosedSession.State, now-s.startTime)
	}
	switch body := result.Command.Body.(type) {
	case *record.Abort:
		l.counters.AbortedSessions++
		l.logger.Info("session aborted", "session", s.ID, "attempt", s.Attempt, "reason", body.Reason)
		l.reopenRequest(r, body.Reason)
	case *record.Issue:
		l.countExclusions(result.ClosedSession, body.Key.GetQualified())
		l.recovery.trackRecovery(result.Session, &body.Key)
		if !s.isResumed {
			l.limiter.Release(r.permit, classifySession(result.ClosedSession), now)
			r.permit = nil
		}
		l.finishRequest(r, nil)
	}
}

func classifySession(closed *ledger.ClosedSession) admission.Kind {
	if closed.State == ledger.SessionDisputed {
		return admission.KindDisputed
	}
	return admission.KindUnanimous
}

func (l *leader) countExclusions(closed *ledger.ClosedSession, qualified protocol.IndexSet) {
	dealers := closed.Members
	if len(closed.PreviousMembers) > 0 {
		if qualified.Count() == int(l.genesis.Threshold) { // The record may omit dealers that were in time.
			return
		}
		dealers = closed.PreviousMembers
	}
	for dealer := range (protocol.NewIndexRange(len(dealers)) &^ qualified).All() {
		l.pool.operators[dealers[dealer-1].Operator].exclusionCount++
	}
}
