package dispatch

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// maxStallCount bounds the notices of one session that a worker can have its replica send to the leader.
const maxStallCount = protocol.MaxCommitteeSize

// dispatcher holds nothing durable. Its sessions continue across a change of the leader.
type dispatcher struct {
	*Context
	attempts *machine.AttemptClock
	runs     map[protocol.SessionID]*run
	// runCounts holds the number of sessions of each worker that has any.
	runCounts map[signature.PublicKey]int
	// registry is the one from which the runs' statuses derive.
	registry *state.Registry
	// isReportScheduled is set while a timer for the next message.ProgressReport runs.
	isReportScheduled bool
	// unapplied holds, by the runner's replica, the drafts that wait for the record that opens their session.
	unapplied [protocol.RefereeCount][]*message.VerifiedDraft
}

// run is a session that one of the replica's workers runs.
type run struct {
	// Session has only the descriptor and its context. The worker validates them.
	*protocol.Session
	assignment message.Assignment
	worker     signature.PublicKey
	assignTime time.Duration
	status     message.SessionStatus
	progress   message.SessionProgress
	// isJudging is set while a member's evidence holds the session, and holdCount counts the runner's own.
	isJudging bool
	holdCount int
	signatures
	// result is what the leader was sent, or nil.
	result *message.SessionResult
	// stall is the runner's latest notice, or nil. stallCount counts all of them.
	stallCount int
	stall      *message.StallReport
}

// Start starts the machine of every replica.
func Start(c *Context) {
	d := &dispatcher{Context: c, attempts: machine.TrackAttempts(c), runs: make(map[protocol.SessionID]*run),
		runCounts: make(map[signature.PublicKey]int)}
	machine.HandleMessage(c, machine.RoleReplica, d.handleAssignment)
	machine.HandleMessage(c, machine.RoleReplica, d.handleApprovalRequest)
	machine.HandleMessage(c, machine.RoleReplica, d.handleApproval)
	machine.HandleMessage(c, machine.RoleReplica, d.handleVerification)
	machine.HandleWorkerMessage(c, d.handleVerifiedDraft)
	machine.HandleWorkerMessage(c, d.handleFinalDraft)
	machine.HandleWorkerMessage(c, d.handleAbort)
	machine.HandleWorkerMessage(c, d.handleStall)
	machine.HandleWorkerMessage(c, d.handleEvidence)
	machine.HandleEvent(c, d.handleCommit)
	machine.HandleEvent(c, d.handleProgress)
	machine.HandleEvent(c, d.handleLostWorker)
	machine.HandleEvent(c, func(event machine.SessionHold) {
		if r := d.runs[event.SessionID]; r != nil {
			r.isJudging = event.IsHeld
			d.updateStatus(r)
		}
	})
	// A leader announces its term in the step in which it resumes the open sessions.
	var announcedTerm uint64
	machine.HandleMessage(c, machine.RoleReplica, func(from machine.Peer, announcement *message.LeaderAnnouncement) {
		if c.IsLeader(from.Index) && announcement.Term != announcedTerm {
			announcedTerm = announcement.Term
			d.handleLeaderChange()
		}
	})
	machine.HandleEvent(c, func(machine.TermStarted) { c.Schedule(0, d.handleLeaderChange) })
}

// listRuns returns the sessions in a deterministic order.
func (d *dispatcher) listRuns() []*run {
	return slices.SortedFunc(maps.Values(d.runs), func(a, b *run) int {
		return bytes.Compare(a.SessionID[:], b.SessionID[:])
	})
}

// findRun returns nil unless worker runs the session with id.
func (d *dispatcher) findRun(id protocol.SessionID, worker machine.Peer) *run {
	if r := d.runs[id]; r != nil && r.worker == worker.Key {
		return r
	}
	return nil
}

