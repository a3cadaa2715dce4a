package replicabench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const secp256k1Fraction = 0.7

// creator sends the requests of a verifying SDK client, which would refuse the precomputed keys. Of each response, it
// verifies that the checkpoint contains the record.
type creator struct {
	// links holds each tenant's links to the followers.
	links      []*apilink.Link
	vaultCount atomic.Uint64
	checkpoint atomic.Pointer[record.Checkpoint]

	mutex sync.Mutex
	// latencies and failureCount cover the calls that have returned since takeResults.
	latencies    []time.Duration
	failureCount int
}

func newCreator(tenantProfiles []string, endpoints []string) (*creator, error) {
	c := new(creator)
	c.checkpoint.Store(new(record.Checkpoint))
	for _, profile := range tenantProfiles {
		settings, err := client.LoadProfile(profile)
		if err != nil {
			return nil, err
		}
		genesis, err := protocol.ParseGenesis(settings.Genesis)
		if err != nil {
			return nil, err
		}
		tlsConfig := identity.NewReplicaClientConfig(settings.Certificate.GetTLSCertificate(),
			protocol.NewAuthorityTracker(genesis))
		for _, endpoint := range endpoints {
			c.links = append(c.links, apilink.New(apilink.Options{Address: endpoint, TLS: tlsConfig}))
		}
	}
	return c, nil
}

func (c *creator) closeLinks() {
	for _, link := range c.links {
		link.Close()
	}
}

func (c *creator) createKey(ctx context.Context) error {
	number, pinned, curve := c.vaultCount.Add(1), c.checkpoint.Load(), client.Ed25519
	if rand.Float64() < secp256k1Fraction {
		curve = client.Secp256k1
	}
	response, err := c.links[number%uint64(len(c.links))].Service.CreateKey(ctx, &keyforgev1.CreateKeyRequest{
		VaultId: fmt.Sprintf("vault-%d-%x", number, rand.Uint32()), Curve: curve,
		Query: &keyforgev1.KeyQuery{Certificate: true},
		Pin:   &keyforgev1.Pin{Size: pinned.Size, Root: pinned.Root[:], Certified: true}})
	if err != nil {
		return err
	}
	checkpoint, certificate := new(record.Checkpoint), response.GetCertificate()
	if err := wire.Decode(response.GetLedger().GetCheckpoint(), checkpoint); err != nil {
		return err
	}
	if checkpoint.Size > pinned.Size {
		c.checkpoint.CompareAndSwap(pinned, checkpoint)
	}
	return checkpoint.VerifyInclusion(certificate.GetLedgerIndex(), certificate.GetIssue().GetEntry(),
		certificate.GetIssue().GetInclusionProof())
}

// recordCreate creates one key, and records its latency from startTime.
func (c *creator) recordCreate(ctx context.Context, startTime time.Time) error {
	err := c.createKey(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		c.latencies = append(c.latencies, time.Since(startTime))
	} else {
		c.failureCount++
	}
	return err
}

func (c *creator) takeResults() (latencies []time.Duration, failureCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latencies, failureCount = c.latencies, c.failureCount
	c.latencies, c.failureCount = nil, 0
	return latencies, failureCount
}

// sendLoad returns once ctx has ended. It keeps at most concurrency creates outstanding. A positive rate limits them.
func (c *creator) sendLoad(ctx context.Context, concurrency int, rate float64, reportFailure func(error)) {
	var callers sync.WaitGroup
	defer callers.Wait()
	slots, dueTime := make(chan struct{}, concurrency), time.Now()
	for ctx.Err() == nil {
		if rate > 0 {
			dueTime = dueTime.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
			time.Sleep(time.Until(dueTime))
		}
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
			return
		}
		callers.Go(func() {
			defer func() { <-slots }()
			if err := c.recordCreate(ctx, time.Now()); err != nil && ctx.Err() == nil {
				reportFailure(err)
				time.Sleep(refusal.MinRetryDelay)
			}
		})
	}
}
