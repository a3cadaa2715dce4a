package sessions

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const (
	// maxAttemptCount is the most sessions that one request opens. A client's retry is a new request.
	maxAttemptCount = 5
	// minReopenDelay follows the second abort, and doubles with each later one. The first is followed by no delay.
	minReopenDelay = 100 * time.Millisecond
	// maxAttemptWait is the longest that a request waits for machine.AttemptClock, instead of being refused.
	maxAttemptWait = 5 * time.Second
	// abandonedRequestTimeout is how long a request without waiters stays queued, for its client's retry.
	abandonedRequestTimeout = 5 * time.Second
	maxWaiterCount          = 1024
	maxOverloadRetryDelay   = 5 * time.Second
)

// request is the demand for one generation of one vault's key. At any time it is in the queue, has
// a session, or waits for its timer between two sessions.
type request struct {
	vaultHash  protocol.Digest
	owner      log.Owner
	generation uint32
	keyType    protocol.KeyType
	priority   scheduler.Priority
	// isRepair is set once a machine.KeyRequest with IsRepair has joined.
	isRepair bool
	// isBackground is that of the first machine.KeyRequest.
	isBackground bool
	// callerKeys holds machine.KeyRequest.TenantKey of every past and present waiter, each once.
	callerKeys []signature.PublicKey
	// firstDrawProof, if set, is the draw proof of the generation's attempt 0, from a follower.
	firstDrawProof *signature.VRFProof
	// sequence orders requests by arrival.
	sequence uint64
	waiters  machine.WaiterList
	// expiry is when the request is dropped if it has no waiter and no session.
	expiry       time.Duration
	attemptCount int
	// lastFailure explains the last abort.
	lastFailure string

	// permit is that of the request's current session.
	permit *scheduler.Permit
	// isQueued is set while the request waits for the permit to open a session.
	isQueued bool
	session  *session
}

// waiter is a machine.KeyRequest that has no result yet.
type waiter struct {
	// sequence orders waiters by arrival.
	sequence uint64
	cancel   func()
}

func (m *manager) submitRequest(event machine.KeyRequested) {
	submitted := &request{vaultHash: event.VaultHash, owner: event.Owner, generation: event.Generation,
		keyType: event.KeyType, priority: event.Priority, isBackground: event.IsBackground,
		firstDrawProof: event.FirstDrawProof}
	r, err := m.admitRequest(event.TenantKey, submitted)
	respond := func(err error) {
		delete(m.waiters, event.KeyRequest)
		if err == nil && r != submitted {
			// Only a record that is proposed after the request shows that no later leader has issued a later generation.
			m.Emit(machine.RequestReadBarrier{Done: event.Done})
		} else {
			m.Respond(event.Done, err)
		}
	}
	if r == nil {
		if _, isRefusal := errors.AsType[*refusal.Error](err); isRefusal {
			m.RecordMetric(refusedRequestsMetric, 1)
		}
		respond(err)
		return
	}
	r.isRepair = r.isRepair || event.IsRepair
	removeWaiter := r.waiters.AddWaiter(respond)
	r.permit.Resume()
	m.waiterCount++
	m.waiters[event.KeyRequest] = waiter{m.waiterCount, func() {
		removeWaiter()
		if r.waiters.CountWaiters() == 0 {
			m.abandonRequest(r)
		}
	}}
	if !slices.Contains(r.callerKeys, event.TenantKey) {
		r.callerKeys = append(r.callerKeys, event.TenantKey)
	}
}

// abandonRequest takes a request whose last waiter has left. A queued one keeps its position for a retry, and starts
// only after that.
func (m *manager) abandonRequest(r *request) {
	cancelTime := m.Now()
	r.expiry = cancelTime + abandonedRequestTimeout
	if r.isQueued {
		r.permit.Suspend()
	} else {
		r.permit.RecordCallerTimeout(cancelTime)
	}
	m.Schedule(abandonedRequestTimeout, func() {
		if m.isAbandoned(r) && r.isQueued {
			r.permit.RecordCallerTimeout(cancelTime)
		}
		m.dequeueIfAbandoned(r)
	})
}

func (m *manager) isAbandoned(r *request) bool {
	return r.waiters.CountWaiters() == 0 && m.Now() >= r.expiry
}

// dequeueIfAbandoned ends a queued request whose caller has not repeated it.
func (m *manager) dequeueIfAbandoned(r *request) {
	if m.isAbandoned(r) {
		m.finishIfQueued(r, nil)
	}
}

