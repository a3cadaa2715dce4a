package dkls

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

// newCachedCommittee returns 3 of 4 holders. The first three have setups with each other.
func newCachedCommittee(t *testing.T) *committee {
	c := newCommittee(t, 4, 3, 1)
	c.startAttempt(PassFresh).advanceToRound(RoundSign)
	return c
}

// requireIgnored sends the member at offset a changed copy of its request.
func (r *attemptRun) requireIgnored(offset int, expectedText string, change func(*Request)) {
	r.Helper()
	request := *r.requests[offset]
	request.Envelopes, request.Parts = slices.Clone(request.Envelopes), slices.Clone(request.Parts)
	change(&request)
	if _, err := r.members[offset].AnswerRequest(&request, r.drawSeed()); err == nil ||
		!strings.Contains(err.Error(), expectedText) {
		r.Fatalf("the error in step %v is %v, expected %q", request.Step, err, expectedText)
	}
}

func TestMemberJoinsOnlyWithItsOwnShareAndKey(t *testing.T) {
	t.Parallel()
	c, other := newCommittee(t, 4, 3, 1), newCommittee(t, 4, 3, 2)
	forged := *c.session.Context
	forged.Commitments = slices.Concat(forged.Commitments[:pointSize], other.session.Commitments[pointSize:])
	session, err := NewSession(&forged)
	c.requireNoError(err)
	if _, err := NewMember(session, 1, c.shares[0], c.caches[0], Seed{}); err == nil {
		t.Error("joined under forged commitments with the right public key")
	}
	for _, index := range []uint8{0, 2, 5} {
		if _, err := NewMember(c.session, index, c.shares[1], c.caches[0], Seed{}); err == nil {
			t.Errorf("the holder with index 1 joined with index %d", index)
		}
	}
}

func TestSessionRefusesInvalidContexts(t *testing.T) {
	t.Parallel()
	c := newCommittee(t, 4, 3, 2)
	secret := c.shares[0].Append(nil)
	for name, change := range map[string]func(*Context){
		"a repeated key":    func(x *Context) { x.Committee = slices.Repeat(x.Committee[:2], 2) },
		"too few members":   func(x *Context) { x.Committee = x.Committee[:2] },
		"one commitment":    func(x *Context) { x.Commitments = x.Commitments[:pointSize] },
		"a trailing byte":   func(x *Context) { x.Commitments = append(slices.Clone(x.Commitments), 0) },
		"a tweak too large": func(x *Context) { x.Tweak = Digest(encodeOrder()) },
		"a tweak that cancels the key": func(x *Context) {
			x.Commitments = slices.Concat(c.session.listPublicShares()[0].Append(nil), x.Commitments[pointSize:])
			element{}.subtractElement(loadElement(secret)).storeBytes(x.Tweak[:])
		},
	} {
		context := *c.session.Context
		change(&context)
		if _, err := NewSession(&context); err == nil {
			t.Errorf("accepted a context with %s", name)
		}
	}
}

func TestMemberRefusesInvalidAttempts(t *testing.T) {
	t.Parallel()
	r := newCommittee(t, 4, 3, 1).startAttempt(PassFresh)
	joins := r.Joins
	for expectedText, attempts := range map[string][][]Join{
		"commitment": {nil, {{1, Digest{}}, joins[1], joins[2]}, {{4, joins[0].Commitment}, joins[1], joins[2]}},
		"signers":    {joins[:2], append(slices.Clone(joins), Join{Index: 4})},
		"ascending": {{joins[1], joins[0], joins[2]}, {joins[0], joins[1], joins[1]}, {{}, joins[0], joins[1]},
			{joins[0], joins[1], {Index: 5}}},
	} {
		for _, attempt := range attempts {
			r.requireIgnored(0, expectedText, func(request *Request) { request.Attempt = &Attempt{attempt} })
		}
	}
	r.requireIgnored(0, "commitment", func(request *Request) { request.Attempt = nil })
	r.finishAttempt()
}

