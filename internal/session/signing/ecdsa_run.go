package signing

import (
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// ecdsaRunTimeout is the time from a run's latest assignment until it starts no further attempt.
	ecdsaRunTimeout = 30 * time.Second
	// joinRepeatInterval separates the requests to a holder that has not joined.
	joinRepeatInterval = time.Second
	// maxDoublingCount lets the timeout grow from minStragglerTimeout beyond runTimeout.
	maxDoublingCount = 8
	// maxRequesterCount limits the assignments that wait for one run. A further one replaces the oldest.
	maxRequesterCount = 8
)

// ecdsaRun makes one attempt at a time, each with new joins of holders that are not suspects. A failed attempt adds a
// suspect, so n-t faulty holders force at most n-t+1 attempts under a timeout that honest holders meet.
type ecdsaRun struct {
	*ecdsaCoordinator
	*ecdsaJob
	session *dkls.Session
	// joinRequest has the sequence number of the current joins and attempt.
	joinRequest  *message.ECDSAJoinRequest
	holders      []signature.PublicKey
	requesters   []requester
	expiryTimer  eventloop.Timer
	isExpired    bool
	attemptSlot  slot
	startTime    time.Duration
	attemptCount int
	// unanswered holders have missed a round's timeout, and have not answered since.
	unanswered protocol.IndexSet
	// setupWaitCount and restartCount are limited by maxSetupWaitCount and maxRestartCount.
	setupWaitCount, restartCount int

	// Either collection or attempt is set, until the run stops.
	collection *joinCollection
	attempt    *ecdsaAttempt
}

// requester is an assignment that waits for the signature.
type requester struct {
	leader signature.PublicKey
	runID  message.RunID
}

// startRun starts a run, or adds the assignment to one with the same context.
func (c *ecdsaCoordinator) startRun(leader signature.PublicKey, assignment *message.SigningAssignment) error {
	request := assignment.Request
	session, err := protocol.NewECDSASession(&request.Context, assignment.Committee, assignment.Coordinator, request.RunID)
	if err != nil {
		return err
	}
	if len(assignment.Holders) != len(assignment.Committee) {
		return fmt.Errorf("the assignment has %d holders and %d members", len(assignment.Holders), len(assignment.Committee))
	}
	context := *session.Context
	context.RunID = message.RunID{}
	jobID := protocol.ComputeDigest("ecdsa-job", wire.Encode(&context))
	job, exists := c.jobs.Get(jobID)
	if !exists {
		job = new(ecdsaJob)
		c.jobs.Add(jobID, job)
	}
	if job.run == nil {
		job.run = &ecdsaRun{ecdsaCoordinator: c, ecdsaJob: job, session: session,
			joinRequest: new(message.ECDSAJoinRequest), startTime: c.config.Loop.Now()}
		c.runs.Add(request.RunID, job.run)
	}
	job.run.addAssignment(leader, assignment)
	return nil
}

func (r *ecdsaRun) addAssignment(leader signature.PublicKey, assignment *message.SigningAssignment) {
	r.requesters = append(r.requesters, requester{leader, assignment.Request.RunID})
	r.requesters = r.requesters[max(len(r.requesters)-maxRequesterCount, 0):]
	r.joinRequest = &message.ECDSAJoinRequest{NonceRequest: assignment.Request, Sequence: r.joinRequest.Sequence}
	r.joinRequest.RunID, r.holders = r.session.RunID, assignment.Holders
	eventloop.StopTimer(r.expiryTimer)
	r.isExpired, r.expiryTimer = false, r.config.Loop.Schedule(ecdsaRunTimeout, r.expireRun)
	// Members refuse an attempt with a holder whose ejection they know.
	if r.collection == nil && (r.attempt == nil || r.attempt.signers&^listPresentHolders(r.holders) != 0) {
		r.collectJoins()
	}
}

func (r *ecdsaRun) getHolders() []signature.PublicKey { return r.holders }

// expireRun lets a running attempt finish, so that a later run finds its setups.
func (r *ecdsaRun) expireRun() {
	if r.isExpired = true; r.attempt == nil {
		r.endRun()
	}
}

func (r *ecdsaRun) endRun() { r.runs.Remove(r.session.RunID) }

func (r *ecdsaRun) stopRun() {
	r.run = nil
	eventloop.StopTimer(r.expiryTimer)
	r.stopAttempt()
}

// stopAttempt ends the current joins or attempt.
func (r *ecdsaRun) stopAttempt() {
	r.stopCollection()
	if attempt := r.attempt; attempt != nil {
		r.attempt = nil
		attempt.abandonAttempt()
	}
	r.attemptSlot.releaseSlot()
}

