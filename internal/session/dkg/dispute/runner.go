package dispute

import (
	"bytes"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// ProgressInterval separates a runner's heartbeats for one dispute.
	ProgressInterval = 40 * time.Millisecond
	// resultRetention is how long a runner keeps a closing dispute whose record it has not applied.
	resultRetention = time.Minute
)

// RunnerConfig holds the ports of a Runner.
type RunnerConfig struct {
	Genesis *protocol.Genesis
	Loop    eventloop.Loop
	// Sender also delivers messages to the runner's own replica.
	Sender   message.Sender
	Verifier KeyVerifier
	// ReplicaIndex is the index of the runner's replica in Genesis.Referees.
	ReplicaIndex int
	GetAuthority func() *protocol.Authority
	// ApproveRunner returns the replica's signature of protocol.ComputeRunnerDigest.
	ApproveRunner func(context protocol.Digest, runner int) protocol.Approval
	// GetLeader returns the leader's index in Genesis.Referees, if one is known.
	GetLeader func() (index int, isKnown bool)
	// IsEjected reports whether the replica has applied a verdict against the operator.
	IsEjected func(operator signature.PublicKey) bool
	// IsConnected reports whether the replica has a link to the operator, and GetRoundTrip returns that link's round
	// trip, or 0 if it is unknown.
	IsConnected  func(operator signature.PublicKey) bool
	GetRoundTrip func(operator signature.PublicKey) time.Duration
	// IsBusy, if set, reports whether the cluster has no idle cores.
	IsBusy func() bool
	// OnStart receives the session of each new dispute, and OnFinish its ID once the runner has dropped it.
	OnStart  func(session *protocol.Session)
	OnFinish func(id protocol.SessionID)
	// ReportEvidence receives evidence that the runner has found. Its dispute stays open until the call of done.
	ReportEvidence func(evidence *protocol.Evidence, culprit signature.PublicKey, done func())
	// ReportAbort receives a dispute that has ended without a key. It has an effect only on the leader.
	ReportAbort func(session *protocol.Session, abort Abort)
	// ReportUnchecked receives the dealings of a dropped dispute that some member has not answered.
	ReportUnchecked func(id protocol.SessionID, dealings []UncheckedDealing)
	Logger          *slog.Logger
}

// RunnerStatistics counts a Runner's work.
type RunnerStatistics struct {
	Disputes uint64
	// Accusations counts missing-share complaints: served dealings that a member's last acknowledgement left out.
	Accusations uint64
	// Justifications counts those that were verified.
	Justifications uint64
}

// Runner runs the disputes that leaders assign to one replica. They continue across a change of the leader.
// It keeps no durable state.
type Runner struct {
	config    RunnerConfig
	disputes  map[protocol.SessionID]*dispute
	responses dkg.ResponseTracker
	// mustSign lists the dealers that have sent an invalid justification without a signature.
	mustSign map[signature.PublicKey]bool
	// acknowledgementDelay is the time from serving a dispute's dealings to t acknowledgements.
	acknowledgementDelay dkg.DelayEstimator
	// justifyingDuration is that of roundJustifying in the last dispute that requested justifications.
	justifyingDuration time.Duration
	statistics         RunnerStatistics
}

// NewRunner returns a runner without disputes.
func NewRunner(config RunnerConfig) *Runner {
	return &Runner{config: config, disputes: make(map[protocol.SessionID]*dispute), responses: make(dkg.ResponseTracker),
		mustSign: make(map[signature.PublicKey]bool)}
}

// GetStatistics returns the totals since the start of the process.
func (r *Runner) GetStatistics() RunnerStatistics { return r.statistics }