// Rule 1. A refused request changes nothing, so the attempt still completes.
func TestMemberAnswersOnlyWithEveryPeersAuthenticMessages(t *testing.T) {
	t.Parallel()
	c := newCachedCommittee(t)
	c.caches[1].EraseSetups() // Both passes run, and the pairs of offsets 0 and 2 skip the fresh one.
	r, other := c.startAttempt(PassCached), c.startAttempt(PassCached)
	other.forwardAnswers(other.collectAnswers())
	var earlier []Envelope
	for r.forwardAnswers(r.collectAnswers()); ; r.forwardAnswers(r.collectAnswers()) {
		r.requireIgnored(0, "expected 3", func(q *Request) { q.Envelopes = q.Envelopes[:2] })
		r.requireIgnored(0, "expected 3", func(q *Request) { q.Parts = nil })
		r.requireIgnored(0, "not signed", func(q *Request) { q.Envelopes[1].Signature = signature.Signature{} })
		r.requireIgnored(0, "not signed", func(q *Request) { q.Envelopes[1] = q.Envelopes[2] })
		r.requireIgnored(0, "not signed", func(q *Request) { q.Envelopes[1] = other.requests[0].Envelopes[1] })
		r.requireIgnored(0, "the part", func(q *Request) { q.Parts[1] = nil })
		r.requireIgnored(0, "the part", func(q *Request) { q.Parts[1] = flipBit(q.Parts[1], len(q.Parts[1])-1) })
		r.requireIgnored(0, "the part", func(q *Request) { q.Parts[1] = flipBit(q.Parts[1], 0) })
		r.requireIgnored(0, "part", func(q *Request) { q.Parts[2] = append(slices.Clone(q.Parts[2]), 0) })
		if !IsReset(r.requests[0].Parts[1]) { // The part of another pair is misrouted.
			r.requireIgnored(0, "does not match", func(q *Request) { q.Parts[1] = r.requests[2].Parts[1] })
		}
		if earlier != nil {
			r.requireIgnored(0, "expected signer 2 in step", func(q *Request) { q.Envelopes[1] = earlier[1] })
		}
		if earlier = r.requests[0].Envelopes; r.GetStep().Round == RoundSign {
			break
		}
	}
	r.requireSteps(bothSteps)
}

func TestMemberVerifiesEachOpening(t *testing.T) {
	t.Parallel()
	r := newCachedCommittee(t).startAttempt(PassCached).advanceToRound(RoundAccept)
	envelope := r.requests[0].Envelopes[1]
	envelope.Broadcast = slices.Concat(envelope.Broadcast[:32], r.requests[0].Envelopes[2].Broadcast[32:])
	r.requireIgnored(0, "does not open", func(q *Request) { q.Envelopes[1] = *r.signEnvelope(envelope) })
	r.finishAttempt()
}

// Rule 2.
func TestStepsOnlyAdvanceAndARepeatedRequestGetsTheSameAnswer(t *testing.T) {
	t.Parallel()
	r := newCommittee(t, 3, 2, 1).startAttempt(PassCached)
	allowed := []Step{firstCachedStep, firstFreshStep}
	for {
		for pass := range Pass(4) {
			for round := range Round(7) {
				if step := (Step{pass, round}); !slices.Contains(allowed, step) {
					r.requireIgnored(0, "cannot follow", func(q *Request) { q.Step = step })
				}
			}
		}
		step, answers := r.GetStep(), r.collectAnswers()
		repeated, err := r.members[0].AnswerRequest(&Request{Step: step, Attempt: &Attempt{}}, r.drawSeed())
		if err != nil || repeated != answers[0] {
			t.Fatalf("a second request for step %v has error %v or another answer", step, err)
		}
		if r.forwardAnswers(answers); step.Round == RoundSign {
			break
		}
		allowed = []Step{step, r.GetStep(), {step.Pass, step.Round + 1}}
	}
}

func TestJoinServesOneAttempt(t *testing.T) {
	t.Parallel()
	c := newCachedCommittee(t)
	first, second := c.startAttempt(PassCached), c.startAttempt(PassCached)
	shared := &Attempt{[]Join{first.Joins[0], second.Joins[1], second.Joins[2]}}
	bound, err := c.session.BindAttempt(shared)
	c.requireNoError(err)
	second.Transcript, second.requests[0] = NewTranscript(bound, PassCached)
	second.requests[1], second.requests[2], second.members[0] = second.requests[0], second.requests[0], first.members[0]

	first.forwardAnswers(first.collectAnswers())
	answers := second.collectAnswers()
	if _, err := second.VerifyAnswer(0, answers[0].Envelope, answers[0].Parts); err == nil {
		t.Fatal("the member answered in a second attempt")
	}
	first.requireIgnored(0, "not signed", func(q *Request) {
		q.Envelopes[1], q.Envelopes[2] = *answers[1].Envelope, *answers[2].Envelope
		q.Parts[1], q.Parts[2] = answers[1].Parts[0], answers[2].Parts[0]
	})
	first.finishAttempt()
}

