package signing

import (
	"cmp"
	"fmt"
	"slices"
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
	// setupReportInterval is a third of the time after which the leader adds another coordinator.
	setupReportInterval = time.Second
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
	reportTimer  eventloop.Timer
	isExpired    bool
	attemptSlot  slot
	startTime    time.Duration
	attemptCount int

	// Either collection or attempt is set, until the run stops.
	collection *joinCollection
	attempt    *ecdsaAttempt
}

// requester is an assignment that waits for the signature.
type requester struct {
	leader signature.PublicKey
	runID  message.RunID
}

// joinCollection is the first round of an attempt.
type joinCollection struct {
	invited, joined protocol.IndexSet
	// joins is indexed by the holder's index.
	joins     [protocol.MaxCommitteeSize + 1]*message.ECDSAJoinResponse
	startTime time.Duration
	// missingPairs lack a cached setup at either end. costlyPairs also has those that were reset recently.
	missingPairs, costlyPairs pairSet
	// isOverdue ends the wait for better signers.
	isOverdue bool
	// isWaitingForSetups is set while another run's attempt creates those that the joins lack.
	isWaitingForSetups          bool
	stragglerTimer, repeatTimer eventloop.Timer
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
		job.run.reportSetups()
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

// reportSetups keeps the leader from adding a coordinator, whose attempt would create the same setups again.
func (r *ecdsaRun) reportSetups() {
	if slices.Contains(r.coldAttempts, r.attempt) || r.collection != nil && r.collection.isWaitingForSetups {
		for _, waiting := range r.requesters {
			r.config.Sender.Send(waiting.leader, &message.SetupProgress{RunID: waiting.runID})
		}
	}
	r.reportTimer = r.config.Loop.Schedule(setupReportInterval, r.reportSetups)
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
	eventloop.StopTimer(r.reportTimer)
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

// collectJoins abandons the current attempt, and asks for the joins of the next.
func (r *ecdsaRun) collectJoins() {
	if r.isExpired {
		r.endRun()
		return
	}
	r.stopAttempt()
	// A fault in another run counts as a missed timeout until the first doubling. Otherwise one slow honest holder would
	// make this run try each known liar.
	for index := range r.listCandidates().All() {
		if r.doublingCount == 0 && r.faultPenalties.getPenalty(r.getKeyHolder(index)) > 0 {
			r.late.Add(index)
		}
	}
	if r.listCandidates().Count() < r.session.Threshold {
		r.readmitLateHolders()
	}
	r.joinRequest = &message.ECDSAJoinRequest{NonceRequest: r.joinRequest.NonceRequest,
		Sequence: r.joinRequest.Sequence + 1}
	r.collection = &joinCollection{startTime: r.config.Loop.Now()}
	r.repeatJoinRequests()
}

// repeatJoinRequests asks each candidate that has not joined, now and after each joinRepeatInterval.
func (r *ecdsaRun) repeatJoinRequests() {
	r.inviteHolders(r.listCandidates() &^ r.collection.joined)
	r.collection.repeatTimer = r.config.Loop.Schedule(joinRepeatInterval, func() {
		if r.handleJoinTimeout(); r.collection != nil {
			r.repeatJoinRequests()
		}
	})
}

func (r *ecdsaRun) inviteHolders(holders protocol.IndexSet) {
	r.collection.invited |= holders
	for index := range holders.All() {
		r.sendToHolder(index, r.joinRequest)
	}
}

// handleJoinTimeout starts the attempt with the joins so far, or asks the late holders if those are too few.
func (r *ecdsaRun) handleJoinTimeout() {
	r.collection.isOverdue = true
	if (r.collection.joined & r.listCandidates()).Count() < r.session.Threshold {
		r.readmitLateHolders()
		r.inviteHolders(r.listCandidates() &^ r.collection.invited)
	}
	r.reviewJoins()
}

func (r *ecdsaRun) handleMessage(holder protocol.Index, received message.RunMessage) {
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
	}
}

// handleJoin keeps a holder's first join. If the holder runs twice, the other process stays silent in the attempt.
func (r *ecdsaRun) handleJoin(holder protocol.Index, join *message.ECDSAJoinResponse) {
	c := r.collection
	if c == nil || join.Sequence != r.joinRequest.Sequence || !(c.invited &^ c.joined).Contains(holder) {
		return
	}
	r.recordJoin(holder, join)
	if c.joined.Add(holder); c.joined.Count() == r.getMinHonestCount() {
		c.stragglerTimer = r.config.Loop.Schedule(r.computeStragglerTimeout(r.config.Loop.Now()-c.startTime),
			r.handleJoinTimeout)
	}
	r.reviewJoins()
}

func (r *ecdsaRun) recordJoin(holder protocol.Index, join *message.ECDSAJoinResponse) {
	c := r.collection
	c.joins[holder] = join
	for peer := range c.joined.All() {
		for _, pair := range [][2]protocol.Index{{holder, peer}, {peer, holder}} {
			sender, receiver := pair[0], pair[1]
			keys := signerPair{r.session.Committee[sender-1], r.session.Committee[receiver-1]}
			isMissing := !c.joins[sender].CanSendTo.Contains(receiver) || !c.joins[receiver].CanReceiveFrom.Contains(sender)
			if isMissing {
				c.missingPairs.addPair(sender, receiver)
			}
			if isMissing || r.resetPenalties.getPenalty(keys) > 0 {
				c.costlyPairs.addPair(sender, receiver)
			}
		}
	}
}

// reviewJoins starts the attempt, unless a holder that may still join could improve the choice of signers.
func (r *ecdsaRun) reviewJoins() {
	c := r.collection
	if r.attemptSlot.isRequested() || c.isWaitingForSetups || (c.joined&r.listCandidates()).Count() < r.session.Threshold {
		return
	}
	if _, isIdeal := r.chooseSigners(); isIdeal || c.isOverdue || c.joined == c.invited {
		r.attemptSlots.requestSlot(&r.attemptSlot, r.startAttempt)
	}
}

// chooseSigners drops the joined candidates with the highest penalties, and then those in the most costly pairs, until
// a threshold remains. isIdeal means that none of those has a penalty or such a pair.
func (r *ecdsaRun) chooseSigners() (signers protocol.IndexSet, isIdeal bool) {
	type rank struct {
		index                                                protocol.Index
		faultPenalty, keyPenalty, operatorPenalty, pairCount int
	}
	var ranks []rank
	signers = r.collection.joined & r.listCandidates()
	for index := range signers.All() {
		holder := r.getKeyHolder(index)
		ranks = append(ranks, rank{index: index, faultPenalty: r.faultPenalties.getPenalty(holder),
			keyPenalty:      r.keyPenalties.getPenalty(holder),
			operatorPenalty: r.operatorPenalties.getPenalty(holder.signingKey)})
	}
	// The rotation by the run ID spreads the work over holders that rank equally.
	start := int(r.session.RunID[0]) % max(len(ranks), 1)
	for ranks = slices.Concat(ranks[start:], ranks[:start]); len(ranks) >= r.session.Threshold; {
		for position := range ranks {
			ranks[position].pairCount = r.collection.costlyPairs.countPairs(ranks[position].index, signers)
		}
		worst := slices.MaxFunc(ranks, func(a, b rank) int {
			return cmp.Or(cmp.Compare(a.faultPenalty, b.faultPenalty), cmp.Compare(a.keyPenalty, b.keyPenalty),
				cmp.Compare(a.operatorPenalty, b.operatorPenalty), cmp.Compare(a.pairCount, b.pairCount))
		})
		if len(ranks) == r.session.Threshold {
			return signers, worst == rank{index: worst.index}
		}
		signers.Remove(worst.index)
		ranks = slices.DeleteFunc(ranks, func(other rank) bool { return other == worst })
	}
	return signers, false
}

func (r *ecdsaRun) getKeyHolder(index protocol.Index) keyHolder {
	return keyHolder{r.session.SessionID, r.session.Committee[index-1]}
}

func (r *ecdsaRun) startAttempt() {
	collection, attempt := r.collection, new(dkls.Attempt)
	signers, _ := r.chooseSigners()
	for index := range signers.All() {
		attempt.Joins = append(attempt.Joins, dkls.Join{Index: uint8(index), Commitment: collection.joins[index].Commitment})
	}
	bound, err := r.session.BindAttempt(attempt)
	if err != nil { // A signer became a suspect while the run waited for its slot.
		r.collectJoins()
		return
	}
	started := newECDSAAttempt(r, bound, signers, collection)
	if started.isCold() {
		if position := slices.IndexFunc(r.coldAttempts, started.sharesMostSigners); position >= 0 {
			r.waitForSetups(r.coldAttempts[position])
			return
		}
		r.coldAttempts = append(r.coldAttempts, started)
	}
	r.stopCollection()
	r.attempt, r.attemptCount = started, r.attemptCount+1
	started.sendRequests()
}

// waitForSetups asks for new joins once other has ended. Otherwise a burst of requests for a new key would create the
// same setups in each of its attempts, at fourteen times the cost of a signature.
func (r *ecdsaRun) waitForSetups(other *ecdsaAttempt) {
	collection := r.collection
	collection.isWaitingForSetups = true
	other.endCallbacks = append(other.endCallbacks, func() {
		if r.collection == collection {
			r.collectJoins()
		}
	})
	r.attemptSlot.releaseSlot()
}
