package signing

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// signOverLink limits each direction of the coordinator's link to bytesPerSecond, and repeats one assignment as the
// leader does. It returns the bytes that entered the link, and an error unless the signature arrives within timeout.
func (f *ecdsaFixture) signOverLink(bytesPerSecond int, timeout time.Duration) (byteCount int, err error) {
	inbound := &nettest.SharedLink{Loop: &f.loop, BytesPerSecond: bytesPerSecond}
	outbound := &nettest.SharedLink{Loop: &f.loop, BytesPerSecond: bytesPerSecond}
	f.filter = func(d *delivery) {
		link, peer, queued := inbound, d.from, *d
		if d.from == f.getCoordinatorKey() {
			link, peer = outbound, d.to
		}
		link.EnqueueMessage(peer, len(message.Append(nil, d.message)), func() { f.deliverMessage(&queued) })
		d.message = nil
	}
	clear(f.signatures)
	f.attemptCount = 0
	assignment := *f.buildAssignment()
	for deadline := f.loop.Now() + timeout; len(f.signatures) == 0 && f.loop.Now() < deadline; {
		repeated := assignment
		f.assignRun(&repeated)
		f.loop.Advance(ecdsaRunTimeout / 2)
		assignment.Request.RunID[2]++
	}
	byteCount = inbound.ByteCount + outbound.ByteCount
	if len(f.signatures) == 0 {
		err = fmt.Errorf("no signature after %v, %d attempts and %d bytes", timeout, f.attemptCount, byteCount)
	}
	return byteCount, err
}

// Three signers have 6 ordered pairs where 21 have 420, so the links' rates are scaled by that fraction.
func TestECDSACompletesInOneAttemptOnAThinCoordinatorLink(t *testing.T) {
	const bytesPerMegabit, timeout = 125_000 * 6 / 420, 3 * time.Minute
	f := newECDSAFixture(t, 4, 3)
	f.exchangeSetups()
	controlByteCount, err := f.signOverLink(50*bytesPerMegabit, timeout)
	if err != nil || f.attemptCount != 1 {
		t.Fatalf("the control took %d attempts with error %v, expected 1 and none", f.attemptCount, err)
	}
	byteCount, err := f.signOverLink(20*bytesPerMegabit, timeout)
	if err != nil || f.attemptCount != 1 || 2*byteCount > 3*controlByteCount {
		t.Errorf("the signature took %d attempts and %d bytes with error %v, expected 1 and at most 1.5 times %d",
			f.attemptCount, byteCount, err, controlByteCount)
	}
}

// The honest holders are needed and lack their setups. The others send only offers, within the coordinator's limit.
func TestUnsignedSetupOffersDelayNoECDSASignature(t *testing.T) {
	const honestCount, floodDuration = 3, 10 * time.Second
	f := newECDSAFixture(t, honestCount+2, honestCount)
	f.allowsExchanges = true
	signWithoutSetups := func(sendOffers func()) time.Duration {
		f.coordinator = f.newCoordinator(0)
		for number, h := range f.holders {
			if h.processes = nil; number < honestCount {
				h.processes = []*Signer{NewSigner(h.config)}
				h.processes[0].AddECDSACommittee(f.committee)
			}
		}
		isFinished := false
		var repeatOffers func()
		repeatOffers = func() {
			if !isFinished {
				sendOffers()
				f.loop.Schedule(time.Second/relaysPerSecond, repeatOffers)
			}
		}
		repeatOffers()
		f.loop.Advance(floodDuration)
		defer func() { isFinished = true }()
		return f.requireSignature(10, 10)
	}
	controlDuration := signWithoutSetups(func() {})
	if f.attemptCount != 1 || f.freshPassCount != 0 {
		t.Fatalf("the control took %d attempts and %d fresh passes, expected 1 and 0", f.attemptCount, f.freshPassCount)
	}
	offerCount := 0
	duration := signWithoutSetups(func() {
		for _, sender := range f.committee[honestCount:] {
			offerCount++
			f.newSender(sender).Send(f.getCoordinatorKey(), &message.SetupExchange{
				Peer: f.committee[offerCount%honestCount], Offer: &dkls.SetupOffer{Setup: []byte{0}}})
		}
	})
	if offerCount < 1000 || duration > 2*controlDuration || f.freshPassCount > 0 {
		t.Errorf("beside %d unsigned offers, the signature took %v and %d fresh passes, expected at most twice %v and none",
			offerCount, duration, f.freshPassCount, controlDuration)
	}
}