// Rule 3. Two partial signatures for different values of ψ would reveal the nonce.
func TestMemberSignsOnceUnderConcurrentRequestsWithDifferentViews(t *testing.T) {
	t.Parallel()
	r := newCachedCommittee(t).startAttempt(PassCached).advanceToRound(RoundAccept)
	answers, member := r.collectAnswers(), r.members[0]
	r.forwardAnswers(answers)
	secrets, peers := member.secrets, member.secrets.peers
	partials := make([]string, 8)
	var callers sync.WaitGroup
	for position := range partials {
		request, seed := *r.requests[0], r.drawSeed()
		request.Envelopes, request.Parts = slices.Clone(request.Envelopes), slices.Clone(request.Parts)
		altered := r.replacePart(answers[1], 1, 0, reduceDigest(seed).Append(nil))
		request.Envelopes[1], request.Parts[1] = *altered.Envelope, altered.Parts[0]
		callers.Go(func() {
			if answer, err := member.AnswerRequest(&request, seed); err == nil {
				partials[position] = string(answer.Envelope.Broadcast)
			}
		})
	}
	callers.Wait()
	if partials[0] == "" || len(slices.Compact(partials)) != 1 {
		t.Fatalf("the member sent the partial signatures %x, expected the same to each request", partials)
	}
	if member.secrets != nil || !reflect.ValueOf(*secrets).IsZero() || !reflect.DeepEqual(peers, make([]peerSecrets, 3)) {
		t.Error("the member has signed, and has not erased its secrets")
	}
	for _, step := range []Step{firstFreshStep, {PassFresh, RoundSign}} {
		r.requireIgnored(0, ErrJoinUsed.Error(), func(q *Request) { q.Step = step })
	}
}

func TestMemberDoesNotSignWithARemainingPair(t *testing.T) {
	t.Parallel()
	c := newCachedCommittee(t)
	c.caches[1].accessPeer(c.session.Committee[0], func(p *peerSetups) { p.receivers = nil })
	r := c.startAttempt(PassCached).advanceToRound(RoundSetup)
	for offset := range 2 { // The sender and the receiver of the one remaining pair.
		r.requireIgnored(offset, "not accepted", func(q *Request) { q.Step = Step{PassCached, RoundSign} })
	}
	// The third member may sign, and then takes no part in the fresh pass.
	request := *r.requests[2]
	request.Step = Step{PassCached, RoundSign}
	_, err := r.members[2].AnswerRequest(&request, r.drawSeed())
	c.requireNoError(err)
	r.requireIgnored(2, ErrJoinUsed.Error(), func(*Request) {})
}

func TestAPartCannotFollowAReset(t *testing.T) {
	t.Parallel()
	r := newCommittee(t, 2, 2, 1).startAttempt(PassCached).advanceToRound(RoundAccept)
	answers := r.collectAnswers()
	altered := r.replacePart(answers[1], 1, 0, make([]byte, scalarSize))
	if _, err := r.VerifyAnswer(1, altered.Envelope, altered.Parts); err == nil {
		t.Error("the coordinator accepted ψ for a product that was never sent")
	}
	r.forwardAnswers(answers)
	r.requireIgnored(0, "follows a reset", func(q *Request) {
		q.Envelopes[1], q.Parts[1] = *altered.Envelope, altered.Parts[0]
	})
}

func TestResetIsMalformedInTheFreshPass(t *testing.T) {
	t.Parallel()
	r := newCommittee(t, 2, 2, 1).startAttempt(PassFresh)
	altered := r.replacePart(r.requestAnswer(0), 0, 1, []byte(resetPart))
	if _, err := r.VerifyAnswer(0, altered.Envelope, altered.Parts); err == nil {
		t.Error("the coordinator accepted a reset")
	}
}