// HandleMessage handles a dispute's message from a replica or an operator, and ignores all others.
func (r *Runner) HandleMessage(from signature.PublicKey, received message.Message) {
	switch received := received.(type) {
	case *message.DisputeAssignment:
		if leader, isKnown := r.config.GetLeader(); isKnown && from == r.config.Genesis.Referees[leader].Key {
			r.handleAssignment(received)
		}
	case *message.RunnerApprovalRequest:
		r.handleApprovalRequest(from, received)
	case *message.RunnerApprovalResponse:
		if d := r.disputes[received.SessionID]; d != nil && d.messageCounts[from] < disputeMessageBudget {
			d.messageCounts[from]++
			d.addApproval(&received.Approval)
		}
	case *message.AnswerNotice:
		r.responses.RecordAnswer(received.Operator)
	case *message.DealResponse:
		if d := r.admitAnswer(received.SessionID, from); d != nil &&
			protocol.FindIndex(d.session.GetDealers(), from) == received.Dealing.Header.Dealer {
			d.addDealings([]protocol.Dealing{received.Dealing})
		}
	case *message.AcknowledgementSubmission:
		if d := r.admitAnswer(received.SessionID, from); d != nil {
			d.addAcknowledgement(from, &received.Acknowledgement)
		}
	case *message.DealingRejection:
		if d := r.admitAnswer(received.SessionID, from); d != nil {
			d.addRejection(from, received.Dealers)
		}
	case *message.JustificationSubmission:
		if d := r.admitAnswer(received.SessionID, from); d != nil {
			d.addJustification(from, &received.Justification)
		}
	}
}

func (r *Runner) handleAssignment(assignment *message.DisputeAssignment) {
	session, err := dkg.NewSignedSession(assignment.Signed)
	if err != nil {
		r.config.Logger.Warn("refused a dispute", "error", err)
		return
	}
	d := r.disputes[session.SessionID]
	if d == nil || d.session.Context != session.Context {
		r.FinishSession(session.SessionID)
		d = newDispute(r, session)
		r.disputes[session.SessionID] = d
		r.statistics.Disputes++
		r.config.OnStart(session.Session)
		d.startRounds()
		r.sendProgress(d)
	}
	d.addApproval(assignment.Approval)
	d.requestApproval()
	// The leader's own runner shares the message, and verification replaces the dealings' hints.
	d.addDealings(slices.Clone(assignment.Dealings))
	r.sendResult(d)
	d.evaluateRounds()
}

// admitAnswer restores the wait for operator, and returns the result of chargeBudget. The other replicas learn of an
// answer from the key record, or from a notice if it is too late for that.
func (r *Runner) admitAnswer(id protocol.SessionID, operator signature.PublicKey) *dispute {
	d := r.chargeBudget(id, operator)
	if r.responses.RecordAnswer(operator) && (d == nil || d.isClosing) {
		for _, replica := range r.config.Genesis.Referees {
			r.config.Sender.Send(replica.Key, &message.AnswerNotice{Operator: operator})
		}
	}
	return d
}

// chargeBudget returns the dispute of a session if operator takes part and has budget left, and charges one message.
func (r *Runner) chargeBudget(id protocol.SessionID, operator signature.PublicKey) *dispute {
	d := r.disputes[id]
	if d == nil {
		return nil
	}
	if dealer, member := d.session.FindRoles(operator); dealer == 0 && member == 0 {
		return nil
	}
	d.messageCounts[operator]++
	if d.messageCounts[operator] > disputeMessageBudget {
		return nil
	}
	return d
}

// HasDispute reports whether the runner still takes the dealings of the session with id.
func (r *Runner) HasDispute(id protocol.SessionID) bool { return r.disputes[id] != nil }

// RecordAnswer restores the wait for an operator whose answer the ledger shows.
func (r *Runner) RecordAnswer(operator signature.PublicKey) { r.responses.RecordAnswer(operator) }

// HasUnresponsiveMember reports whether a member of session would get no complaint window.
func (r *Runner) HasUnresponsiveMember(session *protocol.Session) bool {
	unresponsive := r.responses.SelectUnresponsive(session.Members, session.GetFaultLimit(), r.config.Loop.Now())
	return r.selectDisconnected(session, unresponsive) != 0
}