func (r *ecdsaRun) stopCollection() {
	if r.collection != nil {
		eventloop.StopTimer(r.collection.stragglerTimer)
		eventloop.StopTimer(r.collection.repeatTimer)
		eventloop.StopTimer(r.collection.setupWait.timer)
	}
	r.collection = nil
}

func (r *ecdsaRun) finishRun(signed dkls.Signature) {
	if r.attemptCount > 1 {
		r.config.Logger.Info("an ECDSA signature needed several attempts", "session", protocol.SessionID(r.session.SessionID),
			"attempts", r.attemptCount, "duration", r.config.Loop.Now()-r.startTime, "faulty_members", r.faulty.ListIndices(),
			"late_members", r.late.ListIndices(), "timeout_doublings", r.doublingCount)
	}
	for _, waiting := range r.requesters {
		r.config.Sender.Send(waiting.leader,
			&message.SigningResult{RunID: waiting.runID, Signature: signed.Value, RecoveryID: signed.RecoveryID})
	}
	r.endRun()
}

func (r *ecdsaRun) sendToHolder(holder protocol.Index, m message.Message) {
	r.config.Sender.Send(r.session.Committee[holder-1], m)
}

// listCandidates returns the holders that are not suspects.
func (r *ecdsaRun) listCandidates() protocol.IndexSet {
	candidates := listPresentHolders(r.holders) &^ r.faulty &^ r.late
	for index := range candidates.All() {
		if r.isConvicted[r.holders[index-1]] {
			candidates.Remove(index)
		}
	}
	return candidates
}

// getMinHonestCount returns how many signers of an attempt are honest at least. Their answers start a round's timeout,
// so that it covers only the difference between members, not the network or a load that slows all of them.
func (r *ecdsaRun) getMinHonestCount() int {
	return max(2*r.session.Threshold-len(r.session.Committee), 1)
}

// computeStragglerTimeout returns T for a round in which getMinHonestCount answers have taken elapsed.
func (r *ecdsaRun) computeStragglerTimeout(elapsed time.Duration) time.Duration {
	return max(r.estimateStragglerTimeout(), elapsed) << r.doublingCount
}

// readmitLateHolders ends the suspicions that rest on the timeout alone, and doubles it.
func (r *ecdsaRun) readmitLateHolders() {
	if r.late != 0 {
		r.late, r.doublingCount = 0, min(r.doublingCount+1, maxDoublingCount)
	}
}

func (r *ecdsaRun) handleMessage(holder protocol.Index, received message.RunMessage) {
	if _, isAnswer := received.(*message.ECDSAAnswer); isAnswer && r.unanswered.Contains(holder) {
		r.unanswered.Remove(holder)
		r.addPenalties(holder, lateAnswerWeight-failureWeight)
	}
	if join, isJoin := received.(*message.ECDSAJoinResponse); isJoin {
		r.handleJoin(holder, join)
	} else if r.attempt != nil {
		r.attempt.handleMessage(holder, received)
	}
}

func (r *ecdsaRun) repeatRequest(holder protocol.Index) {
	if r.attempt != nil {
		r.attempt.repeatRequest(holder)
	} else if (r.collection.invited &^ r.collection.joined).Contains(holder) {
		r.sendToHolder(holder, r.joinRequest)
	} else {
		r.sendSetupRequest(holder)
	}
}

func (r *ecdsaRun) getKeyHolder(index protocol.Index) keyHolder {
	return keyHolder{r.session.SessionID, r.session.Committee[index-1]}
}

func (r *ecdsaRun) addPenalties(holder protocol.Index, weight int) {
	r.keyPenalties.addPenalty(r.getKeyHolder(holder), weight)
	r.operatorPenalties.addPenalty(r.session.Committee[holder-1], weight)
}

// startAttempt follows the joins and their setups. The run has its slot.
func (r *ecdsaRun) startAttempt(signers protocol.IndexSet) {
	collection, attempt := r.collection, new(dkls.Attempt)
	for index := range signers.All() {
		attempt.Joins = append(attempt.Joins, dkls.Join{Index: uint8(index), Commitment: collection.joins[index].Commitment})
	}
	bound, err := r.session.BindAttempt(attempt)
	if err != nil { // A signer became a suspect while the run waited.
		r.collectJoins()
		return
	}
	r.stopCollection()
	r.unanswered &^= signers
	r.attempt, r.attemptCount = newECDSAAttempt(r, bound, signers, collection), r.attemptCount+1
	r.attempt.sendRequests()
}
