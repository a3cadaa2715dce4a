// Package spending holds the referee's state machines for signatures: it commits authorized requests and assigns them
// to coordinators, times enrollment delays, judges invalid partial signatures, and answers queries about exports.
package spending

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/admission"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/refusal"
)

const (
	// maxJobCount keeps concurrent signatures well below the runs that a coordinator holds.
	maxJobCount = 256
	// requestTimeout is the time from a request's admission to its refusal.
	requestTimeout = 10 * time.Second
	// jobRoundTripCount covers the commit, its certification, the assignment and two signing rounds.
	jobRoundTripCount = 5
)

var signaturesMetric = machine.NewMetric("referee_signatures_total", "Signatures that this replica obtained as leader.")

// SignRequest is the demand for one signature. Its address identifies it.
type SignRequest struct {
	Record  *record.SpendingRequest
	Message []byte
	// Salt must open the authorization's digest of Message.
	Salt protocol.Digest
	// Done receives the verified signature, or refusal.ErrNotLeader, or a *refusal.Error.
	Done func(Signature, error)
}

// Signature is a signature with the tweaked public key that verifies it.
type Signature struct{ Value, PublicKey []byte }

// SignRequested submits a request on the leader.
type SignRequested struct{ *SignRequest }

// SignCanceled withdraws a request that is still queued.
type SignCanceled struct{ *SignRequest }

type dispatcher struct {
	*Context
	reachability machine.Reachability
	queue        admission.Queue[*SignRequest]
	queued       map[*SignRequest]*admission.Entry[*SignRequest]
	// jobs is in order of admission.
	jobs []*job
	// limiter is separate from that of key generation, so neither takes the other's permits.
	limiter      *admission.Limiter
	runs         map[message.RunID]*run
	coordinators []coordinatorState
}

// job is an admitted request.
type job struct {
	*SignRequest
	certified                 *record.CertifiedEntry
	runs                      []*run
	deadlineTimer, stallTimer eventloop.Timer
	permit                    *admission.Permit
	isFinished                bool
}

// StartDispatcher starts the leader's machine that serves SignRequested.
func StartDispatcher(c *Context) {
	d := &dispatcher{Context: c, reachability: machine.TrackReachability(c), limiter: admission.NewLimiter(0),
		queued: make(map[*SignRequest]*admission.Entry[*SignRequest]), runs: make(map[message.RunID]*run),
		coordinators: make([]coordinatorState, len(c.Genesis.Coordinators))}
	machine.HandleEvent(c, d.handleRequest)
	machine.HandleEvent(c, func(machine.Tick) {
		d.limiter.ExpireStalled(c.Now())
		d.admitRequests()
	})
	machine.HandleEvent(c, func(event SignCanceled) {
		if entry := d.queued[event.SignRequest]; entry != nil {
			entry.Remove()
			delete(d.queued, event.SignRequest)
		}
	})
	machine.HandleMessage(c, machine.RoleCoordinator, d.handleResult)
	machine.HandleStop(c, func() {
		for _, j := range d.jobs {
			d.refuseRequest(j.SignRequest, refusal.ErrNotLeader)
		}
		for request, found := d.queue.Pop(); found; request, found = d.queue.Pop() {
			d.refuseRequest(request, refusal.ErrNotLeader)
		}
	})
}

func (d *dispatcher) refuseRequest(request *SignRequest, err error) {
	d.Defer(func() { request.Done(Signature{}, err) })
}

func (d *dispatcher) handleRequest(event SignRequested) {
	switch request, tenant := event.SignRequest, event.Record.Tenant; {
	case d.IsDiskLow():
		d.refuseRequest(request, refusal.NewWithDelay(refusal.DiskFull, refusal.UnavailableRetryDelay,
			"the leader's free disk space is below the watermark, and the rest is kept for verdicts; add disk space"))
	case !d.queue.HasCapacity(admission.PriorityLive, tenant):
		d.refuseRequest(request, refusal.NewWithDelay(refusal.Overloaded, refusal.MinRetryDelay,
			"too many signature requests are queued"))
	default:
		d.queued[request] = d.queue.Push(admission.PriorityLive, tenant, request)
		d.admitRequests()
	}
}

func (d *dispatcher) admitRequests() {
	for d.limiter.HasCapacity() && len(d.jobs) < maxJobCount {
		request, found := d.queue.Pop()
		if !found {
			return
		}
		delete(d.queued, request)
		d.startJob(&job{SignRequest: request, permit: d.limiter.Acquire(d.Now())})
	}
}

func (d *dispatcher) startJob(j *job) {
	d.jobs = append(d.jobs, j)
	j.deadlineTimer = d.Schedule(requestTimeout, func() {
		d.finishJob(j, Signature{}, refusal.New(refusal.InProgress,
			"no coordinator obtained %d partial signatures within %v; see `keyforge key check` and `keyforge status`. "+
				"A holder logs a refusal, such as for its clock, its enrollment_delay or the key's pin",
			d.Genesis.Threshold, requestTimeout))
	})
	proposalTime := d.Now()
	d.CheckAndPropose(d.NewCommand(j.Record), func(index uint64, err error) {
		if err != nil {
			d.finishJob(j, Signature{}, machine.ConvertRejection(err))
			return
		}
		d.limiter.RecordNetworkDelay(jobRoundTripCount*(d.Now()-proposalTime), d.Now())
		d.RequestCertifiedEntry(index, record.CertificationQuorum, func(certified *record.CertifiedEntry, err error) {
			if j.certified = certified; err != nil {
				d.finishJob(j, Signature{}, err)
			} else {
				d.assignJob(j)
			}
		})
	})
}

func (d *dispatcher) finishJob(j *job, result Signature, err error) {
	if j.isFinished {
		return
	}
	j.isFinished = true
	j.deadlineTimer.Stop()
	eventloop.StopTimer(j.stallTimer)
	for _, r := range j.runs {
		d.removeRun(r)
	}
	d.jobs = slices.DeleteFunc(d.jobs, func(other *job) bool { return other == j })
	d.Defer(func() { j.Done(result, err) })
	if err == nil {
		d.limiter.Release(j.permit, admission.KindComplete, d.Now())
	} else {
		d.limiter.Cancel(j.permit)
	}
	d.admitRequests()
}