func (d *dispatcher) handleAssignment(from machine.Peer, assignment *message.Assignment) {
	if !d.IsLeader(from.Index) {
		return
	}
	descriptor := &assignment.Signed.Descriptor
	context, r := descriptor.ComputeContext(), d.runs[descriptor.SessionID]
	if r != nil && (r.Context != context || assignment.UsesEmbeddedWorker && r.worker != d.getOwnKey()) {
		d.releaseRun(r, 0)
		r = nil
	}
	if r != nil {
		d.setApproval(r, assignment.Approval)
		d.sendResult(r)
		return
	}
	r = &run{Session: &protocol.Session{Descriptor: descriptor, Context: context}, assignment: *assignment}
	r.status = message.SessionStatus{SessionID: r.SessionID, Approval: assignment.Approval}
	r.progress = message.SessionProgress{SessionID: r.SessionID, MissingMembers: r.GetAllIndices()}
	r.status.EjectedDealers, r.status.EjectedMembers = d.selectEjected(r)
	r.status.OfflineDealers = d.selectOfflineDealers(r)
	d.runs[r.SessionID] = r
	d.assignWorker(r)
	d.Publish(machine.SessionStarted{Session: r.Session})
	d.requestApproval(r, minApprovalRetryDelay)
	d.scheduleReport()
}

// assignWorker starts r on the separate worker with the fewest sessions, or on the embedded one if there is none.
func (d *dispatcher) assignWorker(r *run) {
	r.worker, r.signatures, r.result = d.getOwnKey(), signatures{}, nil
	if workers := d.ListWorkers(d.ReplicaIndex); len(workers) > 0 && !r.assignment.UsesEmbeddedWorker {
		start := int(r.SessionID[0]) % len(workers) // Equal workers take turns.
		r.worker = slices.MinFunc(slices.Concat(workers[start:], workers[:start]), func(a, b signature.PublicKey) int {
			return cmp.Compare(d.runCounts[a], d.runCounts[b])
		})
	}
	d.runCounts[r.worker]++
	r.assignTime = d.Now()
	d.Send(r.worker, &message.WorkerAssignment{SessionStatus: r.status, Signed: r.assignment.Signed,
		SkippedDealers: r.assignment.SkippedDealers})
}

// handleLostWorker starts the worker's unfinished sessions again. Members repeat their dealings.
func (d *dispatcher) handleLostWorker(event workerLost) {
	if d.runCounts[event.key] == 0 {
		return
	}
	for _, r := range d.listRuns() {
		if r.worker == event.key && r.result == nil {
			d.restartRun(r)
		}
	}
}

func (d *dispatcher) restartRun(r *run) {
	d.Send(r.worker, &message.Release{SessionID: r.SessionID})
	d.unassignWorker(r)
	r.status.Number++
	d.assignWorker(r)
	d.RecordMetric(restartsMetric, 1)
}

func (d *dispatcher) unassignWorker(r *run) {
	d.runCounts[r.worker]--
	if d.runCounts[r.worker] == 0 {
		delete(d.runCounts, r.worker)
	}
}

func (d *dispatcher) releaseRun(r *run, recorded protocol.IndexSet) {
	d.Send(r.worker, &message.Release{SessionID: r.SessionID, RecordedDealers: recorded})
	d.removeRun(r)
}

func (d *dispatcher) removeRun(r *run) {
	d.unassignWorker(r)
	delete(d.runs, r.SessionID)
	d.Publish(machine.RunFinished{SessionID: r.SessionID})
}

func (d *dispatcher) selectEjected(r *run) (dealers, members protocol.IndexSet) {
	isEjected := d.GetView().GetRegistry().IsEjected
	members = dkg.SelectIndices(r.Members, isEjected)
	if !r.IsReshare() {
		return members, members
	}
	return dkg.SelectIndices(r.GetDealers(), isEjected), members
}

func (d *dispatcher) selectOfflineDealers(r *run) (offline protocol.IndexSet) {
	registry := d.GetView().GetRegistry()
	for index, dealer := range r.GetDealers() {
		if operator := registry.FindOperator(dealer.Operator); operator != nil && operator.IsUnavailable() {
			offline.Add(protocol.Index(index + 1))
		}
	}
	return offline
}

// updateStatus tells the worker of a change, and withdraws a result that it may have outdated.
func (d *dispatcher) updateStatus(r *run) {
	status := r.status
	status.IsHeld = r.isJudging || r.holdCount > 0
	status.EjectedDealers, status.EjectedMembers = d.selectEjected(r)
	if r.result == nil {
		status.OfflineDealers = d.selectOfflineDealers(r)
	}
	if status != r.status {
		r.status = status
		d.sendStatus(r)
	}
}

