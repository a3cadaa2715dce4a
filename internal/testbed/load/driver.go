// Package load sends the requests of a scenario and records them in a history.
package load

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"iter"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/history"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
)

// latestKeyReadFraction is the fraction of reads that ask for the most recently issued key, which
// is the one that a stale replica lacks. The others follow the Zipf distribution.
const latestKeyReadFraction = 0.1

// Service is the part of client.Client that the load uses.
type Service interface {
	CreateKey(ctx context.Context, vaultID string, options client.CreateOptions) (*client.Key, error)
	GetKey(ctx context.Context, vaultID string) (*client.Key, error)
	ReshareKey(ctx context.Context, vaultID string) (*client.Key, error)
	ListKeys(ctx context.Context, afterVaultID string) iter.Seq2[*client.Key, error]
	ListVerdicts(ctx context.Context, afterLedgerIndex uint64) iter.Seq2[client.Verdict, error]
}

// Tenant is a client with its identity.
type Tenant struct {
	Name    string
	Service Service
	// SignMessage is needed only if the scenario signs.
	SignMessage SignFunc
}

// Request is the creation or a reshare of one vault's key. Times are those of the recorder.
type Request struct {
	Vault history.Vault
	// Curve is a name in scenario.Scenario.Curves.
	Curve string
	// Phase is the index of the phase that scheduled the request.
	Phase     int
	Scheduled time.Duration
	// Completed and Key are set by the first successful response.
	Completed time.Duration
	Key       *client.Key
	// Err is the error of the last call that failed.
	Err error

	service Service
}

// Result is what the clients observed, besides the history.
type Result struct {
	// Requests is in the order of scheduling.
	Requests      []*Request
	ReadLatencies []time.Duration
	Signatures    []Signature
	// FailedReadCount is the number of scheduled reads that returned an error.
	FailedReadCount int
	// SaturationRate is the keys per second in the second half of the last closed-loop phase.
	SaturationRate float64
}

// Driver runs the phases of one scenario once.
type Driver struct {
	scenario *scenario.Scenario
	tenants  []Tenant
	recorder *history.Recorder
	// vaultPrefix makes vault IDs fresh on a cluster that has served earlier runs.
	vaultPrefix string
	outstanding sync.WaitGroup

	mutex sync.Mutex
	// vaultCounts is per tenant, so that tenants use equal vault IDs.
	vaultCounts []int
	issued      []*Request
	// issuedByScheme divides issued.
	issuedByScheme map[string][]*Request
	result         Result
	// resharedCount is the number of leading elements of issued whose reshare has been requested.
	resharedCount int
}

// NewDriver returns a driver whose schedule is relative to the start time of recorder. The first
// tenant is the busiest.
func NewDriver(s *scenario.Scenario, tenants []Tenant, recorder *history.Recorder) *Driver {
	return &Driver{scenario: s, tenants: tenants, recorder: recorder,
		vaultPrefix: "vault-" + strings.ToLower(cryptorand.Text()[:8]) + "-", vaultCounts: make([]int, len(tenants)),
		issuedByScheme: make(map[string][]*Request)}
}

// Run sends the load of every phase, calls onPhasesEnd, and waits for the outstanding requests
// until the scenario's drain timeout.
func (d *Driver) Run(ctx context.Context, onPhasesEnd func()) *Result {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var start time.Duration
	for index, phase := range d.scenario.Phases {
		end := start + phase.Duration.ToDuration()
		d.runPhase(ctx, index, start, end)
		start = end
	}
	onPhasesEnd()
	defer time.AfterFunc(d.scenario.DrainTimeout.ToDuration(), cancel).Stop()
	d.outstanding.Wait()
	return &d.result
}

func (d *Driver) runPhase(ctx context.Context, index int, start, end time.Duration) {
	phase := &d.scenario.Phases[index]
	// Each generator has its own stream, so that its draws do not depend on the timing of the others.
	newRandom := func(stream int) *rand.Rand {
		return rand.New(rand.NewPCG(d.scenario.Seed, uint64(index+1)<<32|uint64(stream)))
	}
	for worker := range phase.Concurrency {
		d.outstanding.Go(func() { d.runClosedLoop(ctx, newRandom(3+worker), index, end) })
	}
	for range phase.ReshareConcurrency {
		d.outstanding.Go(func() { d.runReshareLoop(ctx, index, end) })
	}
	var generators sync.WaitGroup
	generators.Go(func() { d.scheduleCreates(ctx, newRandom(0), index, start, end) })
	generators.Go(func() {
		random := newRandom(1)
		d.scheduleReads(ctx, generateArrivals(random, scenario.Poisson, phase.ReadsPerSecond, start, end),
			func() func() error {
				request := d.selectIssuedRequest(random, phase.ReadZipf)
				if request == nil {
					return nil
				}
				return func() error { return d.readKey(ctx, request.service, request.Vault) }
			})
	})
	generators.Go(func() {
		random := newRandom(2)
		d.scheduleReads(ctx, generateArrivals(random, scenario.Poisson, phase.VerdictReadsPerSecond, start, end),
			func() func() error {
				service := d.tenants[d.drawTenant(random)].Service
				return func() error { _, err := d.ReadVerdicts(ctx, service); return err }
			})
	})
	for _, load := range listSignatureLoads(phase) {
		generators.Go(func() { d.scheduleSignatures(ctx, newRandom, load, start, end) })
	}
	generators.Wait()
	d.recorder.SleepUntil(ctx, end)
	if phase.Concurrency > 0 {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.result.SaturationRate = float64(CountCompleted(d.issued, (start+end)/2, end)) / ((end - start) / 2).Seconds()
	}
}

