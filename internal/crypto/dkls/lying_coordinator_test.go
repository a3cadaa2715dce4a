package dkls

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// liarOffset is that of the signer whose key the lying coordinator has.
const liarOffset = 0

// randomAttack is a coordinator that sends steps in any order, mixes the messages of two attempts, erases caches, and
// signs different parts in the name of one signer. It checks the state rules on what the honest signers send.
type randomAttack struct {
	*committee
	choices  *rand.Rand
	attempts []*attemptRun
	// answers holds each member's answers in order, and answeredSteps their steps.
	answers       map[*Member][]*Answer
	answeredSteps map[*Member][]Step
	// openedSetupCount and partialCount show that the attack reaches evidence and signatures.
	openedSetupCount, partialCount int
}

func (a *randomAttack) isChosen(oneIn int) bool { return a.choices.IntN(oneIn) == 0 }

func (a *randomAttack) findAnswer(member *Member, step Step) *Answer {
	if position := slices.Index(a.answeredSteps[member], step); position >= 0 {
		return a.answers[member][position]
	}
	return nil
}

// selectStep mostly returns one that can follow the member's latest.
func (a *randomAttack) selectStep(latest Step) Step {
	switch {
	case a.isChosen(4):
		if step := (Step{Pass(1 + a.choices.IntN(2)), Round(1 + a.choices.IntN(5))}); latest != (Step{}) {
			return step
		}
	case latest == Step{PassCached, RoundAccept} && a.isChosen(2):
		return firstFreshStep
	}
	if latest == (Step{}) {
		return firstCachedStep
	}
	return Step{latest.Pass, latest.Round + 1}
}

// alterAnswer returns the liar's answer with a reset or a flipped bit for recipient, signed again.
func (a *randomAttack) alterAnswer(r *attemptRun, answer *Answer, recipient int) *Answer {
	step, part := answer.Envelope.Step, []byte(resetPart)
	if original := answer.Parts[recipient]; len(original) > 0 && a.isChosen(2) {
		part = flipBit(original, len(original)-1-a.choices.IntN(min(len(original), 200)))
	}
	previous := r.members[recipient].getPair(orderPair(step.Round, liarOffset, recipient))
	pair := r.preparePair(*previous, step, liarOffset, recipient)
	pair.appendPart(step.Round, part)
	envelope, parts := *answer.Envelope, slices.Clone(answer.Parts)
	envelope.PartDigests = slices.Clone(envelope.PartDigests)
	envelope.PartDigests[recipient], parts[recipient] = pair.digest, part
	return &Answer{Envelope: r.signEnvelope(envelope), Parts: parts}
}

// buildRequest reports whether each peer's envelope is that of the member's attempt and latest step.
func (a *randomAttack) buildRequest(r *attemptRun, offset int, latest Step) (request *Request, isComplete bool) {
	request = &Request{Step: a.selectStep(latest), Attempt: r.Attempt, Envelopes: make([]Envelope, len(r.members)),
		Parts: make([][]byte, len(r.members))}
	isComplete = true
	for peer := range r.members {
		source, step := r, latest
		if a.isChosen(20) {
			source = a.attempts[a.choices.IntN(len(a.attempts))]
		}
		if steps := a.answeredSteps[source.members[peer]]; len(steps) > 0 && a.isChosen(20) {
			step = steps[a.choices.IntN(len(steps))]
		}
		answer := a.findAnswer(source.members[peer], step)
		if peer == offset {
			continue
		} else if answer == nil || answer.Envelope == nil || len(answer.Parts) == 0 {
			isComplete = false
			continue
		}
		if peer == liarOffset && r.members[offset].sending != nil && a.isChosen(12) {
			answer, source = a.alterAnswer(r, answer, offset), r // The liar signs it for this attempt.
		}
		isComplete = isComplete && source == r && step == latest
		request.Envelopes[peer], request.Parts[peer] = *answer.Envelope, answer.Parts[offset]
	}
	return request, isComplete
}

