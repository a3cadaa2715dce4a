package signing

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/session/signing/signingtest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestHoldersRefuseTheOtherSchemeAndUncertifiedCommittees(t *testing.T) {
	t.Parallel()
	type assignment = message.SigningAssignment
	for _, c := range []struct {
		name, expectedText string
		build              func(*ecdsaFixture) *assignment
	}{
		{"unpinned key", "not an ECDSA key", func(f *ecdsaFixture) *assignment {
			f.pin = protocol.Digest{}
			return f.buildAssignment()
		}},
		{"Schnorr key", "pin", func(f *ecdsaFixture) *assignment {
			f.pin = protocol.ComputePin(protocol.SchemeSchnorr, f.body.Opening.Salt,
				f.body.Opening.Chain.Root.ComputeDigest(f.genesis.ClusterID))
			return f.buildAssignment()
		}},
		{"ECDSA under a Schnorr authorization", "purpose", func(f *ecdsaFixture) *assignment {
			f.body.Authorization.Purpose = protocol.PurposeSign
			return f.buildAssignment()
		}},
		{"FROST under an ECDSA authorization", "purpose", func(f *ecdsaFixture) *assignment {
			a := f.buildAssignment()
			a.Committee = nil
			return a
		}},
		{"FROST with the ECDSA key", "pin", func(f *ecdsaFixture) *assignment {
			f.body.Authorization.Purpose, f.request.Context.Tweaks = protocol.PurposeSign, nil
			a := f.buildAssignment()
			a.Committee = nil
			return a
		}},
		{"other tweak", "other tweaks", func(f *ecdsaFixture) *assignment {
			a := f.buildAssignment()
			a.Request.Context.Tweaks = nil
			return a
		}},
		{"forged commitments", "does not match", func(f *ecdsaFixture) *assignment {
			f.request.Context.Commitments = slices.Repeat(f.request.Context.Commitments[:33], 2)
			return f.buildAssignment()
		}},
		{"unknown generation", "no replica has sent", func(f *ecdsaFixture) *assignment {
			for _, h := range f.holders {
				h.processes[0].config.FindCommittee = func(_ *protocol.SigningSession, done func([]signature.PublicKey)) {
					done(nil)
				}
			}
			return f.buildAssignment()
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newECDSAFixture(t, 3, 2)
			f.filter = func(d *delivery) {
				if d.from != f.getCoordinatorKey() {
					t.Fatalf("a holder sent a %T", d.message)
				}
			}
			if f.requireNoSignature(c.build(f)); !strings.Contains(f.log.String(), c.expectedText) {
				t.Errorf("the log lacks %q: %s", c.expectedText, &f.log)
			}
		})
	}
}

func TestHoldersBindTheirOwnCommitteeAndCoordinator(t *testing.T) {
	f := newECDSAFixture(t, 3, 2)
	substituted, impersonated := f.buildAssignment(), f.buildAssignment()
	substituted.Committee = slices.Concat(f.committee[:2], []signature.PublicKey{protocoltest.NewKey("x").GetPublicKey()})
	impersonated.Coordinator = protocoltest.NewKey("x").GetPublicKey()
	f.requireNoSignature(substituted)
	if f.requireNoSignature(impersonated); f.attemptCount == 0 || len(f.verdicts) > 0 {
		t.Errorf("%d attempts led to the verdicts %v", f.attemptCount, f.verdicts)
	}
}

func TestHolderRechecksTheExpiryBeforeItSigns(t *testing.T) {
	f := newECDSAFixture(t, 2, 2)
	f.filter = func(d *delivery) {
		if request, isRequest := d.message.(*message.ECDSARequest); isRequest && request.Step.Round == dkls.RoundSign {
			f.now = f.now.Add(time.Hour)
		}
	}
	if f.requireNoSignature(f.buildAssignment()); strings.Contains(f.log.String(), "msg=signed") {
		t.Error("a holder sent a partial signature")
	}
}

// The coordinator may collude with the cheater.
func TestVictimSendsItsEvidenceToTheReplicasUntilTheVerdict(t *testing.T) {
	f := newECDSAFixture(t, 2, 2)
	f.holders[0].cheat = signingtest.Cheat{Kind: signingtest.Invalid, Round: dkls.RoundExtend}
	submissionCount := 0
	f.filter = func(d *delivery) {
		switch m := d.message.(type) {
		case *message.ECDSAAnswer:
			m.Evidence = nil
		case *message.ECDSAEvidenceSubmission:
			submissionCount++
		}
	}
	f.assignRun(f.buildAssignment())
	f.loop.Advance(evidenceResendInterval + time.Second/2)
	f.holders[1].processes[0].accuser.isEjected = func(key signature.PublicKey) bool { return f.verdicts[key] != 0 }
	if f.loop.Advance(time.Minute); submissionCount != 2*protocol.RefereeCount || len(f.verdicts) != 1 {
		t.Errorf("%d submissions led to the verdicts %v", submissionCount, f.verdicts)
	}
}

