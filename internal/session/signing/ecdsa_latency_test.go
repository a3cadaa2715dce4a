package signing

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/session/signing/signingtest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// maxFaultyLatency is the target for a signature with ten faulty members.
const maxFaultyLatency = 1500 * time.Millisecond

func TestHolderReportsEachECDSARunOnce(t *testing.T) {
	f, runCount := newECDSAFixture(t, 3, 2), 0
	f.preferHolders(0, 1)
	f.holders[0].cheat = signingtest.Cheat{Kind: signingtest.Malformed, Round: dkls.RoundSetup}
	f.holders[1].processes[0].config.OnECDSARun = func() { runCount++ }
	if f.requireSignature(2, 2); f.attemptCount != 2 || runCount != 1 {
		t.Errorf("%d attempts were reported as %d runs, expected 2 and 1", f.attemptCount, runCount)
	}
}

// Holder 0 resets its pairs with all signers. The run has no restart left, and holder 9 is the only replacement.
func TestSignerThatResetsAllPairsCausesAFreshPassOnlyIfItIsNeeded(t *testing.T) {
	for name, test := range map[string]struct {
		hasReplacement bool
		freshPassCount int
	}{"replaceable": {true, 0}, "needed": {false, 1}} {
		t.Run(name, func(t *testing.T) {
			f := newECDSAFixture(t, minAvoidedPairCount+2, minAvoidedPairCount+1)
			f.exchangeSetups()
			for _, peer := range f.committee[1:] {
				f.holders[0].cheater.OfferDecoySetup(f.getCoordinatorKey(), peer)
			}
			if f.loop.Advance(time.Second); !test.hasReplacement {
				f.holders[len(f.holders)-1].processes = nil
			}
			assignment := f.assignRun(f.buildAssignment())
			run, _ := f.coordinator.runs.Peek(assignment.Request.RunID)
			run.(*ecdsaRun).restartCount = maxRestartCount
			f.waitForSignature(assignment)
			if f.attemptCount != 2 || f.freshPassCount != test.freshPassCount || len(f.verdicts) > 0 {
				t.Errorf("%d attempts had %d fresh passes and the verdicts %v, expected 2, %d and none", f.attemptCount,
					f.freshPassCount, f.verdicts, test.freshPassCount)
			}
		})
	}
}

// After five signatures, the penalties of holder 0 make the coordinator replace it.
func TestAnswersJustInTimeRaiseTheTimeoutAtMostFourfold(t *testing.T) {
	f := newECDSAFixture(t, 3, 2)
	f.exchangeSetups()
	f.preferHolders(0, 1)
	f.filter = func(d *delivery) {
		if _, isAnswer := d.message.(*message.ECDSAAnswer); isAnswer && d.from == f.committee[0] {
			d.delay = f.coordinator.ecdsa.estimateStragglerTimeout() - linkDelay
		}
	}
	for range 5 {
		f.requireSignature(1, 0)
	}
	if timeout := f.coordinator.ecdsa.estimateStragglerTimeout(); timeout > 4*minStragglerTimeout {
		t.Errorf("the timeout is %v, expected at most %v", timeout, 4*minStragglerTimeout)
	}
}

// The distant holder is honest, and needed.
func TestTimeoutAdaptsToAHolderBeyondItsFourfoldMinimum(t *testing.T) {
	f := newECDSAFixture(t, 3, 2)
	f.exchangeSetups()
	f.holders[2].processes = nil
	f.filter = func(d *delivery) {
		if d.from == f.committee[0] {
			d.delay = 7 * minStragglerTimeout
		}
	}
	for range 3 {
		f.requireSignature(4, 0)
	}
	for range 10 {
		f.requireSignature(1, 0)
	}
}

