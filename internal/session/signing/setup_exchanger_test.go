package signing

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func (f *ecdsaFixture) requireIdleLoop() {
	f.Helper()
	if f.loop.Advance(time.Minute); f.loop.Step(f.loop.Now() + 24*time.Hour) {
		f.Fatal("a timer is still running")
	}
}

func TestHoldersWithoutAnECDSAKeyHaveNoTimerAndSendNothing(t *testing.T) {
	f := newECDSAFixture(t, 3, 2)
	f.holders[0].processes[0].EraseECDSASetups()
	f.holders[1].cheater.OfferDecoySetup(f.getCoordinatorKey(), f.committee[0])
	if f.requireIdleLoop(); f.sentCount != 2 {
		t.Errorf("%d messages were sent, expected only the offer and its relay", f.sentCount)
	}
}

func TestBackgroundSetupsSpareSignaturesTheFreshPass(t *testing.T) {
	f := newECDSAFixture(t, 3, 3)
	f.exchangeSetups()
	if f.requireIdleLoop(); f.sentCount != 4*3 {
		t.Errorf("%d messages were sent, expected 4 for each pair", f.sentCount)
	}
	f.requireSignature(1, 0)

	signer := f.holders[0].processes[0]
	if signer.EraseECDSASetups(); signer.setups.GetPeerStatus(f.committee[1]) != (dkls.PeerStatus{}) {
		t.Error("a setup survived the erasure")
	}
	f.requireIdleLoop()
	f.requireSignature(1, 0)

	f.holders[1].processes = []*Signer{NewSigner(f.holders[1].config)} // It learns of its peers from the next run.
	f.requireSignature(1, 1)
	f.requireIdleLoop()
	f.requireSignature(1, 0)
}

func TestLostOfferIsRepeatedAndAnAbsentPeerIsGivenUp(t *testing.T) {
	f := newECDSAFixture(t, 3, 2)
	absentOfferCount := 0
	f.filter = func(d *delivery) {
		exchange, isExchange := d.message.(*message.SetupExchange)
		if isExchange && d.from == f.committee[0] && exchange.Peer == f.committee[2] && exchange.Offer != nil {
			absentOfferCount++
		}
		if d.from == f.committee[2] || d.to == f.committee[2] || f.loop.Now() < offerRetryDelay {
			d.message = nil
		}
	}
	f.exchangeSetups()
	if f.requireIdleLoop(); absentOfferCount != maxOfferCount {
		t.Errorf("the absent peer got %d offers, expected %d", absentOfferCount, maxOfferCount)
	}
	f.requireSignature(1, 0)
}

func TestBusyMachineMakesNoOffer(t *testing.T) {
	f := newECDSAFixture(t, 2, 2)
	f.holders[0].processes[0].AddECDSACommittee(f.committee)
	if f.loop.Advance(time.Minute); f.sentCount > 0 {
		t.Errorf("%d messages were sent", f.sentCount)
	}
}

func TestFloodOfOffersIsLimitedAtTheCoordinatorAndTheRecipient(t *testing.T) {
	f := newECDSAFixture(t, 2, 2)
	f.holders[0].processes[0].AddECDSACommittee(f.committee)
	relayedCount, replyCount := 0, 0
	f.filter = func(d *delivery) {
		if d.delay = 0; d.to == f.committee[0] {
			relayedCount++
		} else if d.from == f.committee[0] {
			replyCount++
		}
	}
	for range 5 {
		f.holders[1].cheater.OfferDecoySetup(f.getCoordinatorKey(), f.committee[0])
		f.loop.Advance(0) // A holder answers one offer of a peer at a time.
	}
	for range 2 * relayBurst {
		f.newSender(f.committee[1]).Send(f.getCoordinatorKey(), &message.SetupExchange{Peer: f.committee[0]})
	}
	if f.loop.Advance(time.Second); relayedCount != relayBurst || replyCount != 2 {
		t.Errorf("%d messages were relayed and %d answered, expected %d and 2", relayedCount, replyCount, relayBurst)
	}
}