func (a *randomAttack) sendRequest() {
	r := a.attempts[a.choices.IntN(len(a.attempts))]
	offset := a.choices.IntN(len(r.members))
	member, latest := r.members[offset], Step{}
	if steps := a.answeredSteps[member]; len(steps) > 0 {
		latest = steps[len(steps)-1]
	}
	request, isComplete := a.buildRequest(r, offset, latest)
	answer, err := member.AnswerRequest(request, a.drawSeed())
	if err != nil {
		return
	}
	if earlier := a.findAnswer(member, request.Step); earlier != nil {
		if earlier != answer {
			a.Fatalf("rule 2: the member has two answers in step %v", request.Step)
		}
		return
	}
	if latest != (Step{}) && !isComplete {
		a.Fatalf("rule 1: the member answered in step %v without every envelope of step %v", request.Step, latest)
	}
	for _, earlier := range a.answers[member] {
		if earlier.Envelope == nil || earlier.Envelope.Step.Round == RoundSign {
			a.Fatalf("rule 3: the member answered in step %v after it had signed or abandoned", request.Step)
		}
	}
	a.answers[member] = append(a.answers[member], answer)
	a.answeredSteps[member] = append(a.answeredSteps[member], request.Step)
	if offset != liarOffset {
		a.checkDisclosures(r, offset, answer)
	}
}

// checkDisclosures requires one ψ per pair, all of them before a partial signature, and no opening of a cached setup.
func (a *randomAttack) checkDisclosures(r *attemptRun, offset int, answer *Answer) {
	isSigned := answer.Envelope != nil && answer.Envelope.Step.Round == RoundSign
	if isSigned {
		a.partialCount++
	}
	for peer := range r.members {
		maskCount := 0
		for _, sent := range a.answers[r.members[offset]] {
			if sent.Envelope != nil && sent.Envelope.Step.Round == RoundAccept && len(sent.Parts[peer]) == scalarSize {
				maskCount++
			}
		}
		if maskCount > 1 || isSigned && peer != offset && maskCount == 0 {
			a.Fatalf("the member has sent %d values of ψ to the signer at offset %d, expected 1", maskCount, peer)
		}
	}
	for _, evidence := range answer.Evidence {
		if evidence.Envelope.Author != r.Joins[liarOffset].Index {
			a.Fatalf("the evidence accuses the honest signer %d", evidence.Envelope.Author)
		}
		a.openedSetupCount++
		if status := a.getPeerStatus(evidence.Accuser, evidence.Envelope.Author); status.CanSend || status.CanReceive {
			a.Fatalf("rule 4: the accuser has opened a seed, and its cache has %+v", status)
		}
		if r.members[offset].secrets != nil {
			a.Fatal("rule 3: the accuser has opened a seed, and keeps its secrets")
		}
	}
}

func TestStateRulesHoldUnderALyingCoordinatorAndSigner(t *testing.T) {
	t.Parallel()
	const seedCount, requestCount = 8, 400
	var openedSetupCount, partialCount int
	for seed := range byte(seedCount) {
		c := newCommittee(t, 3, 3, seed)
		a := &randomAttack{committee: c, choices: rand.New(c.random), answers: make(map[*Member][]*Answer),
			answeredSteps: make(map[*Member][]Step)}
		for range 2 { // The later attempts use the setups and the evidence of the earlier ones.
			a.attempts = []*attemptRun{c.startAttempt(PassCached), c.startAttempt(PassCached)}
			for range requestCount {
				if a.sendRequest(); a.isChosen(requestCount) {
					c.caches[a.choices.IntN(len(c.caches))].EraseSetups()
				}
			}
		}
		openedSetupCount, partialCount = openedSetupCount+a.openedSetupCount, partialCount+a.partialCount
	}
	if t.Logf("%d openings, %d partial signatures", openedSetupCount, partialCount); min(openedSetupCount,
		partialCount) == 0 {
		t.Error("the attack has not reached both evidence and a partial signature")
	}
}