// Rule 4.
func TestFreshSetupIsCachedOnlyAfterItsCheckAndWithoutItsSeed(t *testing.T) {
	t.Parallel()
	r := newCommittee(t, 2, 2, 1).startAttempt(PassFresh)
	for _, expected := range []PeerStatus{{}, {}, {CanSend: true}, {CanSend: true, CanReceive: true}} {
		step, answers := r.GetStep(), r.collectAnswers()
		status, secrets := r.getPeerStatus(1, 2), &r.members[0].secrets.peers[1]
		if status != expected || status.CanSend && secrets.senderSeed != (Seed{}) ||
			status.CanReceive && secrets.receiverSeed != (Seed{}) {
			t.Fatalf("after step %v the status is %+v, expected %+v and no seed of a cached setup", step, status, expected)
		}
		r.forwardAnswers(answers)
	}
}

// Rule 5.
func TestAnotherProcessOfTheMemberStaysSilent(t *testing.T) {
	t.Parallel()
	r := newCommittee(t, 2, 2, 1).startAttempt(PassFresh)
	for original := r.members[0]; r.GetStep().Round != RoundSign; r.forwardAnswers(r.collectAnswers()) {
		r.members[0] = r.startAttempt(PassFresh).members[0]
		r.requireIgnored(0, "", func(*Request) {})
		r.members[0] = original
	}
	r.members[0].EraseSecrets()
	if _, err := r.members[0].AnswerRequest(r.requests[0], Seed{}); !errors.Is(err, ErrJoinUsed) {
		t.Errorf("the error of an erased member is %v", err)
	}
}

func TestRepeatedRandomnessDoesNotRepeatANonceInAnotherRun(t *testing.T) {
	t.Parallel()
	c, nonces := newCommittee(t, 2, 2, 1), make(map[element]bool)
	for run := range byte(2) {
		context := *c.session.Context
		context.RunID[0] = run
		session, err := NewSession(&context)
		c.requireNoError(err)
		member, err := NewMember(session, 1, c.shares[0], c.caches[0], Seed{})
		c.requireNoError(err)
		nonces[member.secrets.inputs[0]] = true
		if printed := fmt.Sprintf("%+v %#v", member, member); printed != "dkls.Member(1) dkls.Member(1)" {
			t.Errorf("a member prints as %s", printed)
		}
	}
	if len(nonces) != 2 {
		t.Error("two runs have the same nonce")
	}
}

func TestRecipientNamesAPartThatItCannotDecode(t *testing.T) {
	t.Parallel()
	setBytes := func(position int, content []byte) func([]byte) []byte {
		return func(part []byte) []byte {
			copy(part[position:], content)
			return part
		}
	}
	for _, c := range []struct {
		name  string
		round Round
		alter func([]byte) []byte
	}{
		{"identity in Setup", RoundSetup, setBytes(setupSize-32, make([]byte, 32))},
		{"negative point in Setup", RoundSetup, setBytes(0, []byte{1})},
		{"identity reply", RoundExtend, setBytes(0, make([]byte, 32))},
		{"Q", RoundMultiply, setBytes(productRowSize, encodeOrder())},
		{"eta", RoundMultiply, setBytes(etaOffset, encodeOrder())},
		{"gamma", RoundMultiply, setBytes(gammaOffset+scalarSize, encodeOrder())},
		{"identity commitment", RoundMultiply, setBytes(commitmentsOffset, make([]byte, pointSize))},
		{"psi", RoundAccept, setBytes(0, encodeOrder())},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := newCommittee(t, 2, 2, 1).startAttempt(PassFresh).advanceToRound(c.round).forwardAlteredPart(c.alter)
			if answer := r.requestAnswer(1); answer.UndecodableAuthor != 1 || answer.Envelope != nil {
				t.Fatalf("the answer names signer %d, expected 1 and no envelope", answer.UndecodableAuthor)
			}
			step := Step{PassFresh, c.round}
			if CheckPartEncoding(step, r.requests[1].Parts[0]) == nil || CheckPartEncoding(step, r.requests[0].Parts[1]) != nil {
				t.Error("CheckPartEncoding accepts the altered part, or refuses the honest one")
			}
			r.requireIgnored(1, ErrJoinUsed.Error(), func(q *Request) { q.Step.Round++ })
		})
	}
}
