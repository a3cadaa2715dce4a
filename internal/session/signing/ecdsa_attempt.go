package signing

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/parallel"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// maxExtensionCount limits how often a slow round's timeout is extended for signers that still make progress.
	maxExtensionCount = 3
	// An attempt with resets restarts with other signers if those avoid minAvoidedPairCount pairs, whose fresh pass would
	// take longer than the restart. Faulty holders can make that choice wrong, so a run has at most maxRestartCount.
	minAvoidedPairCount = 8
	maxRestartCount     = 3
)

// freshPartTimeouts extend a round's timeout for each part of a signer in the fresh pass, where signers can differ
// twentyfold in their work. Like the timeout, they grow with the concurrent attempts.
var freshPartTimeouts = [dkls.RoundSign + 1]time.Duration{dkls.RoundSetup: 12 * time.Millisecond,
	dkls.RoundExtend: 35 * time.Millisecond, dkls.RoundMultiply: 8 * time.Millisecond,
	dkls.RoundAccept: 2 * time.Millisecond}

// ecdsaAttempt verifies and forwards the rounds of one attempt. Its lists are indexed by offset.
type ecdsaAttempt struct {
	*ecdsaRun
	number     message.AttemptNumber
	transcript *dkls.Transcript
	signers    protocol.IndexSet
	// penalized signers have slowed this attempt down.
	penalized protocol.IndexSet
	// joins is the collection from which the signers were chosen.
	joins       *joinCollection
	forwardSlot slot
	round       *ecdsaRound
}

// ecdsaRound is the state of the transcript's current step.
type ecdsaRound struct {
	step, previousStep dkls.Step
	requests           []*dkls.Request
	// parts is indexed by the author's offset, and then the recipient's.
	parts   [][][]byte
	answers []*dkls.VerifiedAnswer
	// pending signers have been sent their request, and their answer has not arrived.
	pending protocol.IndexSet
	// reviewTime is that of the round's start or its last extension.
	reviewTime     time.Duration
	extensionCount int
	// The round's timeout starts at middleTime, with the answer number getMinHonestCount.
	startTime, middleTime, timeout time.Duration
	timer                          eventloop.Timer
	// isJudged is set once the partial signatures are being combined or judged.
	isJudged bool
}

func newECDSAAttempt(
	run *ecdsaRun, bound *dkls.BoundAttempt, signers protocol.IndexSet, joins *joinCollection,
) *ecdsaAttempt {
	a := &ecdsaAttempt{ecdsaRun: run, signers: signers, joins: joins,
		number: message.AttemptNumber{RunID: run.session.RunID, Sequence: run.joinRequest.Sequence}}
	firstPass := dkls.PassCached
	if joins.missingPairs.countPairs(signers) == bound.Threshold*(bound.Threshold-1)/2 {
		firstPass = dkls.PassFresh
	}
	var request *dkls.Request
	a.transcript, request = dkls.NewTranscript(bound, firstPass)
	a.prepareRound(dkls.Step{}, slices.Repeat([]*dkls.Request{request}, bound.Threshold))
	return a
}

func (a *ecdsaAttempt) isCurrent() bool { return a.attempt == a }

func (a *ecdsaAttempt) getIndex(offset int) protocol.Index {
	return protocol.Index(a.transcript.Joins[offset].Index)
}

func (a *ecdsaAttempt) prepareRound(previousStep dkls.Step, requests []*dkls.Request) {
	count := len(requests)
	a.round = &ecdsaRound{step: a.transcript.GetStep(), previousStep: previousStep, requests: requests,
		parts: slices.Collect(slices.Chunk(make([][]byte, count*count), count)), answers: make([]*dkls.VerifiedAnswer, count)}
}

func (a *ecdsaAttempt) sendRequests() {
	a.round.pending = a.signers
	for index := range a.signers.All() {
		a.repeatRequest(index)
	}
	a.round.startTime, a.round.timer = a.config.Loop.Now(), a.config.Loop.Schedule(runTimeout, a.reviewProgress)
	a.round.reviewTime = a.round.startTime
}

// listStalledSigners returns the pending signers without progress since the last review.
func (a *ecdsaAttempt) listStalledSigners() (stalled protocol.IndexSet) {
	for index := range a.round.pending.All() {
		if a.progressTimes[a.session.Committee[index-1]] <= a.round.reviewTime {
			stalled.Add(index)
		}
	}
	return stalled
}

