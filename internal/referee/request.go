package referee

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/admission"
	"github.com/fuller-keyforge/keyforge/internal/signature"
	"github.com/fuller-keyforge/keyforge/internal/statustext"
)

const (
	// maxAttemptCount is the most sessions that one request opens. A client's retry is a new request.
	maxAttemptCount = 5
	// minReopenDelay follows the second abort, and doubles with each later one. The first is followed by no delay.
	minReopenDelay = 100 * time.Millisecond
	// abandonedRequestTimeout is how long a request without waiters stays queued, for its client's retry.
	abandonedRequestTimeout = 5 * time.Second
	maxWaiterCount          = 1024
)

// request is the demand for one generation of one vault's key. At any time it is in the queue, holds
// a permit of the limiter, or waits for its timer between two sessions.
type request struct {
	vaultHash  protocol.Digest
	owner      ledger.Owner
	generation uint32
	curve      group.ID
	priority   admission.Priority
	// firstDrawProof, if set, is the draw proof of the generation's attempt 0, from a follower.
	firstDrawProof *signature.VRFProof
	// sequence orders requests by arrival.
	sequence uint64
	waiters  waiterList
	// expiry is when the request is dropped if it has no waiter and no session.
	expiry       time.Duration
	attemptCount int
	// lastFailure explains the last abort.
	lastFailure string

	entry   *admission.Entry[*request]
	permit  *admission.Permit
	session *openSession
	timer   eventloop.Timer
}

// CreateKey calls done(nil) once the local ledger holds a key for owner's vault, on any curve. Other
// results are apiserver.ErrNotLeader and *apiserver.Refusal. After cancel, an open session continues.
// A follower relays the request to the leader, which refuses it if tenantKey, the caller's key, is revoked.
func (n *Node) CreateKey(tenantKey signature.PublicKey, owner ledger.Owner, curve group.ID, priority admission.Priority, done func(error)) (cancel func()) {
	return n.submitRequest(tenantKey, &request{vaultHash: n.computeVaultHash(owner), owner: owner, curve: curve, priority: priority}, done)
}

// ReshareKey is like CreateKey, for a generation of the vault's key above generation.
func (n *Node) ReshareKey(tenantKey signature.PublicKey, owner ledger.Owner, generation uint32, done func(error)) (cancel func()) {
	return n.submitRequest(tenantKey, &request{vaultHash: n.computeVaultHash(owner), owner: owner, generation: max(generation+1, generation)}, done)
}

func (n *Node) computeVaultHash(owner ledger.Owner) protocol.Digest {
	return protocol.ComputeVaultHash(protocol.DeriveVaultSalt(n.vaultHashKey, owner.Tenant, owner.VaultID), owner.VaultID)
}

// submitRequest receives a zero tenantKey for the referee's own reshares.
func (n *Node) submitRequest(tenantKey signature.PublicKey, submitted *request, done func(error)) (cancel func()) {
	l := n.leader
	if l == nil {
		return n.relay.relayRequest(tenantKey, submitted, done)
	}
	r, err := l.admitRequest(tenantKey, submitted)
	if r != submitted {
		// Only a record that is proposed after this call shows that no later leader has issued a later generation.
		done = n.prependReadBarrier(done)
	}
	if r == nil {
		if _, isRefusal := errors.AsType[*apiserver.Refusal](err); isRefusal {
			n.counters.RefusedRequests++
		}
		done(err)
		return func() {}
	}
	removeWaiter := r.waiters.addWaiter(done)
	l.openSessions()
	return func() {
		removeWaiter()
		r.expiry = n.loop.Now() + abandonedRequestTimeout
	}
}