func (d *dispatcher) sendStatus(r *run) {
	r.status.Number++
	r.result = nil
	d.Send(r.worker, new(r.status))
}

// handleEvidence has the replica's own judge decide. The runner's findings hold its session like a member's.
func (d *dispatcher) handleEvidence(from machine.Peer, submission *message.RunnerEvidence) {
	if submission.Accuser != (signature.PublicKey{}) {
		d.Publish(machine.EvidenceForwarded{Accuser: submission.Accuser, Worker: from.Key,
			Submission: &submission.EvidenceSubmission})
		return
	}
	request := machine.VerdictRequested{Evidence: &submission.Evidence, Culprit: submission.Culprit, Done: func() {}}
	if r := d.findRun(submission.Evidence.Descriptor.SessionID, from); r != nil {
		r.holdCount++
		d.updateStatus(r)
		request.Done = func() {
			if r.holdCount--; d.runs[r.SessionID] == r {
				d.updateStatus(r)
			}
		}
	}
	d.Publish(request)
}

func (d *dispatcher) handleFinalDraft(from machine.Peer, final *message.FinalDraft) {
	if r := d.findRun(final.SessionID, from); r != nil {
		r.final = final
		d.finishRun(r)
	}
}

// finishRun sends the leader the key once its draft is final and has both signatures.
func (d *dispatcher) finishRun(r *run) {
	final := r.final
	if final == nil || final.StatusNumber != r.status.Number || r.status.IsHeld || r.draftDigest != final.DraftDigest ||
		len(r.key.Verifications) < protocol.VerificationQuorum {
		return
	}
	r.final, r.result = nil, &message.SessionResult{SessionID: r.SessionID, Record: *r.key.Record,
		RecoveryData: r.key.RecoveryData, Verifications: r.key.Verifications, LateDealers: final.LateDealers}
	d.sendResult(r)
}

// sendResult sends the leader the result of r or, without one, its stall.
func (d *dispatcher) sendResult(r *run) {
	if r.result != nil {
		d.sendToLeader(r.result)
	} else if r.stall != nil {
		d.sendToLeader(r.stall)
	}
}

func (d *dispatcher) handleStall(from machine.Peer, notice *message.StallNotice) {
	if r := d.findRun(notice.SessionID, from); r != nil && r.result == nil && r.stallCount < maxStallCount {
		r.stall, r.stallCount = &message.StallReport{StallNotice: *notice}, r.stallCount+1
		d.sendResult(r)
	}
}

// handleAbort drops the session. Unless this replica's own process may abort it, the leader's timeout replaces it.
func (d *dispatcher) handleAbort(from machine.Peer, abort *message.SessionAbort) {
	if r := d.findRun(abort.SessionID, from); r != nil {
		d.removeRun(r)
		if r.worker == d.getOwnKey() {
			d.Publish(machine.RunAborted{Context: r.Context, Abort: abort})
		}
	}
}

func (d *dispatcher) handleCommit(event machine.Committed) {
	for index := range event.Results {
		if result := &event.Results[index]; result.ClosedSession != nil && d.runs[result.Session.ID] != nil {
			r := d.runs[result.Session.ID]
			d.releaseRun(r, r.selectRecorded(result))
		}
	}
	if registry := d.GetView().GetRegistry(); registry != d.registry { // It has the verdicts and the availabilities.
		d.registry = registry
		for _, r := range d.listRuns() {
			d.updateStatus(r)
		}
	}
	d.signAppliedDrafts()
}

// selectRecorded returns the qualified dealers if the closing record is the run's own key.
func (r *run) selectRecorded(closing *state.Result) protocol.IndexSet {
	if issue, isIssue := closing.Command.Body.(*record.Issue); isIssue && r.result != nil &&
		slices.Equal(issue.Verifications, r.result.Verifications) {
		return issue.Key.GetQualified()
	}
	return 0
}

// handleLeaderChange tells the new leader which sessions run here, and gives it the results that its predecessor has
// not committed.
func (d *dispatcher) handleLeaderChange() {
	d.reportRuns(d.listRuns())
	for _, r := range d.listRuns() {
		d.sendResult(r)
	}
}