// reviewProgress times out a round whose timeout has not started, unless enough signers still compute or transfer
// parts. Another attempt would be as slow, would queue behind those parts, and would lose this one's setups.
func (a *ecdsaAttempt) reviewProgress() {
	round := a.round
	if (a.signers&^a.listStalledSigners()).Count() < a.getMinHonestCount() ||
		a.config.Loop.Now() >= round.startTime+stepTimeout {
		a.handleTimeout()
		return
	}
	round.reviewTime, round.timer = a.config.Loop.Now(), a.config.Loop.Schedule(runTimeout, a.reviewProgress)
}

func (a *ecdsaAttempt) repeatRequest(holder protocol.Index) {
	if !a.round.pending.Contains(holder) {
		return
	}
	request := a.round.requests[a.signers.CountBelow(holder)]
	for _, parts := range splitParts(a.number, request.Step, request.Parts) {
		a.sendToHolder(holder, parts)
	}
	a.sendToHolder(holder, &message.ECDSARequest{AttemptNumber: a.number, Step: request.Step, Attempt: request.Attempt,
		Envelopes: request.Envelopes})
}

func (a *ecdsaAttempt) handleMessage(holder protocol.Index, received message.RunMessage) {
	round, offset := a.round, a.signers.CountBelow(holder)
	if !round.pending.Contains(holder) {
		return
	}
	switch received := received.(type) {
	case *message.ECDSAParts:
		if received.AttemptNumber == a.number && received.Step == round.step {
			addParts(round.parts[offset], received)
			if a.config.Loop.Now() >= round.startTime+progressInterval {
				a.progressTimes[a.session.Committee[holder-1]] = a.config.Loop.Now()
			}
		}
	case *message.ECDSAProgress:
		if received.AttemptNumber == a.number {
			a.progressTimes[a.session.Committee[holder-1]] = a.config.Loop.Now()
		}
	case *message.ECDSAAnswer:
		if received.AttemptNumber == a.number && received.Step == round.step &&
			(received.Envelope == nil || !lacksPart(received.Envelope, round.parts[offset])) {
			a.recordArrival(holder)
			a.judgeAnswer(offset, received)
		}
	}
}

// recordArrival starts and stops the round's timeout, which so excludes the coordinator's own verification.
func (a *ecdsaAttempt) recordArrival(holder protocol.Index) {
	round, now := a.round, a.config.Loop.Now()
	round.pending.Remove(holder)
	if a.signers.Count()-round.pending.Count() == a.getMinHonestCount() {
		round.middleTime, round.timeout = now, a.computeStragglerTimeout(now-round.startTime)
		if round.step.Pass == dkls.PassFresh {
			partCount := 0
			for index := range round.pending.All() {
				partCount = max(partCount, a.transcript.CountParts(a.signers.CountBelow(index)))
			}
			round.timeout += time.Duration(partCount*a.countAttempts()) * freshPartTimeouts[round.step.Round] << a.doublingCount
		}
		round.timeout = min(round.timeout, max(runTimeout, now-round.startTime))
		round.timer.Stop()
		round.timer = a.config.Loop.Schedule(round.timeout, a.reviewStragglers)
	}
	if round.timeout > 0 && now-round.middleTime > round.timeout/2 {
		a.penalizeSigner(holder, slowAnswerWeight)
	}
	if round.pending == 0 {
		round.timer.Stop()
		a.forwardSlot.releaseSlot()
		if round.step.Pass == dkls.PassCached {
			a.sampleStragglerDelay(now-round.middleTime,
				max(a.computeBaseTimeout(), round.middleTime-round.startTime)<<a.doublingCount)
		}
	}
}

// reviewStragglers extends the timeout of a round that is slow for most signers, while the others make progress.
// Starved processors and full links differ widely, and faulty signers cannot make a round that slow.
func (a *ecdsaAttempt) reviewStragglers() {
	round := a.round
	if round.middleTime-round.startTime < progressInterval || a.listStalledSigners() != 0 ||
		round.extensionCount == maxExtensionCount {
		a.handleTimeout()
		return
	}
	round.reviewTime, round.extensionCount = a.config.Loop.Now(), round.extensionCount+1
	round.timer = a.config.Loop.Schedule(max(round.timeout, 2*progressInterval), a.reviewStragglers)
}