// admitRequest returns the request to wait for, which may be an earlier one. It returns neither a
// request nor an error if the generation exists.
func (l *leader) admitRequest(tenantKey signature.PublicKey, submitted *request) (*request, error) {
	// The follower that authenticated the caller may not have applied the revocation.
	if tenant := l.getView().Registry.FindTenantByKey(tenantKey); tenant != nil && tenant.IsRevoked {
		return nil, newRefusal(keyforgev1.Reason_REASON_UNAUTHENTICATED, 0, "the certificate of tenant %s is revoked", tenant.Name)
	}
	vault, err := l.getView().GetVault(submitted.vaultHash)
	if err != nil {
		l.stopOnError(err)
		return nil, err
	}
	if nextGeneration := uint32(len(vault.Generations)); submitted.generation < nextGeneration {
		return nil, nil
	} else if submitted.generation > nextGeneration {
		return nil, newRefusal(keyforgev1.Reason_REASON_NOT_FOUND, 0, "the vault has no key of generation %d", submitted.generation-1)
	}
	if refusal := l.checkAdmission(); refusal != nil {
		return nil, refusal
	}
	if existing := l.requests[submitted.vaultHash]; existing != nil {
		return l.joinRequest(existing, submitted.priority)
	}
	if tenant := submitted.owner.Tenant; !l.queue.HasCapacity(submitted.priority, tenant) {
		queuedCount := l.queue.CountTenant(submitted.priority, tenant)
		return nil, newRefusal(keyforgev1.Reason_REASON_OVERLOADED, l.estimateRetryDelay(), "the queue is full: %d requests of this tenant wait", queuedCount)
	}
	if vault.IsIssued() {
		submitted.curve = vault.Curve
	}
	l.addRequest(submitted)
	l.enqueueRequest(submitted)
	return submitted, nil
}

// estimateRetryDelay returns the time in which a quarter of the queue drains, so that it never runs empty while clients wait.
func (l *leader) estimateRetryDelay() time.Duration {
	return min(max(l.limiter.EstimateWait(l.queue.Count()/4), minOverloadRetryDelay), maxOverloadRetryDelay)
}

func (l *leader) joinRequest(r *request, priority admission.Priority) (*request, error) {
	if r.waiters.countWaiters() >= maxWaiterCount {
		return nil, newRefusal(keyforgev1.Reason_REASON_OVERLOADED, unavailableRetryDelay, "%d requests already wait for this vault", maxWaiterCount)
	}
	if priority < r.priority && l.queue.HasCapacity(priority, r.owner.Tenant) {
		if r.priority = priority; r.entry != nil {
			r.entry.Remove()
			l.enqueueRequest(r)
		}
	}
	return r, nil
}

func (l *leader) addRequest(r *request) {
	l.requestCount++
	r.sequence = l.requestCount
	l.requests[r.vaultHash] = r
}

func (l *leader) enqueueRequest(r *request) {
	if r.attemptCount > 0 {
		r.entry = l.queue.PushFront(r.priority, r.owner.Tenant, r)
	} else {
		r.entry = l.queue.Push(r.priority, r.owner.Tenant, r)
	}
}

// finishRequest removes a request that is not queued, and gives err to its waiters.
func (l *leader) finishRequest(r *request, err error) {
	if r.permit != nil {
		l.limiter.Cancel(r.permit)
	}
	delete(l.requests, r.vaultHash)
	l.notifyWaiters(r, err)
}

func (l *leader) notifyWaiters(r *request, err error) {
	if _, isRefusal := errors.AsType[*apiserver.Refusal](err); isRefusal {
		l.counters.RefusedRequests += uint64(r.waiters.countWaiters())
	}
	r.waiters.notifyWaiters(err)
}

func (l *leader) listRequests() []*request {
	return slices.SortedFunc(maps.Values(l.requests), func(a, b *request) int { return cmp.Compare(a.sequence, b.sequence) })
}

func (l *leader) cancelRequests() {
	for _, r := range l.listRequests() {
		eventloop.StopTimer(r.timer)
		if r.session != nil {
			eventloop.StopTimer(r.session.approvalTimer)
		}
		r.waiters.notifyWaiters(apiserver.ErrNotLeader)
	}
}

// refuseWaitersIfUnavailable tells all clients the reason as soon as sessions cannot open any more.
// Open sessions continue, and a retry joins them.
func (l *leader) refuseWaitersIfUnavailable() {
	refusal := l.checkAdmission()
	if refusal != nil && !l.wasRefusing {
		l.logger.Info("no session can open", "reason", refusal.Message)
		for _, r := range l.listRequests() {
			l.notifyWaiters(r, refusal)
		}
	}
	l.wasRefusing = refusal != nil
}