// startAttempts plays a coordinator that starts attempts with holder 0, and finishes none.
func (f *ecdsaFixture) startAttempts(count int, step dkls.Step) (answerCount int) {
	join := &message.ECDSAJoinRequest{NonceRequest: f.buildAssignment().Request}
	signer, coordinator := f.holders[0].processes[0], f.getCoordinatorKey()
	f.filter = func(d *delivery) {
		switch m := d.message.(type) {
		case *message.ECDSAJoinResponse:
			signer.HandleMessage(coordinator, &message.ECDSARequest{AttemptNumber: m.AttemptNumber, Step: step,
				Attempt: &dkls.Attempt{Joins: []dkls.Join{{Index: 1, Commitment: m.Commitment}, {Index: 2}}}})
		case *message.ECDSAAnswer:
			answerCount++
		}
	}
	for range count {
		join.Sequence++
		signer.HandleMessage(coordinator, join)
		f.loop.Advance(0)
	}
	return answerCount
}

func TestCoordinatorPaysForFreshSetups(t *testing.T) {
	f := newECDSAFixture(t, 2, 2)
	signer, setupStep := f.holders[0].processes[0], dkls.Step{Pass: dkls.PassFresh, Round: dkls.RoundSetup}
	signer.workMeter.ChargeWork(f.getCoordinatorKey(), ecdsaWorkLimits.Burst-3*senderSetupCost, 0)
	if count := f.startAttempts(10, setupStep); count != 3 {
		t.Errorf("the holder built %d setups with credit for 3", count)
	}
	if f.loop.Advance(time.Second); f.startAttempts(1, setupStep) != 1 {
		t.Error("the debt did not decrease")
	}
}

func TestRepeatedRequestsAreLimitedAndDoNotProlongAJoin(t *testing.T) {
	f := newECDSAFixture(t, 2, 2)
	signer, step := f.holders[0].processes[0], dkls.Step{Pass: dkls.PassCached, Round: dkls.RoundExtend}
	for _, c := range []struct {
		interval      time.Duration
		expectedCount int
	}{{0, maxExtraRequestCount}, {stepTimeout * 2 / 5, 2}} {
		f.startAttempts(1, step)
		answerCount := 0
		f.filter = func(d *delivery) {
			if _, isAnswer := d.message.(*message.ECDSAAnswer); isAnswer {
				answerCount++
			}
		}
		for range 2 * maxExtraRequestCount {
			f.loop.Advance(c.interval)
			signer.HandleMessage(f.getCoordinatorKey(), &message.ECDSARequest{Step: step,
				AttemptNumber: message.AttemptNumber{RunID: f.request.RunID, Sequence: 1}})
			f.loop.Advance(0)
		}
		if answerCount != c.expectedCount {
			t.Errorf("at an interval of %v, the holder repeated %d answers, expected %d", c.interval, answerCount,
				c.expectedCount)
		}
	}
}

func TestCoordinatorWithoutCreditStillGetsCachedSignatures(t *testing.T) {
	f := newECDSAFixture(t, 2, 2)
	f.exchangeSetups()
	f.holders[0].processes[0].workMeter.ChargeWork(f.getCoordinatorKey(), time.Hour, f.loop.Now())
	f.requireSignature(1, 0)
}

func TestHolderLimitsTheOpenAttemptsOfACoordinator(t *testing.T) {
	f := newECDSAFixture(t, 2, 2)
	runs := f.holders[0].processes[0].runsByCoordinator[f.getCoordinatorKey()]
	firstStep := dkls.Step{Pass: dkls.PassCached, Round: dkls.RoundExtend}
	if f.startAttempts(3, firstStep); len(runs.startedJoins) != 1 {
		t.Fatalf("one run has %d open attempts", len(runs.startedJoins))
	}
	oldest := runs.startedJoins[0]
	for range maxStartedJoinCount {
		f.startAttempts(1, firstStep)
	}
	if _, err := oldest.member.AnswerRequest(&dkls.Request{Step: firstStep}, dkls.Seed{}); err == nil ||
		len(runs.startedJoins) != maxStartedJoinCount {
		t.Errorf("the holder has %d open attempts, and the oldest answers with error %v", len(runs.startedJoins), err)
	}
}

func TestPartsBeyondTheirSlotsAreIgnored(t *testing.T) {
	t.Parallel()
	parts := [][]byte{{1}, nil, nil}
	for _, peers := range [][]uint8{{1, 3}, {0, 1}, {1, 1}, {2, 1}} {
		addParts(parts, &message.ECDSAParts{Parts: []message.ECDSAPart{{Peer: peers[0], Content: []byte{2}},
			{Peer: peers[1], Content: []byte{2}}}})
		if parts[0][0] != 1 || parts[1] != nil || parts[2] != nil {
			t.Fatalf("the parts for the peers %v changed the list to %v", peers, parts)
		}
	}
}

func TestDiscardedRunSendsNoPartialSignatureThatIsBeingComputed(t *testing.T) {
	f := newECDSAFixture(t, 2, 2)
	holder, discardCount := f.holders[0], 0
	holder.workDuration = 10 * linkDelay
	f.filter = func(d *delivery) {
		switch m := d.message.(type) {
		case *message.ECDSARequest:
			if m.Step.Round == dkls.RoundSign && d.to == f.committee[0] {
				discardCount++
				f.loop.Schedule(2*linkDelay, holder.processes[0].DiscardRuns)
			}
		case *message.ECDSAAnswer:
			if m.Step.Round == dkls.RoundSign && d.from == f.committee[0] {
				t.Error("the holder has answered the last round")
			}
		}
	}
	if f.requireNoSignature(f.buildAssignment()); discardCount == 0 {
		t.Error("no attempt has reached the last round")
	}
}
