package signing

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/session/signing/signingtest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestECDSATakesSixRoundTripsAndThenFive(t *testing.T) {
	f := newECDSAFixture(t, 4, 3)
	for position, expected := range []int{6, 5, 5} {
		if duration := f.requireSignature(1, max(1-position, 0)); duration != time.Duration(2*expected+1)*linkDelay {
			t.Errorf("signature %d took %v, expected %d round trips and the result", position, duration, expected)
		}
	}
	f.loop.Advance(runTimeout)
	if runs := f.holders[0].processes[0].runsByCoordinator[f.getCoordinatorKey()]; f.coordinator.runs.Len() > 0 ||
		runs.Len() > 0 || len(runs.startedJoins) > 0 || f.coordinator.ecdsa.attemptSlots.freeCount != maxAttemptCount ||
		f.coordinator.ecdsa.forwardSlots.freeCount != maxForwardCount {
		t.Error("a finished run still holds state or a slot")
	}
}

// Each of the n-t cheaters costs one attempt. Only evidence ejects, and never an honest holder.
func TestECDSACompletesDespiteEachCheatInEachRound(t *testing.T) {
	t.Parallel()
	offenses := map[dkls.Round]protocol.Offense{dkls.RoundExtend: protocol.OffenseInvalidExtension,
		dkls.RoundMultiply: protocol.OffenseInvalidProduct, dkls.RoundSign: protocol.OffenseInvalidECDSAPartialSignature}
	for _, kind := range []signingtest.Kind{signingtest.Silent, signingtest.Invalid, signingtest.Malformed,
		signingtest.Undecodable, signingtest.FalseComplaint, signingtest.FalseEvidence} {
		for round := dkls.RoundSetup; round <= dkls.RoundSign; round++ {
			if testing.Short() && kind != signingtest.Invalid {
				continue
			}
			t.Run(fmt.Sprint(kind, "/", round), func(t *testing.T) {
				f, expected := newECDSAFixture(t, 5, 3), make(map[signature.PublicKey]protocol.Offense)
				f.preferHolders(0, 1)
				for number, h := range f.holders[:2] {
					h.cheat = signingtest.Cheat{Kind: kind, Round: round, IsSequential: number == 1 && round == dkls.RoundSign}
					if kind == signingtest.Invalid && offenses[round] != 0 {
						expected[f.committee[number]] = offenses[round]
					}
				}
				f.requireSignature(3, 3)
				if f.attemptCount < 2 || !maps.Equal(f.verdicts, expected) {
					t.Errorf("%d attempts led to the verdicts %v, expected at least 2 and %v", f.attemptCount, f.verdicts, expected)
				}
			})
		}
	}
}

func TestFailedCheckInTheCachedPassEjectsNobody(t *testing.T) {
	f := newECDSAFixture(t, 3, 2)
	f.exchangeSetups()
	f.preferHolders(0)
	f.holders[0].cheat = signingtest.Cheat{Kind: signingtest.Invalid, Round: dkls.RoundMultiply, Pass: dkls.PassCached}
	if f.requireSignature(2, 1); f.attemptCount != 2 || len(f.verdicts) > 0 {
		t.Errorf("%d attempts led to the verdicts %v, expected 2 and none", f.attemptCount, f.verdicts)
	}
}

func TestSilentSignerHidesNoInvalidPartialSignature(t *testing.T) {
	f := newECDSAFixture(t, 5, 3)
	f.preferHolders(0, 1)
	f.holders[0].cheat = signingtest.Cheat{Kind: signingtest.Silent, Round: dkls.RoundSign}
	f.holders[1].cheat = signingtest.Cheat{Kind: signingtest.Invalid, Round: dkls.RoundSign}
	if f.requireSignature(2, 2); len(f.verdicts) != 1 || f.verdicts[f.committee[1]] == 0 {
		t.Errorf("the verdicts are %v, expected one against holder 1", f.verdicts)
	}
}