// openSessions admits queued requests up to the limit. While a failure is suspected it applies the lowest
// limit, because most new sessions would become disputes. See journal/admission.md.
func (l *leader) openSessions() {
	for l.queue.Count() > 0 && l.limiter.HasCapacity() && l.pool.checkSettled() && (!l.pool.drawsOverdueMembers || l.limiter.CountActive() < admission.MinLimit) {
		r, _ := l.queue.Pop()
		r.entry = nil
		if r.waiters.countWaiters() == 0 && l.loop.Now() >= r.expiry {
			l.finishRequest(r, nil)
		} else if err := l.proposeOpen(r); err != nil {
			l.finishRequest(r, err)
		}
	}
}

// proposeOpen starts the request's next attempt. startSession continues it once the record is applied.
func (l *leader) proposeOpen(r *request) error {
	if refusal := l.checkAdmission(); refusal != nil {
		return refusal
	}
	vault, err := l.getView().GetVault(r.vaultHash)
	if err != nil {
		l.stopOnError(err)
		return err
	}
	if vault.IsIssued() {
		if err := l.checkDealers(vault); err != nil {
			return err
		}
	}
	open := vault.PlanOpen(r.curve)
	r.attemptCount++
	r.permit = l.limiter.Acquire(l.loop.Now())
	if r.firstDrawProof != nil && open.Generation == r.generation && open.Attempt == 0 {
		open.DrawProof = *r.firstDrawProof
		l.proposeProvenOpen(r, open)
	} else {
		l.loop.Offload(func() { open.ProveDraw(l.genesis.ClusterID, l.vrfKey) }, func() { l.proposeProvenOpen(r, open) })
	}
	return nil
}

func (l *leader) proposeProvenOpen(r *request, open *record.Open) {
	if l.isEnded {
		return
	}
	command := l.newCommand(open)
	if open.Generation == 0 {
		command.Owner = &r.owner
	}
	l.proposeCommand(command, func(_ uint64, err error) {
		if errors.Is(err, ledger.ErrNoCommittee) {
			err = newRefusal(keyforgev1.Reason_REASON_TOO_FEW_OPERATORS, unavailableRetryDelay, "%v", err)
		}
		if err != nil && !l.isEnded {
			l.finishRequest(r, convertError(err))
		}
	})
}

// checkDealers refuses a reshare for which too few of the current holders are reachable.
func (l *leader) checkDealers(vault *ledger.Vault) error {
	current, err := l.getView().GetSession(vault.GetCurrentGeneration().OpenIndex)
	if err != nil {
		l.stopOnError(err)
		return err
	}
	unreachable := l.pool.listUnreachable(current.Members)
	if dealerCount := len(current.Members) - len(unreachable); dealerCount < int(l.genesis.Threshold) {
		return newRefusal(keyforgev1.Reason_REASON_TOO_FEW_OPERATORS, unavailableRetryDelay,
			"%d holders of the key are reachable, a reshare needs %d; unreachable or removed: %s", dealerCount, l.genesis.Threshold, statustext.FormatNames(unreachable))
	}
	return nil
}

// reopenRequest queues a request again after its session was aborted for reason, or ends it.
func (l *leader) reopenRequest(r *request, reason string) {
	l.limiter.Cancel(r.permit)
	r.permit, r.session, r.lastFailure = nil, nil, reason
	switch {
	case r.attemptCount >= maxAttemptCount:
		l.finishRequest(r, newRefusal(keyforgev1.Reason_REASON_TOO_FEW_OPERATORS, unavailableRetryDelay,
			"%d sessions in a row were aborted, the last because %s", r.attemptCount, reason))
	case r.attemptCount == 1:
		l.enqueueRequest(r)
	default:
		r.timer = l.loop.Schedule(minReopenDelay<<(r.attemptCount-2), func() {
			l.enqueueRequest(r)
			l.openSessions()
		})
	}
}