// finishIfQueued is finishRequest for a request that waits for the permit to open a session.
func (m *manager) finishIfQueued(r *request, err error) {
	if r.isQueued && r.permit.IsQueued() {
		m.queuedCount--
		r.isQueued = false
		m.finishRequest(r, err)
	}
}

func (m *manager) cancelRequest(event machine.KeyCanceled) {
	if w, isWaiting := m.waiters[event.KeyRequest]; isWaiting {
		delete(m.waiters, event.KeyRequest)
		w.cancel()
	}
}

// admitRequest returns the request to wait for, which may be an earlier one. It returns neither a
// request nor an error if the generation exists.
func (m *manager) admitRequest(tenantKey signature.PublicKey, submitted *request) (*request, error) {
	// The follower that authenticated the caller may not have applied the revocation.
	if err := machine.CheckCertificate(m.GetView().GetRegistry(), tenantKey); err != nil {
		return nil, err
	}
	vault, err := m.GetView().GetVault(submitted.vaultHash)
	if err != nil {
		m.ReportFailure(err)
		return nil, err
	}
	if nextGeneration := uint32(len(vault.Generations)); submitted.generation < nextGeneration {
		return nil, nil
	} else if submitted.generation > nextGeneration {
		return nil, refusal.New(refusal.NotFound, "the vault has no key of generation %d", submitted.generation-1)
	}
	if refused := m.checkAdmission(); refused != nil {
		return nil, refused
	}
	if existing := m.requests[submitted.vaultHash]; existing != nil {
		return m.joinRequest(existing, submitted.priority)
	}
	if flow := submitted.getFlow(); !m.limiter.CanEnqueue(flow, submitted.priority) {
		queuedCount := m.limiter.CountQueued(flow, submitted.priority)
		return nil, refusal.NewWithDelay(refusal.Overloaded, m.estimateRetryDelay(),
			"the queue is full: %d requests of this tenant wait", queuedCount)
	}
	if vault.IsIssued() {
		submitted.keyType = vault.GetKeyType()
	}
	m.addRequest(submitted)
	m.enqueueRequest(submitted)
	return submitted, nil
}

// estimateRetryDelay returns the time in which a quarter of the queue drains, so that it never runs empty while clients
// wait.
func (m *manager) estimateRetryDelay() time.Duration {
	return min(max(m.limiter.EstimateWait(sessionCost, m.queuedCount/4), refusal.MinRetryDelay), maxOverloadRetryDelay)
}

func (m *manager) joinRequest(r *request, priority scheduler.Priority) (*request, error) {
	if r.waiters.CountWaiters() >= maxWaiterCount {
		return nil, refusal.NewWithDelay(refusal.Overloaded, refusal.UnavailableRetryDelay,
			"%d requests already wait for this vault", maxWaiterCount)
	}
	if priority < r.priority && m.limiter.CanEnqueue(r.getFlow(), priority) {
		r.priority = priority
		if r.isQueued {
			m.queuedCount--
			r.permit.Cancel()
			m.enqueueRequest(r)
		}
	}
	return r, nil
}

func (m *manager) addRequest(r *request) {
	m.requestCount++
	r.sequence = m.requestCount
	m.requests[r.vaultHash] = r
}

func (m *manager) enqueueRequest(r *request) {
	work := m.newSessionWork(r)
	work.CanStart = m.canOpenSession
	m.queuedCount++
	r.isQueued, r.permit = true, m.limiter.EnqueueWork(work, r.priority, func() { m.openSession(r) })
	if r.attemptCount > 0 {
		r.permit.MoveToFront()
	}
}

// finishRequest removes a request that is not queued, and gives err to its waiters.
func (m *manager) finishRequest(r *request, err error) {
	r.permit.Cancel()
	delete(m.requests, r.vaultHash)
	m.notifyWaiters(r, err)
}

func (m *manager) notifyWaiters(r *request, err error) {
	if _, isRefusal := errors.AsType[*refusal.Error](err); isRefusal {
		m.RecordMetric(refusedRequestsMetric, r.waiters.CountWaiters())
	}
	r.waiters.NotifyWaiters(m.Context, err)
}

func (m *manager) listRequests() []*request {
	return slices.SortedFunc(maps.Values(m.requests), func(a, b *request) int {
		return cmp.Compare(a.sequence, b.sequence)
	})
}

func (m *manager) cancelRequests() {
	for _, r := range m.listRequests() {
		r.waiters.NotifyWaiters(m.Context, refusal.ErrNotLeader)
	}
}

