package signing

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/session/signing/signingtest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// exchangeFixture has holders without setups, which exchange them only when a coordinator asks.
type exchangeFixture struct {
	*ecdsaFixture
	// offers holds the nonce of each offer that a holder has built.
	offers map[dkls.Digest]bool
	// isDropped, if set, selects the messages that are lost.
	isDropped func(*delivery) bool
}

func newExchangeFixture(t *testing.T, size, threshold int) *exchangeFixture {
	f := &exchangeFixture{ecdsaFixture: newECDSAFixture(t, size, threshold), offers: make(map[dkls.Digest]bool)}
	f.allowsExchanges = true
	f.filter = func(d *delivery) {
		if exchange, isExchange := d.message.(*message.SetupExchange); isExchange && exchange.Offer != nil {
			f.offers[exchange.Offer.Nonce] = true
		}
		if f.isDropped != nil && f.isDropped(d) {
			d.message = nil
		}
	}
	return f
}

func (f *exchangeFixture) requireCounts(offerCount, freshPassCount int) {
	f.Helper()
	if len(f.offers) != offerCount || f.freshPassCount != freshPassCount {
		f.Errorf("there were %d offers and %d fresh passes, expected %d and %d", len(f.offers), f.freshPassCount, offerCount,
			freshPassCount)
	}
}

func (f *exchangeFixture) assignToOtherCoordinator() *message.SigningAssignment {
	assignment := f.buildAssignment()
	assignment.Coordinator = f.genesis.Coordinators[1].Key
	f.otherCoordinator.HandleMessage(f.genesis.Referees[0].Key, assignment)
	return assignment
}

func isExchange(d *delivery) bool {
	_, isExchange := d.message.(*message.SetupExchange)
	return isExchange
}

func TestFirstSignatureTakesOneExchangePerPairAndThreeMoreRoundTrips(t *testing.T) {
	f := newExchangeFixture(t, 5, 4)
	if duration := f.requireSignature(1, 0); duration != (2*8+1)*linkDelay {
		t.Errorf("the signature took %v, expected 8 round trips and the result", duration)
	}
	f.request.RunID[0]++
	f.requireSignature(1, 0)
	f.requireCounts(6, 0)
}

func TestBurstOnANewKeyCreatesItsSetupsOnce(t *testing.T) {
	f := newExchangeFixture(t, 4, 3)
	f.isDropped = func(*delivery) bool {
		if c := f.coordinator.ecdsa; c.attemptSlots.freeCount < 0 || c.forwardSlots.freeCount < 0 {
			t.Fatal("the coordinator exceeds a limit")
		}
		return false
	}
	assignments := []*message.SigningAssignment{f.assignToOtherCoordinator()}
	for range maxAttemptCount + 4 {
		f.request.RunID[0]++
		assignments = append(assignments, f.assignRun(f.buildAssignment()))
	}
	for _, assignment := range assignments {
		f.waitForSignature(assignment)
	}
	if f.requireCounts(3, 0); f.attemptCount != len(assignments) {
		t.Errorf("%d signatures took %d attempts", len(assignments), f.attemptCount)
	}
}

func TestCoordinatorThatWithholdsExchangesDoesNotDelayAnother(t *testing.T) {
	t.Parallel()
	for name, withholdsReplies := range map[string]bool{"offers": false, "replies": true} {
		t.Run(name, func(t *testing.T) {
			f := newExchangeFixture(t, 3, 3)
			f.isDropped = func(d *delivery) bool {
				return d.from == f.getCoordinatorKey() && isExchange(d) &&
					(d.message.(*message.SetupExchange).Reply != nil) == withholdsReplies
			}
			f.assignRun(f.buildAssignment())
			f.loop.Advance(100 * time.Millisecond)
			if duration := f.waitForSignature(f.assignToOtherCoordinator()); duration > 20*linkDelay {
				t.Errorf("the signature took %v", duration)
			}
			f.requireCounts(3, 0)
		})
	}
}

