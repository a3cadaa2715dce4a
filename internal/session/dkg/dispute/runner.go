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

// resultRetention is how long a runner keeps a final draft that its replica has not released.
const resultRetention = time.Minute

// RunnerHost is the process that a Runner runs in.
type RunnerHost interface {
	// IsConnected reports whether there is a link to the operator, and GetRoundTrip returns that link's round trip, or 0
	// if it is unknown.
	IsConnected(operator signature.PublicKey) bool
	GetRoundTrip(operator signature.PublicKey) time.Duration
	// IsBusy reports whether the cluster has no idle cores.
	IsBusy() bool
}

// RunnerConfig holds the ports of a Runner.
type RunnerConfig struct {
	// Replica is the node ID of the replica that assigns the sessions and receives their results.
	Replica signature.PublicKey
	Loop    eventloop.Loop
	Sender  message.Sender
	Host    RunnerHost
	// HasIdleCores reports whether the runner's own process has any, whatever the state of the cluster.
	HasIdleCores func() bool
	Verifier     KeyVerifier
	Logger       *slog.Logger
}

// Runner runs the sessions that one replica assigns to one worker. It keeps no durable state.
type Runner struct {
	config    RunnerConfig
	disputes  map[protocol.SessionID]*dispute
	responses dkg.ResponseTracker
	// checkedDisputes holds those whose unusedCheck takes answers. They may be finished.
	checkedDisputes map[protocol.SessionID]*dispute
	// disputedCount counts the disputes whose isDisputed is set.
	disputedCount int
	// signingEndTimes has the dealers that have sent an invalid justification without a signature: see signingDuration.
	signingEndTimes map[signature.PublicKey]time.Duration
	latenessScores  latenessScores
	// extensionDebt is explained with extensionCost.
	extensionDebt int
	// majorityDealings is the time from a session's start until most dealers had dealt.
	majorityDealings dkg.DelayEstimator
	// busyEndTime is that of wasRecentlyBusy.
	busyEndTime time.Duration
	// The delays of a burst must not lengthen the timers of the sessions after it.
	idleDelays, busyDelays roundDelays
	// justifyingDuration is that of roundJustifying in the last session that requested justifications.
	justifyingDuration time.Duration
	statistics         message.RunnerStatistics
}

// NewRunner returns a runner without sessions.
func NewRunner(config RunnerConfig) *Runner {
	return &Runner{config: config, disputes: make(map[protocol.SessionID]*dispute), responses: make(dkg.ResponseTracker),
		signingEndTimes: make(map[signature.PublicKey]time.Duration), latenessScores: make(latenessScores),
		checkedDisputes: make(map[protocol.SessionID]*dispute)}
}

// GetStatistics returns the totals since the start of the process.
func (r *Runner) GetStatistics() message.RunnerStatistics { return r.statistics }