// refuseWaitersIfUnavailable tells all clients the reason as soon as sessions cannot open any more.
// Open sessions continue, and a retry joins them.
func (m *manager) refuseWaitersIfUnavailable() {
	refused := m.checkAdmission()
	if refused != nil && !m.wasRefusing {
		m.Logger.Info("no session can open", "reason", refused.Message)
		lacksCommittee := m.GetView().GetRegistry().CheckPool() != nil
		for _, r := range m.listRequests() {
			if lacksCommittee && r.session != nil { // It has its committee, which tolerates an ejection.
				continue
			}
			m.notifyWaiters(r, refused)
			m.Schedule(abandonedRequestTimeout, func() { m.dequeueIfAbandoned(r) })
		}
	}
	m.wasRefusing = refused != nil
}

// openSession takes a request that has received its permit.
func (m *manager) openSession(r *request) {
	m.queuedCount--
	r.isQueued = false
	if r.waiters.CountWaiters() == 0 && m.Now() >= r.expiry {
		m.finishRequest(r, nil)
	} else if err := m.proposeOpen(r); err != nil {
		m.finishRequest(r, err)
	}
}

// proposeOpen starts the request's next attempt. startSession continues it once the record is applied.
func (m *manager) proposeOpen(r *request) error {
	if refused := m.checkAdmission(); refused != nil {
		return refused
	}
	vault, err := m.GetView().GetVault(r.vaultHash)
	if err != nil {
		m.ReportFailure(err)
		return err
	}
	if vault.IsIssued() {
		if err := m.checkDealers(vault); err != nil {
			return err
		}
	}
	open := vault.PlanOpen(r.keyType)
	if wait := m.attempts.ComputeWait(r.vaultHash, open.Attempt); open.Generation == 0 && wait > maxAttemptWait {
		return refusal.NewWithDelay(refusal.TooFewOperators, wait,
			"%d sessions of this vault were aborted in a row; the next one can open in %v", open.Attempt,
			wait.Round(time.Second))
	} else if open.Generation == 0 && wait > 0 {
		m.enqueueAfter(r, wait)
		return nil
	}
	r.attemptCount++
	if r.firstDrawProof != nil && open.Generation == r.generation && open.Attempt == 0 {
		open.DrawProof = *r.firstDrawProof
		m.proposeProvenOpen(r, open)
	} else {
		vrfKey := m.GetVRFKey(m.GetView().GetSize())
		m.Offload(func() { open.ProveDraw(m.Genesis.ClusterID, vrfKey) }, func() { m.proposeProvenOpen(r, open) })
	}
	return nil
}

func (m *manager) proposeProvenOpen(r *request, open *record.Open) {
	command := m.NewCommand(open)
	if open.Generation == 0 {
		command.Owner = &r.owner
	}
	command.CallerKey, _ = m.selectCallerKey(r) // ProposeCommand refuses a revoked one.
	m.ProposeCommand(command, func(_ uint64, err error) {
		if refused, isRefusal := errors.AsType[*refusal.Error](err); isRefusal && refused.Reason == refusal.Unauthenticated {
			if _, err := m.selectCallerKey(r); err == nil { // The tenant's other certificate has made the same request.
				m.proposeProvenOpen(r, open)
				return
			}
		}
		if errors.Is(err, state.ErrInvalid) && open.VerifyDraw(m.GetView()) != nil {
			// A follower has lied, or the VRF key has been replaced.
			r.firstDrawProof = nil
			m.reopenRequest(r, err.Error())
			return
		}
		if errors.Is(err, state.ErrNoCommittee) {
			err = refusal.NewWithDelay(refusal.TooFewOperators, refusal.UnavailableRetryDelay, "%v", err)
		}
		if err != nil {
			m.finishRequest(r, machine.ConvertRejection(err))
		}
	})
}

// reopenRequest queues a request again after its session was aborted for reason, or ends it.
func (m *manager) reopenRequest(r *request, reason string) {
	r.permit.Cancel()
	r.session, r.lastFailure = nil, reason
	switch {
	case r.attemptCount >= maxAttemptCount:
		m.finishRequest(r, refusal.NewWithDelay(refusal.TooFewOperators, refusal.UnavailableRetryDelay,
			"%d sessions in a row were aborted, the last because %s", r.attemptCount, reason))
	case r.attemptCount == 1:
		m.enqueueRequest(r)
	default:
		m.enqueueAfter(r, minReopenDelay<<(r.attemptCount-2))
	}
}

func (m *manager) enqueueAfter(r *request, delay time.Duration) {
	r.permit.Cancel()
	m.Schedule(delay, func() { m.enqueueRequest(r) })
}