func TestForgedOffersDoNotUseUpThePeersShare(t *testing.T) {
	f := newExchangeFixture(t, 2, 2)
	for number, h := range f.holders {
		h.processes[0].AddECDSACommittee(f.committee)
		for range 10 {
			h.processes[0].HandleMessage(f.genesis.Coordinators[1].Key,
				&message.SetupExchange{Peer: f.committee[1-number], Offer: new(dkls.SetupOffer)})
			f.loop.Advance(0)
		}
	}
	if duration := f.requireSignature(1, 0); duration > 20*linkDelay {
		t.Errorf("the signature took %v", duration)
	}
}

func TestLostExchangeIsRepeatedWithoutAnotherOffer(t *testing.T) {
	f := newExchangeFixture(t, 3, 3)
	f.isDropped = func(d *delivery) bool { return isExchange(d) && f.loop.Now() < joinRepeatInterval }
	f.requireSignature(1, 0)
	f.requireCounts(3, 0)
}

func TestFreshPassFollowsAnExchangeThatAHolderLeavesUnanswered(t *testing.T) {
	f := newExchangeFixture(t, 4, 3)
	f.preferHolders(0, 1, 2)
	f.isDropped = func(d *delivery) bool { return isExchange(d) && d.from == f.committee[0] }
	if duration := f.requireSignature(1, 1); f.freshPassCount != 1 || duration > 3*minStragglerTimeout {
		t.Errorf("the signature took %d fresh passes and %v", f.freshPassCount, duration)
	}
}

func TestFreshPassFollowsIfNoExchangeArrives(t *testing.T) {
	f := newExchangeFixture(t, 3, 3)
	f.isDropped = isExchange
	if duration := f.requireSignature(1, 1); duration > runTimeout+time.Second {
		t.Errorf("the signature took %v", duration)
	}
}

func TestNoRunWaitsForAnExchangeAfterAFailedCheck(t *testing.T) {
	f := newExchangeFixture(t, 2, 2)
	f.holders[0].cheat = signingtest.Cheat{Kind: signingtest.Invalid, Round: dkls.RoundMultiply, Pass: dkls.PassCached}
	f.assignRun(f.buildAssignment())
	f.loop.Advance(time.Second)
	f.holders[0].cheat, f.request.Context.SessionID[0] = signingtest.Cheat{}, 1
	if duration := f.requireSignature(1, 1); f.freshPassCount != 1 || duration >= minStragglerTimeout {
		t.Errorf("the signature took %d fresh passes and %v", f.freshPassCount, duration)
	}
}

// Each cheater ends one attempt, which would discard the setups of a fresh pass.
func TestFailedAttemptsOnANewKeyRepeatNoSetup(t *testing.T) {
	f := newExchangeFixture(t, 5, 3)
	f.preferHolders(0, 1, 2)
	for _, h := range f.holders[:2] {
		h.cheat = signingtest.Cheat{Kind: signingtest.Silent, Round: dkls.RoundExtend, IsSequential: true}
	}
	if f.requireSignature(3, 0); f.attemptCount != 3 || len(f.offers) > 5*4/2 {
		t.Errorf("the signature took %d attempts and %d offers, expected 3 and at most one per pair", f.attemptCount,
			len(f.offers))
	}
}

func TestSlowExchangesOnStarvedProcessorsNeedNoFreshPass(t *testing.T) {
	f := newExchangeFixture(t, 4, 3)
	for number, h := range f.holders {
		h.workDuration = time.Second + time.Duration(number)*300*time.Millisecond
	}
	f.requireSignature(1, 0)
	f.requireCounts(3, 0)
}

func TestSetupRequestNeverReplacesASetup(t *testing.T) {
	f := newExchangeFixture(t, 2, 2)
	f.exchangeSetups()
	clear(f.offers)
	join, signer := &message.ECDSAJoinRequest{NonceRequest: f.buildAssignment().Request}, f.holders[0].processes[0]
	signer.HandleMessage(f.getCoordinatorKey(), join)
	signer.HandleMessage(f.getCoordinatorKey(),
		&message.ECDSASetupRequest{AttemptNumber: message.AttemptNumber{RunID: join.RunID}, Peers: ^protocol.IndexSet(0)})
	if f.loop.Advance(time.Second); len(signer.exchanger.subscribers) != 1 {
		t.Error("the holder ignored the request")
	}
	f.requireCounts(0, 0)
}
