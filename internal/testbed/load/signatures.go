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
	// ecdsaStream is that of ECDSA signatures.
	ecdsaStream = 3 << 29
	// keyPollInterval is how long a closed loop waits while no key is issued.
	keyPollInterval = 10 * time.Millisecond
)

// SignFunc signs message with key as its tenant, and verifies the signature.
type SignFunc func(ctx context.Context, key *client.Key, message []byte) error

// Signature is the result of one request for a signature. Times are those of the recorder.
type Signature struct {
	Scheme               string
	Scheduled, Completed time.Duration
	Err                  error
}

// signatureLoad is a phase's load on the keys of one scheme.
type signatureLoad struct {
	scheme                   string
	firstStream, concurrency int
	rate                     float64
	arrival                  scenario.Arrival
}

func listSignatureLoads(p *scenario.Phase) []signatureLoad {
	return []signatureLoad{{client.Schnorr, signatureStream, p.SignatureConcurrency, p.SignaturesPerSecond, p.Arrival},
		{client.ECDSA, ecdsaStream, p.ECDSASignatureConcurrency, p.ECDSASignaturesPerSecond, p.Arrival}}
}

// selectSigningKey returns nil until the first key with scheme is issued.
func (d *Driver) selectSigningKey(random *rand.Rand, scheme string) *Request {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return drawRequest(random, signatureZipfExponent, d.issuedByScheme[scheme])
}

func (d *Driver) scheduleSignatures(
	ctx context.Context, newRandom func(stream int) *rand.Rand, load signatureLoad, start, end time.Duration,
) {
	for worker := range load.concurrency {
		d.outstanding.Go(func() { d.runSignatureLoop(ctx, newRandom(load.firstStream+1+worker), load.scheme, end) })
	}
	random, keyRandom := newRandom(load.firstStream), newRandom(load.firstStream-1)
	for scheduled := range generateArrivals(random, load.arrival, load.rate, start, end) {
		if !d.recorder.SleepUntil(ctx, scheduled) {
			return
		}
		if issued := d.selectSigningKey(keyRandom, load.scheme); issued != nil {
			d.outstanding.Go(func() { _ = d.requestSignature(ctx, issued, scheduled) }) // The result keeps the error.
		}
	}
}

func (d *Driver) runSignatureLoop(ctx context.Context, random *rand.Rand, scheme string, end time.Duration) {
	for now := d.recorder.GetElapsed(); now < end && ctx.Err() == nil; now = d.recorder.GetElapsed() {
		if issued := d.selectSigningKey(random, scheme); issued == nil {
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
	d.result.Signatures = append(d.result.Signatures,
		Signature{issued.Key.Scheme, scheduled, d.recorder.GetElapsed(), err})
	return err
}
