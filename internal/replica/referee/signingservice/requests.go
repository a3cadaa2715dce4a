// Package signingservice holds the referee's state machines for signatures: it commits authorized requests and
// assigns them to coordinators, times enrollment delays, judges invalid partial signatures, and answers queries
// about exports.
package signingservice

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

var signaturesMetric = machine.NewMetric("referee_signatures_total", "Signatures that this replica obtained as leader.")

// SignRequest is the demand for one signature. Its address identifies it.
type SignRequest struct {
	// TenantKey is the key of the caller's certificate.
	TenantKey    signature.PublicKey
	Record       *record.SpendingRequest
	Message      []byte
	HiddenTweaks []frost.Tweak
	// Salt must open the authorization's digest of Message and HiddenTweaks.
	Salt protocol.Digest
	// Done receives the verified signature, or refusal.ErrNotLeader, or a *refusal.Error.
	Done func(Signature, error)
}

// Signature is a signature with the tweaked public key that verifies it.
type Signature struct {
	Value, PublicKey []byte
	// RecoveryID is that of an ECDSA signature.
	RecoveryID uint8
	// Record is the certified record that authorized the signature.
	Record *record.CertifiedEntry
}

// SignRequested submits a request on the leader.
type SignRequested struct{ *SignRequest }

// SignCanceled withdraws a request that is still queued.
type SignCanceled struct{ *SignRequest }

type dispatcher struct {
	*Context
	reachability machine.Reachability
	limiter      *scheduler.Limiter
	queues       map[protocol.Scheme]*schemeQueue
	jobs         map[*SignRequest]*job
	runs         map[message.RunID]*run
	// signingJobs and signatures hold the running and the recent signatures, by the ledger index of their record.
	signingJobs map[uint64]*job
	signatures  *simplelru.LRU[uint64, Signature]
	// requestCount numbers the jobs.
	requestCount int
	ecdsaHedging
}

// job is an accepted request.
type job struct {
	*SignRequest
	queue     *schemeQueue
	sequence  int
	permit    *scheduler.Permit
	certified *record.CertifiedEntry
	runs      []*run
	// repeats wait for the result of this job.
	repeats []*job
	// deadlineTimer is nil while the job is queued.
	deadlineTimer eventloop.Timer
	isFinished    bool
}

// StartDispatcher starts the leader's machine that serves SignRequested.
func StartDispatcher(c *Context, limiter *scheduler.Limiter) {
	d := &dispatcher{Context: c, reachability: machine.TrackReachability(c), limiter: limiter,
		queues: newSchemeQueues(c), jobs: make(map[*SignRequest]*job), runs: make(map[message.RunID]*run),
		signingJobs: make(map[uint64]*job), ecdsaHedging: newECDSAHedging()}
	d.signatures, _ = simplelru.NewLRU[uint64, Signature](maxCachedSignatureCount, nil) // Fails only for a size below 1.
	machine.HandleEvent(c, d.handleRequest)
	machine.HandleEvent(c, d.cancelRequest)
	machine.HandleMessage(c, machine.RoleCoordinator, d.handleResult)
	machine.HandleEvent(c, d.endRevokedJobs)
	machine.HandleStop(c, func() {
		for _, j := range d.listJobs() {
			d.refuseRequest(j.SignRequest, refusal.ErrNotLeader)
		}
	})
}

// listJobs returns the unfinished jobs in order of arrival.
func (d *dispatcher) listJobs() []*job {
	return slices.SortedFunc(maps.Values(d.jobs), func(a, b *job) int { return cmp.Compare(a.sequence, b.sequence) })
}

func (d *dispatcher) refuseRequest(request *SignRequest, err error) {
	d.Defer(func() { request.Done(Signature{}, err) })
}

func (d *dispatcher) handleRequest(event SignRequested) {
	certificateErr := machine.CheckCertificate(d.GetView().GetRegistry(), event.TenantKey)
	queue := d.queues[event.Record.Authorization.Purpose.GetScheme()]
	switch request, flow := event.SignRequest, queue.flowPrefix+event.Record.Tenant; {
	case certificateErr != nil:
		d.refuseRequest(request, certificateErr)
	case d.IsDiskLow():
		d.refuseRequest(request, refusal.NewWithDelay(refusal.DiskFull, refusal.UnavailableRetryDelay,
			"the leader's free disk space is below the watermark, and the rest is kept for verdicts; add disk space"))
	case d.GetWitnessCondition().WriteRefusal != nil:
		d.refuseRequest(request, d.GetWitnessCondition().WriteRefusal)
	case !d.limiter.CanEnqueue(flow, scheduler.PriorityLive):
		d.refuseRequest(request, refusal.NewWithDelay(refusal.Overloaded, refusal.MinRetryDelay,
			"too many signature requests are queued"))
	default:
		d.requestCount++
		j := &job{SignRequest: request, queue: queue, sequence: d.requestCount}
		work := scheduler.Work{Flow: flow, Cost: queue.cost, IsRefusable: true,
			CanStart: func() bool { return queue.canAdmitJob(request.Record.Tenant) }}
		d.jobs[request], j.permit = j, d.limiter.EnqueueWork(work, scheduler.PriorityLive, func() { d.startJob(j) })
	}
}

func (d *dispatcher) cancelRequest(event SignCanceled) {
	j := d.jobs[event.SignRequest]
	if j == nil {
		return
	}
	j.permit.RecordCallerTimeout(d.Now())
	if j.permit.IsQueued() {
		j.permit.Cancel()
		delete(d.jobs, event.SignRequest)
	}
}

func (d *dispatcher) startJob(j *job) {
	if j.isFinished { // The limiter defers this call.
		return
	}
	j.queue.addJobs(j.Record.Tenant, 1)
	j.deadlineTimer = d.Schedule(j.queue.requestTimeout, func() {
		d.finishJob(j, Signature{}, refusal.New(refusal.InProgress,
			"no coordinator obtained %d partial signatures within %v; see `keyforge key check` and `keyforge status`. "+
				"A holder logs a refusal, such as for its clock, its enrollment_delay or the key's pin",
			d.Genesis.Threshold, j.queue.requestTimeout))
	})
	d.commitRequest(j.SignRequest, func(index uint64, err error) {
		if err != nil {
			d.finishJob(j, Signature{}, err)
			return
		}
		d.RequestCertifiedEntry(index, record.CertificationQuorum, func(certified *record.CertifiedEntry, err error) {
			j.certified = certified
			if err != nil {
				d.finishJob(j, Signature{}, err)
			} else {
				d.signRecord(j)
			}
		})
	})
}

func (d *dispatcher) finishJob(j *job, result Signature, err error) {
	if j.isFinished {
		return
	}
	j.isFinished = true
	if j.deadlineTimer != nil {
		j.deadlineTimer.Stop()
		j.queue.addJobs(j.Record.Tenant, -1)
	}
	for _, r := range j.runs {
		r.task.Finish()
		delete(d.runs, r.id)
	}
	delete(d.jobs, j.SignRequest)
	d.finishRepeats(j, result, err)
	result.Record = j.certified
	d.Defer(func() { j.Done(result, err) })
	if err == nil {
		j.permit.Release()
	}
	j.permit.Cancel()
}