// Each of ten faulty holders answers just within the timeout, and is silent in the last round. A threshold of 2
// keeps the test cheap. The last honest holder's penalty makes each attempt include a faulty one, as 21 of 31 do.
func TestKnownIssueAnswersJustInTimeDelayAnECDSASignature(t *testing.T) {
	const faultyCount = 10
	f := newECDSAFixture(t, faultyCount+2, 2)
	f.exchangeSetups()
	penalties := f.coordinator.ecdsa.operatorPenalties
	for _, key := range f.committee[1:] {
		penalties.addPenalty(key, 10)
	}
	penalties.addPenalty(f.committee[faultyCount+1], 10)
	f.filter = func(d *delivery) {
		answer, isAnswer := d.message.(*message.ECDSAAnswer)
		switch {
		case !isAnswer || d.from == f.committee[0] || d.from == f.committee[faultyCount+1]:
		case answer.Step.Round == dkls.RoundSign:
			d.message = nil
		default:
			d.delay = f.coordinator.ecdsa.estimateStragglerTimeout() - linkDelay
		}
	}
	knownissue.Bug{Name: "ecdsa-answers-just-in-time"}.ExpectFailure(t, func() error {
		if duration := f.requireSignature(faultyCount+1, 0); duration > maxFaultyLatency {
			return fmt.Errorf("%d attempts took %v without any computation, expected at most %v", f.attemptCount, duration,
				maxFaultyLatency)
		}
		return nil
	})
}

// Busy holders make no offers in advance.
func TestKnownIssueNewPoolExchangesSetupsWhileRequestsWait(t *testing.T) {
	f, offerCount := newECDSAFixture(t, 4, 3), 0
	f.allowsExchanges = true
	f.filter = func(d *delivery) {
		if exchange, isExchange := d.message.(*message.SetupExchange); isExchange && exchange.Offer != nil &&
			d.to == f.getCoordinatorKey() {
			offerCount++
		}
	}
	knownissue.Bug{Name: "ecdsa-new-pool"}.ExpectFailure(t, func() error {
		if f.requireSignature(1, 0); offerCount > 0 {
			return fmt.Errorf("a signature of 3 signers waited for %d exchanges, expected none", offerCount)
		}
		return nil
	})
}

// The victim must cache no more setups with the cheater, which could otherwise repeat its guesses.
func TestKnownIssueFailedCheckAddsAFreshPassToLaterAttempts(t *testing.T) {
	f := newECDSAFixture(t, 2, 2)
	f.allowsExchanges = true
	f.exchangeSetups()
	f.holders[0].cheat = signingtest.Cheat{Kind: signingtest.Invalid, Round: dkls.RoundMultiply, Pass: dkls.PassCached}
	f.requireSignature(2, 2)
	f.holders[0].cheat = signingtest.Cheat{}
	f.loop.Advance(exchangeTimeout)
	knownissue.Bug{Name: "ecdsa-fresh-pass-after-a-failed-check"}.ExpectFailure(t, func() error {
		if f.requireSignature(1, 1); f.freshPassCount > 0 {
			return fmt.Errorf("a signature without a cheat took %d fresh passes, expected none", f.freshPassCount)
		}
		return nil
	})
}

// All holders share one machine that makes 27 signatures a second, so the model queues their answers for its time.
func TestKnownIssueOverlappingECDSASignaturesQueueForProcessors(t *testing.T) {
	const requestCount, signerCount, roundCount, maxLatency = 4, 2, 4, 150 * time.Millisecond
	const answerDuration = time.Second / 27 / (signerCount * roundCount)
	f := newECDSAFixture(t, 3, signerCount)
	f.exchangeSetups()
	var idleTime time.Duration
	f.filter = func(d *delivery) {
		if _, isAnswer := d.message.(*message.ECDSAAnswer); isAnswer {
			idleTime = max(idleTime, f.loop.Now()) + answerDuration
			d.delay += idleTime - f.loop.Now()
		}
	}
	knownissue.Bug{Name: "ecdsa-overlapping-requests"}.ExpectFailure(t, func() error {
		var assignments []*message.SigningAssignment
		for range requestCount {
			assignments = append(assignments, f.assignRun(f.buildAssignment()))
		}
		var duration time.Duration
		for _, assignment := range assignments {
			duration += f.waitForSignature(assignment)
		}
		if duration > maxLatency {
			return fmt.Errorf("%d simultaneous requests took %v, expected at most %v", requestCount, duration, maxLatency)
		}
		return nil
	})
}