func TestInvalidPartialSignatureEjectsAlsoIfItArrivesAfterTheRun(t *testing.T) {
	f := newECDSAFixture(t, 3, 2)
	f.preferHolders(0)
	f.holders[0].cheat = signingtest.Cheat{Kind: signingtest.Invalid, Round: dkls.RoundSign}
	f.filter = func(d *delivery) {
		if answer, isAnswer := d.message.(*message.ECDSAAnswer); isAnswer && d.from == f.committee[0] &&
			answer.Step.Round == dkls.RoundSign {
			d.delay = runTimeout / 2
		}
	}
	f.requireSignature(2, 2)
	if f.loop.Advance(runTimeout); len(f.verdicts) != 1 || len(f.coordinator.ecdsa.abandonedAttempts) > 0 {
		t.Errorf("the verdicts are %v, expected one and no remaining attempt", f.verdicts)
	}
}

func TestPastDelaysOrderHoldersAndNeverExcludeThem(t *testing.T) {
	f := newECDSAFixture(t, 3, 2)
	f.exchangeSetups()
	f.holders[0].cheat = signingtest.Cheat{Kind: signingtest.Silent, Round: dkls.RoundAccept}
	for f.coordinator.ecdsa.operatorPenalties.getPenalty(f.committee[0]) == 0 {
		f.request.RunID[0]++
		f.requireSignature(2, 0)
	}
	for position := range 6 {
		f.request.RunID[0]++
		if position < 3 { // The penalty applies to another key.
			f.request.Context.SessionID[0] = 1
		} else { // The holder has signed with another key in time.
			f.request.Context.SessionID[0] = 0
			f.coordinator.ecdsa.operatorPenalties.clearPenalty(f.committee[0])
		}
		f.requireSignature(1, 0)
	}
	f.holders[0].cheat, f.holders[1].processes = signingtest.Cheat{}, nil
	if f.requireSignature(1, 0); f.coordinator.ecdsa.keyPenalties.getPenalty(keyHolder{signingKey: f.committee[0]}) != 0 {
		t.Error("a timely signature did not end the penalty")
	}
}

func TestCoordinatorAvoidsPairsThatWereResetUnexpectedly(t *testing.T) {
	f := newECDSAFixture(t, 4, 3)
	f.exchangeSetups()
	freshPassCount := 0
	for range 8 {
		f.holders[0].cheater.OfferDecoySetup(f.getCoordinatorKey(), f.committee[1])
		f.loop.Advance(2 * time.Second)
		f.request.RunID[0]++
		f.requireSignature(1, 1)
		freshPassCount += f.freshPassCount
	}
	if freshPassCount != 1 {
		t.Errorf("a holder that always resets one pair caused %d fresh passes, expected 1", freshPassCount)
	}
}

// Each of the two cheaters resets its pairs with all five honest signers of the first attempt.
func TestAttemptWithManyResetsRestartsInsteadOfAFreshPass(t *testing.T) {
	f := newECDSAFixture(t, 9, 7)
	f.exchangeSetups()
	for _, h := range f.holders[:2] { // The first seven joins start an attempt.
		for _, peer := range f.committee[2:] {
			h.cheater.OfferDecoySetup(f.getCoordinatorKey(), peer)
		}
	}
	f.loop.Advance(time.Second)
	if f.requireSignature(2, 0); f.attemptCount != 2 || len(f.verdicts) > 0 {
		t.Errorf("%d attempts led to the verdicts %v, expected 2 and none", f.attemptCount, f.verdicts)
	}
	for number, key := range f.committee {
		if penalty := f.coordinator.ecdsa.resetterPenalties.getPenalty(key); (penalty > 0) != (number < 2) {
			t.Errorf("holder %d has the penalty %d for its resets", number, penalty)
		}
	}
	f.request.Context.SessionID[0]++
	f.requireSignature(1, 0)
}

// The slow holder is honest, and needed.
func TestTimeoutDoublesUntilASlowHolderMeetsIt(t *testing.T) {
	f := newECDSAFixture(t, 3, 2)
	f.exchangeSetups()
	f.holders[2].processes = nil
	f.filter = func(d *delivery) {
		if d.from == f.committee[0] {
			d.delay = 7 * minStragglerTimeout
		}
	}
	if f.requireSignature(4, 0); f.attemptCount != 4 || len(f.verdicts) > 0 {
		t.Errorf("%d attempts led to the verdicts %v, expected three doublings and none", f.attemptCount, f.verdicts)
	}
}