func (a *ecdsaAttempt) penalizeSigner(holder protocol.Index, weight int) {
	a.penalized.Add(holder)
	a.addPenalties(holder, weight)
}

func (a *ecdsaAttempt) handleTimeout() {
	a.config.Logger.Debug("signers missed the timeout of an ECDSA round", "step", a.round.step, "indices",
		a.round.pending.ListIndices(), "timeout", a.round.timeout)
	a.late, a.unanswered = a.late|a.round.pending, a.unanswered|a.round.pending
	for index := range a.round.pending.All() {
		a.penalizeSigner(index, failureWeight)
	}
	a.collectJoins()
}

// fault names a signer that has sent what no honest one sends. evidence is set if others can verify that.
type fault struct {
	offset   int
	cause    error
	evidence *dkls.Evidence
}

// judgeAnswer also records the fault in an answer whose attempt has ended meanwhile.
func (a *ecdsaAttempt) judgeAnswer(offset int, received *message.ECDSAAnswer) {
	round := a.round
	var verified *dkls.VerifiedAnswer
	found := fault{offset: offset}
	a.config.Loop.Offload(func() {
		if received.Envelope != nil {
			verified, found.cause = a.transcript.VerifyAnswer(offset, received.Envelope, round.parts[offset])
		} else {
			found = a.judgeAccusation(round, offset, received)
		}
	}, func() {
		if found.cause != nil {
			a.recordFaults(found)
			return
		}
		round.answers[offset] = verified
		switch isSign := round.step.Round == dkls.RoundSign; {
		case isSign && !a.isCurrent():
			a.judgePartials([]*dkls.VerifiedAnswer{verified}, []int{offset})
		case !a.isCurrent() || slices.Contains(round.answers, nil):
		case isSign:
			a.combinePartials()
		default:
			a.advanceRound()
		}
	})
}

// judgeAccusation returns the fault of the accused, or else that of the accuser. It is safe outside the loop.
func (a *ecdsaAttempt) judgeAccusation(round *ecdsaRound, accuser int, received *message.ECDSAAnswer) fault {
	if evidence := received.Evidence; evidence != nil {
		culprit := a.transcript.FindOffset(uint8(slices.Index(a.session.Committee, evidence.GetAccusedKey()) + 1))
		if culprit < 0 || evidence.Context.ClusterID != a.session.ClusterID {
			return fault{accuser, errors.New("its evidence is against no signer of the attempt"), nil}
		}
		if err := evidence.Verify(); err != nil {
			return fault{accuser, fmt.Errorf("its evidence convicts nobody: %w", err), nil}
		}
		return fault{culprit, fmt.Errorf("it cheated in step %v", evidence.Envelope.Step), evidence}
	}
	author, parts := a.transcript.FindOffset(received.UndecodableAuthor), round.requests[accuser].Parts
	if author >= 0 && author < len(parts) {
		if err := dkls.CheckPartEncoding(round.previousStep, parts[author]); err != nil {
			return fault{author, err, nil}
		}
	}
	return fault{accuser, errors.New("it abandoned the attempt without a cause"), nil}
}

// recordFaults makes suspects, and starts another attempt if this one is current.
func (a *ecdsaAttempt) recordFaults(faults ...fault) {
	for _, found := range faults {
		index := a.getIndex(found.offset)
		if !a.faulty.Contains(index) {
			a.config.Logger.Warn("a signer sent a faulty ECDSA message", "signer", a.session.Committee[index-1], "error",
				found.cause)
		}
		a.faulty.Add(index)
		a.faultPenalties.addPenalty(a.getKeyHolder(index), 1)
		a.penalizeSigner(index, failureWeight)
		if found.evidence != nil {
			a.convictSigner(found.evidence, a.holders)
		}
	}
	if a.isCurrent() {
		a.collectJoins()
	}
}

