package load

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
)

const (
	// signatureZipfExponent makes a few vaults far busier than the rest.
	signatureZipfExponent = 1.1
	// signatureStream is the first random stream of signatures. Those of a phase's creates and reads are below it.
	signatureStream = 1 << 30
	// keyPollInterval is how long a closed loop waits while no key is issued.
	keyPollInterval = 10 * time.Millisecond
)

// SignFunc signs message with key as its tenant, and verifies the signature.
type SignFunc func(ctx context.Context, key *client.Key, message []byte) error

// Signature is the result of one request for a signature. Times are those of the recorder.
type Signature struct {
	Scheduled, Completed time.Duration
	Err                  error
}

func (d *Driver) scheduleSignatures(
	ctx context.Context, newRandom func(stream int) *rand.Rand, phase *scenario.Phase, start, end time.Duration,
) {
	for worker := range phase.SignatureConcurrency {
		d.outstanding.Go(func() { d.runSignatureLoop(ctx, newRandom(signatureStream+1+worker), end) })
	}
	random, keyRandom := newRandom(signatureStream), newRandom(signatureStream-1)
	for scheduled := range generateArrivals(random, phase.Arrival, phase.SignaturesPerSecond, start, end) {
		if !d.recorder.SleepUntil(ctx, scheduled) {
			return
		}
		if issued := d.selectIssuedRequest(keyRandom, signatureZipfExponent); issued != nil {
			d.outstanding.Go(func() { _ = d.requestSignature(ctx, issued, scheduled) }) // The result keeps the error.
		}
	}
}

func (d *Driver) runSignatureLoop(ctx context.Context, random *rand.Rand, end time.Duration) {
	for now := d.recorder.GetElapsed(); now < end && ctx.Err() == nil; now = d.recorder.GetElapsed() {
		if issued := d.selectIssuedRequest(random, signatureZipfExponent); issued == nil {
			d.recorder.SleepUntil(ctx, now+keyPollInterval)
		} else if d.requestSignature(ctx, issued, now) != nil {
			return // The SDK has retried whatever may succeed later.
		}
	}
}

func (d *Driver) requestSignature(ctx context.Context, issued *Request, scheduled time.Duration) error {
	message := make([]byte, 32)
	cryptorand.Read(message)
	tenant := d.tenants[slices.IndexFunc(d.tenants, func(t Tenant) bool { return t.Name == issued.Vault.Tenant })]
	err := tenant.SignMessage(ctx, issued.Key, message)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.result.Signatures = append(d.result.Signatures, Signature{scheduled, d.recorder.GetElapsed(), err})
	return err
}