// selectDisconnected returns those of members to which the replica has no link.
func (r *Runner) selectDisconnected(session *protocol.Session, members protocol.IndexSet) protocol.IndexSet {
	for member := range members.All() {
		if r.config.IsConnected(session.GetMember(member).SigningKey) {
			members.Remove(member)
		}
	}
	return members
}

// listDisputes returns the disputes in a deterministic order.
func (r *Runner) listDisputes() []*dispute {
	return slices.SortedFunc(maps.Values(r.disputes), func(a, b *dispute) int {
		return bytes.Compare(a.session.SessionID[:], b.session.SessionID[:])
	})
}

// HandleConnect repeats to an operator what its disputes need.
func (r *Runner) HandleConnect(peer signature.PublicKey) {
	for _, d := range r.listDisputes() {
		if d.round > roundVerifying && !d.isClosing && r.chargeBudget(d.session.SessionID, peer) != nil {
			d.now = r.config.Loop.Now()
			d.sendUpdate(peer, d.served, true)
		}
	}
}

// HandleLeaderChange tells the new leader which sessions are disputed, and gives it the results that its predecessor
// has not committed.
func (r *Runner) HandleLeaderChange() {
	for _, d := range r.listDisputes() {
		r.sendToLeader(d.newProgress())
		r.sendResult(d)
	}
}

// HandleEjection must be called after the ledger has applied a verdict against operator.
func (r *Runner) HandleEjection(operator signature.PublicKey) {
	for _, d := range r.listDisputes() {
		if dealer, member := d.session.FindRoles(operator); dealer != 0 || member != 0 {
			d.isClosing, d.draft = false, nil
			d.refreshEjected()
			d.evaluateRounds()
		}
	}
}

// SetHold keeps a dispute from closing while isHeld is set.
func (r *Runner) SetHold(id protocol.SessionID, isHeld bool) {
	if d := r.disputes[id]; d != nil && d.isHeld != isHeld {
		if d.isHeld = isHeld; !isHeld {
			d.evaluateRounds()
		}
	}
}

// FinishSession drops a session's dispute, if the runner has one.
func (r *Runner) FinishSession(id protocol.SessionID) {
	if d := r.disputes[id]; d != nil {
		r.statistics.Accusations += d.countAccusations()
		d.isFinished = true
		d.timer.StopTimer()
		delete(r.disputes, id)
		d.reportUnchecked(d.held)
		r.config.OnFinish(id)
	}
}

func (r *Runner) sendToLeader(m message.Message) {
	if leader, isKnown := r.config.GetLeader(); isKnown {
		r.config.Sender.Send(r.config.Genesis.Referees[leader].Key, m)
	}
}

func (r *Runner) sendProgress(d *dispute) {
	if d.isFinished || d.isClosing && d.draft.key != nil {
		return
	}
	r.sendToLeader(d.newProgress())
	r.config.Loop.Schedule(ProgressInterval, func() { r.sendProgress(d) })
}

// sendResult sends the leader the key of a final draft, if its verification has ended.
func (r *Runner) sendResult(d *dispute) {
	switch id := d.session.SessionID; {
	case !d.isClosing || d.isFinished:
	case d.awaitsVerdict(): // The end of the hold starts another evaluation.
		d.isClosing = false
	case d.draft.err != nil:
		r.config.Logger.Warn("the qualified dealings yield no valid key", "session", id, "error", d.draft.err)
		r.abortDispute(d, AbortInvalidKey)
	case d.draft.key != nil:
		key := d.draft.key
		r.sendToLeader(&message.DisputeResult{SessionID: id, Record: *key.Record, Recovery: key.Recovery,
			Verifications: key.Verifications})
	}
}

// closeDispute makes the dispute's draft final.
func (r *Runner) closeDispute(d *dispute) {
	d.isClosing = true
	d.timer.RestartTimer(r.config.Loop, resultRetention, func() { r.abortDispute(d, AbortTooFewDealers) })
	r.sendResult(d)
}

func (r *Runner) abortDispute(d *dispute, reason AbortReason) {
	r.FinishSession(d.session.SessionID)
	r.config.ReportAbort(d.session.Session, d.newAbort(reason))
}