func TestSlowHolderIsRetriedBeforeAKnownLiarAndThatOnlyIfItIsNeeded(t *testing.T) {
	f := newECDSAFixture(t, 3, 2)
	f.exchangeSetups()
	f.preferHolders(0)
	f.holders[0].cheat = signingtest.Cheat{Kind: signingtest.Malformed, Round: dkls.RoundExtend}
	f.requireSignature(2, 0)
	f.holders[0].cheat, f.holders[1].workDuration = signingtest.Cheat{}, minStragglerTimeout*3/2
	f.filter = func(d *delivery) {
		if _, isRequest := d.message.(*message.ECDSARequest); isRequest && d.to == f.committee[0] {
			t.Fatal("an attempt includes the known liar")
		}
	}
	f.requireSignature(2, 0)
	f.holders[1].processes, f.filter = nil, func(*delivery) {}
	f.requireSignature(1, 0)
}

// The late answer arrives during the second attempt, which tries one of the three known silent holders.
func TestHolderThatAnswersLateIsRetriedBeforeThoseThatWereSilent(t *testing.T) {
	f := newECDSAFixture(t, 7, 4)
	f.exchangeSetups()
	for number, h := range f.holders[:3] {
		h.cheat = signingtest.Cheat{Kind: signingtest.Silent, Round: dkls.RoundExtend}
		f.coordinator.ecdsa.keyPenalties.addPenalty(keyHolder{signingKey: f.committee[number]}, failureWeight)
	}
	f.filter = func(d *delivery) {
		if _, isAnswer := d.message.(*message.ECDSAAnswer); isAnswer && d.from == f.committee[3] {
			d.delay = minStragglerTimeout * 3 / 2
		}
	}
	f.requireSignature(3, 0)
}

func TestDelayThatAllHoldersShareCausesNoTimeout(t *testing.T) {
	f := newECDSAFixture(t, 4, 3)
	f.filter = func(d *delivery) { d.delay = 600*time.Millisecond + time.Duration(d.from[0]+d.to[0])*time.Millisecond }
	f.requireSignature(1, 1)
}

// The run expires in the first round, and in each the slowest signer takes over three times as long as the others.
func TestFirstSignatureOnStarvedProcessorsTakesOneAttempt(t *testing.T) {
	f := newECDSAFixture(t, 3, 3)
	for number, h := range f.holders {
		h.workDuration = []time.Duration{12 * time.Second, 15 * time.Second, 55 * time.Second}[number]
	}
	f.requireSignature(1, 1)
}

func TestFaultySignersCannotProlongARoundWithProgressReports(t *testing.T) {
	f := newECDSAFixture(t, 4, 3)
	f.preferHolders(0, 1, 2)
	f.holders[0].workDuration = time.Hour
	if duration := f.requireSignature(2, 2); duration > time.Second {
		t.Errorf("the signature took %v", duration)
	}
}

func TestProgressReportsExtendASlowRoundOnlyThreeTimes(t *testing.T) {
	f := newECDSAFixture(t, 4, 3)
	f.preferHolders(0, 1, 2)
	for number, h := range f.holders {
		h.workDuration = []time.Duration{time.Hour, 3 * time.Second}[min(number, 1)]
	}
	f.requireSignature(2, 2)
}

func TestRepeatedAssignmentJoinsTheRunAndKeepsItsSuspects(t *testing.T) {
	f := newECDSAFixture(t, 3, 2)
	f.preferHolders(0, 1)
	f.holders[0].cheat = signingtest.Cheat{Kind: signingtest.Malformed, Round: dkls.RoundSetup}
	first := f.assignRun(f.buildAssignment())
	second, third := *first, *first
	second.Request.RunID[2], third.Request.RunID[2] = 2, 3
	f.loop.Advance(3 * linkDelay)
	f.waitForSignature(f.assignRun(&second))
	if f.waitForSignature(first); f.attemptCount != 2 {
		t.Errorf("two assignments took %d attempts, expected 2", f.attemptCount)
	}
	f.preferHolders(0, 1)
	if f.waitForSignature(f.assignRun(&third)); f.attemptCount != 3 {
		t.Errorf("a later run raised the attempts to %d, expected 3", f.attemptCount)
	}
}

