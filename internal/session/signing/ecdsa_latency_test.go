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