// HandleMessage handles a session's message from the replica or an operator, and ignores all others.
func (r *Runner) HandleMessage(from signature.PublicKey, received message.Message) {
	if from == r.config.Replica {
		r.handleReplicaMessage(received)
		return
	}
	switch received := received.(type) {
	case *message.DealResponse:
		if d := r.admitAnswer(received.SessionID, from); d != nil {
			d.addDealing(from, &received.Dealing)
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
	case *message.DisputeReceipt:
		if d := r.disputes[received.SessionID]; d != nil {
			d.handleReceipt(from, received)
		}
	case *message.UnusedCombination:
		if d := r.checkedDisputes[received.SessionID]; d != nil {
			d.addUnusedCombination(from, &received.Claim)
		}
	case *message.EvidenceSubmission:
		// The link to the replica keeps the order, so the evidence holds the session before any later draft is final.
		if r.admitAnswer(received.Evidence.Descriptor.SessionID, from) != nil {
			r.sendToReplica(&message.RunnerEvidence{EvidenceSubmission: *received, Accuser: from})
		}
	}
}

func (r *Runner) handleReplicaMessage(received message.Message) {
	switch received := received.(type) {
	case *message.WorkerAssignment:
		r.startSession(received)
	case *message.SessionStatus:
		if d := r.disputes[received.SessionID]; d != nil && received.Number > d.status.Number {
			d.applyStatus(received)
		}
	case *message.Release:
		if d := r.disputes[received.SessionID]; d != nil {
			r.finishSession(d, received.RecordedDealers)
		}
	}
}

func (r *Runner) startSession(assignment *message.WorkerAssignment) {
	session, err := dkg.NewSignedSession(assignment.Signed)
	if err != nil {
		r.config.Logger.Warn("refused a session", "error", err)
		r.sendToReplica(&message.SessionAbort{SessionID: assignment.SessionID, Reason: message.AbortTooFewDealers})
		return
	}
	if previous := r.disputes[session.SessionID]; previous != nil {
		r.finishSession(previous, 0)
	}
	d := newDispute(r, session, assignment.SkippedDealers)
	r.disputes[session.SessionID] = d
	r.statistics.Sessions++
	d.startRounds()
	d.applyStatus(&assignment.SessionStatus)
}

// admitAnswer restores the wait for operator, and returns the result of chargeBudget.
func (r *Runner) admitAnswer(id protocol.SessionID, operator signature.PublicKey) *dispute {
	r.responses.RecordAnswer(operator)
	return r.chargeBudget(id, operator)
}

// chargeBudget returns the session with id if operator takes part and has budget left, and charges one message.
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

// HasSession reports whether the runner still takes the dealings of the session with id.
func (r *Runner) HasSession(id protocol.SessionID) bool { return r.disputes[id] != nil }

// ObserveMember takes whether a member has answered in a session of any runner, according to its record. An absence
// counts only without a link, so no other runner can shorten a reachable member's complaint window.
func (r *Runner) ObserveMember(member signature.PublicKey, hasAnswered bool) {
	if hasAnswered {
		r.responses.RecordAnswer(member)
	} else if !r.config.Host.IsConnected(member) {
		r.responses.RecordRequest(member, r.config.Loop.Now())
	}
}

// ListProgress returns the state of each session.
func (r *Runner) ListProgress() (sessions []message.SessionProgress) {
	for _, d := range r.listDisputes() {
		sessions = append(sessions, d.getProgress())
	}
	return sessions
}

// selectDisconnected returns those of members to which there is no link.
func (r *Runner) selectDisconnected(session *protocol.Session, members protocol.IndexSet) protocol.IndexSet {
	for member := range members.All() {
		if r.config.Host.IsConnected(session.GetMember(member).SigningKey) {
			members.Remove(member)
		}
	}
	return members
}

// listDisputes returns the sessions in a deterministic order.
func (r *Runner) listDisputes() []*dispute {
	return slices.SortedFunc(maps.Values(r.disputes), func(a, b *dispute) int {
		return bytes.Compare(a.session.SessionID[:], b.session.SessionID[:])
	})
}

// HandleConnect repeats to an operator what its sessions need.
func (r *Runner) HandleConnect(peer signature.PublicKey) {
	for _, d := range r.listDisputes() {
		if !d.isClosing && r.chargeBudget(d.session.SessionID, peer) != nil {
			d.now = r.config.Loop.Now()
			d.sendUpdate(peer, d.served, true)
		}
	}
}

// DropSessions ends all sessions. A worker calls it when it loses its replica, which has then assigned them to others.
func (r *Runner) DropSessions() {
	for _, d := range r.listDisputes() {
		r.finishSession(d, 0)
	}
}

func (r *Runner) finishSession(d *dispute, recorded protocol.IndexSet) {
	r.statistics.Accusations += d.countAccusations()
	if d.isDisputed && !d.isFinished {
		r.disputedCount--
	}
	if !d.isFinished {
		d.settleExtension()
	}
	d.isFinished = true
	d.timer.StopTimer()
	delete(r.disputes, d.session.SessionID)
	d.reportUnchecked(d.held &^ recorded)
	d.validateDealings() // A separate worker may show the members its unused dealings without its replica.
	r.config.Verifier.FinishSession(d.session.SessionID)
}

func (r *Runner) sendToReplica(m message.Message) { r.config.Sender.Send(r.config.Replica, m) }

// sendFinalDraft tells the replica of a final draft, whose signatures may still be missing.
func (r *Runner) sendFinalDraft(d *dispute) {
	switch id := d.session.SessionID; {
	case !d.isClosing || d.isFinished:
	case d.draft.err != nil:
		r.config.Logger.Warn("the qualified dealings yield no valid key", "session", id, "error", d.draft.err)
		r.abortDispute(d, message.AbortInvalidKey)
	default:
		r.sendToReplica(&message.FinalDraft{SessionID: id, DraftDigest: d.draft.ComputeDigest(),
			StatusNumber: d.status.Number, LateDealers: d.session.GetAllIndices() &^ d.firstServed})
	}
}

// closeDispute makes the session's draft final.
func (r *Runner) closeDispute(d *dispute) {
	d.isClosing, d.timerDeadline = true, 0
	d.startUnusedCheck()
	d.timer.RestartTimer(r.config.Loop, resultRetention, func() { r.abortDispute(d, message.AbortTooFewDealers) })
	r.sendFinalDraft(d)
}

func (r *Runner) abortDispute(d *dispute, reason message.AbortReason) {
	r.finishSession(d, 0)
	r.sendToReplica(d.newAbort(reason))
}