func TestAssignmentWithoutAnEjectedSignerEndsItsAttempt(t *testing.T) {
	f := newECDSAFixture(t, 3, 2)
	f.preferHolders(0, 1)
	for _, h := range f.holders[1:] {
		h.processes[0].config.IsEjected = func(key signature.PublicKey) bool { return key == f.committee[0] }
	}
	f.holders[0].cheat = signingtest.Cheat{Kind: signingtest.Silent, Round: dkls.RoundSetup}
	first := f.assignRun(f.buildAssignment())
	f.filter = func(d *delivery) {
		if _, isAnswer := d.message.(*message.ECDSAAnswer); isAnswer && f.attemptCount == 1 {
			t.Error("a holder answered in an attempt with an ejected signer")
		}
	}
	f.loop.Advance(time.Second)
	second := *first
	second.Request.RunID[2], second.Holders = 2, slices.Concat([]signature.PublicKey{{}}, f.committee[1:])
	if duration := f.waitForSignature(f.assignRun(&second)); duration > minStragglerTimeout {
		t.Errorf("the signature took %v", duration)
	}
}

// A lost part must not make its honest author a suspect, whom no doubling would readmit.
func TestReconnectionRepeatsTheRoundWithoutAnotherAttempt(t *testing.T) {
	f := newECDSAFixture(t, 2, 2)
	f.exchangeSetups()
	isLost := make(map[string]bool)
	f.filter = func(d *delivery) {
		id := fmt.Sprintf("%T %v", d.message, d.to)
		if parts, isParts := d.message.(*message.ECDSAParts); isParts {
			id += parts.Step.String()
		}
		if (d.from == f.committee[0] || d.to == f.committee[0]) && !isLost[id] {
			isLost[id], d.message = true, nil
			f.loop.Schedule(3*linkDelay, func() { f.coordinator.HandleConnect(f.committee[0]) })
		}
	}
	if f.requireSignature(1, 0); len(isLost) < 9 {
		t.Errorf("only %d messages were lost", len(isLost))
	}
}

// The reconnection repeats a request whose answer is already on its way.
func TestRequestDuringARepeatedAnswerCostsNoAttempt(t *testing.T) {
	f := newECDSAFixture(t, 2, 2)
	f.exchangeSetups()
	f.holders[0].workDuration = 10 * linkDelay
	isRepeated := false
	f.filter = func(d *delivery) {
		if _, isAnswer := d.message.(*message.ECDSAAnswer); isAnswer && d.from == f.committee[0] && !isRepeated {
			isRepeated = true
			f.coordinator.HandleConnect(f.committee[0])
		}
	}
	f.requireSignature(1, 0)
}

func TestECDSACompletesThroughARestartAfterEachRound(t *testing.T) {
	f := newECDSAFixture(t, 2, 2)
	for roundTripCount := range 6 {
		f.attemptCount = 0
		assignment, h := f.assignRun(f.buildAssignment()), f.holders[roundTripCount%2]
		f.loop.Advance(time.Duration(2*roundTripCount) * linkDelay)
		h.processes = []*Signer{NewSigner(h.config)}
		if f.waitForSignature(assignment); f.attemptCount > 2 || len(f.verdicts) > 0 {
			t.Fatalf("a restart after %d round trips led to %d attempts and the verdicts %v", roundTripCount, f.attemptCount,
				f.verdicts)
		}
	}
}

func TestHoldersThatRunTwiceSignWithoutConvictingThemselves(t *testing.T) {
	f := newECDSAFixture(t, 2, 2)
	for _, h := range f.holders {
		h.processes = append(h.processes, NewSigner(h.config))
	}
	for position := range 4 {
		slices.Reverse(f.holders[position%2].processes) // The first process to join takes part.
		f.requireSignature(1, 1)
	}
	if len(f.verdicts) > 0 {
		t.Errorf("the verdicts are %v", f.verdicts)
	}
}