func (a *ecdsaAttempt) advanceRound() {
	previousStep := a.round.step
	requests, err := a.transcript.Advance(a.round.answers)
	if err != nil { // Nobody is at fault.
		a.collectJoins()
		return
	}
	a.prepareRound(previousStep, requests)
	if previousStep.Pass == dkls.PassCached {
		switch hasResets, hasResetter := a.rememberResets(); {
		case hasResetter && a.doublingCount == 0: // collectJoins makes it a suspect, so this takes no restart.
			a.collectJoins()
			return
		case hasResets && a.restartCount < maxRestartCount && a.countAvoidablePairs() >= minAvoidedPairCount:
			a.restartCount++
			a.collectJoins()
			return
		}
	}
	if previousStep.Round == dkls.RoundMultiply {
		a.forwardSlots.requestSlot(&a.forwardSlot, a.sendRequests)
	} else {
		a.sendRequests()
	}
}

// rememberResets records the pairs that the cached pass has reset although both ends had reported their setups. It
// reports whether there was one, and whether a signer is in at least minAvoidedPairCount of them, and in more than
// faulty peers could explain.
func (a *ecdsaAttempt) rememberResets() (hasResets, hasResetter bool) {
	var resets pairSet
	for sender := range a.transcript.Joins {
		for receiver := range a.transcript.Joins {
			first, second := a.getIndex(sender), a.getIndex(receiver)
			if a.transcript.IsPairReset(sender, receiver) && !a.joins.missingPairs[first].Contains(second) {
				a.resetPenalties.addPenalty(a.getSignerPair(first, second), 1)
				a.joins.missingPairs.setPair(first, second, true)
				a.joins.costlyPairs.setPair(first, second, true)
				resets.setPair(first, second, true)
			}
		}
	}
	for index := range a.signers.All() {
		if count := resets[index].Count(); count > a.session.Threshold-a.getMinHonestCount() {
			a.resetterPenalties.addPenalty(a.session.Committee[index-1], 1)
			hasResetter = hasResetter || count >= minAvoidedPairCount
		}
	}
	return resets != pairSet{}, hasResetter
}

// countAvoidablePairs returns how many fewer pairs would need the fresh pass with the best signers.
func (a *ecdsaAttempt) countAvoidablePairs() int {
	best, _ := a.chooseSigners(a.joins)
	return a.joins.missingPairs.countPairs(a.signers) - a.joins.costlyPairs.countPairs(best)
}

func (a *ecdsaAttempt) combinePartials() {
	var signed dkls.Signature
	var err error
	a.round.isJudged = true
	a.config.Loop.Offload(func() { signed, err = a.transcript.CombinePartials(a.round.answers) }, func() {
		if err != nil {
			a.judgeArrivedPartials()
			return
		}
		for index := range (a.signers &^ a.penalized).All() {
			a.keyPenalties.clearPenalty(a.getKeyHolder(index))
			a.operatorPenalties.clearPenalty(a.session.Committee[index-1])
		}
		if a.run == a.ecdsaRun {
			a.finishRun(signed)
		}
	})
}

// abandonAttempt still judges the partial signatures that have arrived or follow, so that no delay hides a cheater.
func (a *ecdsaAttempt) abandonAttempt() {
	eventloop.StopTimer(a.round.timer)
	a.forwardSlot.releaseSlot()
	if a.round.step.Round == dkls.RoundSign && !a.round.isJudged {
		a.judgeArrivedPartials()
		a.abandonedAttempts[a.number] = a
		a.config.Loop.Schedule(runTimeout, func() { delete(a.abandonedAttempts, a.number) })
	}
}

func (a *ecdsaAttempt) judgeArrivedPartials() {
	var answers []*dkls.VerifiedAnswer
	var offsets []int
	for offset, answer := range a.round.answers {
		if answer != nil {
			answers, offsets = append(answers, answer), append(offsets, offset)
		}
	}
	a.round.isJudged = true
	a.judgePartials(answers, offsets)
}

func (a *ecdsaAttempt) judgePartials(answers []*dkls.VerifiedAnswer, offsets []int) {
	faults := make([]fault, len(answers))
	a.config.Loop.Offload(func() {
		parallel.RunEach(len(answers), func(position int) {
			evidence, err := a.transcript.JudgePartial(answers[position])
			faults[position] = fault{offsets[position], err, evidence}
		})
	}, func() {
		a.recordFaults(slices.DeleteFunc(faults, func(found fault) bool { return found.cause == nil })...)
	})
}