// CountCompleted returns the number of requests that received their key in [start, end).
func CountCompleted(requests []*Request, start, end time.Duration) (count int) {
	for _, request := range requests {
		if request.Key != nil && start <= request.Completed && request.Completed < end {
			count++
		}
	}
	return count
}

func (d *Driver) runClosedLoop(ctx context.Context, random *rand.Rand, phaseIndex int, end time.Duration) {
	for now := d.recorder.GetElapsed(); now < end && ctx.Err() == nil; now = d.recorder.GetElapsed() {
		if d.createKey(ctx, d.startRequest(ctx, random, phaseIndex, now)) != nil {
			return // The SDK has retried whatever may succeed later.
		}
	}
}

func (d *Driver) scheduleCreates(ctx context.Context, random *rand.Rand, phaseIndex int, start, end time.Duration) {
	phase := &d.scenario.Phases[phaseIndex]
	sendCreate := func(scheduled time.Duration) {
		request := d.startRequest(ctx, random, phaseIndex, scheduled)
		d.outstanding.Go(func() { _ = d.createKey(ctx, request) }) // The request keeps the error.
	}
	for range phase.Burst {
		sendCreate(start)
	}
	rate := phase.CreatesPerSecond + phase.SaturationFraction*d.result.SaturationRate
	for scheduled := range generateArrivals(random, phase.Arrival, rate, start, end) {
		if !d.recorder.SleepUntil(ctx, scheduled) {
			return
		}
		sendCreate(scheduled)
	}
}

// startRequest registers a request for a fresh vault, and sends its duplicate if it has one.
func (d *Driver) startRequest(
	ctx context.Context, random *rand.Rand, phaseIndex int, scheduled time.Duration,
) *Request {
	index := d.drawTenant(random)
	request := &Request{Curve: drawCurve(random, d.scenario.Curves), Phase: phaseIndex, Scheduled: scheduled,
		service: d.tenants[index].Service}
	d.mutex.Lock()
	d.vaultCounts[index]++
	request.Vault = history.Vault{Tenant: d.tenants[index].Name, VaultID: fmt.Sprint(d.vaultPrefix, d.vaultCounts[index])}
	d.result.Requests = append(d.result.Requests, request)
	d.mutex.Unlock()
	if random.Float64() < d.scenario.Phases[phaseIndex].RetryFraction {
		d.outstanding.Go(func() { _ = d.createKey(ctx, request) }) // The request keeps the error.
	}
	return request
}

func (d *Driver) drawTenant(random *rand.Rand) int {
	return drawZipfRank(random, d.scenario.Tenants.Zipf, len(d.tenants))
}

// scheduleReads starts the read that prepareRead returns, if any, at each of the arrivals.
func (d *Driver) scheduleReads(ctx context.Context, arrivals iter.Seq[time.Duration], prepareRead func() func() error) {
	for scheduled := range arrivals {
		if !d.recorder.SleepUntil(ctx, scheduled) {
			return
		}
		read := prepareRead()
		if read == nil {
			continue
		}
		d.outstanding.Go(func() {
			err := read()
			latency := d.recorder.GetElapsed() - scheduled
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.result.ReadLatencies = append(d.result.ReadLatencies, latency)
			if err != nil {
				d.result.FailedReadCount++
			}
		})
	}
}

// selectIssuedRequest returns nil until the first key is issued.
func (d *Driver) selectIssuedRequest(random *rand.Rand, exponent float64) *Request {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return drawRequest(random, exponent, d.issued)
}

func drawRequest(random *rand.Rand, exponent float64, issued []*Request) *Request {
	switch {
	case len(issued) == 0:
		return nil
	case random.Float64() < latestKeyReadFraction:
		return issued[len(issued)-1]
	}
	return issued[drawZipfRank(random, exponent, len(issued))]
}
