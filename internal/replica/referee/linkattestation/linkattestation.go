// Package linkattestation collects the operators' signed statements that they have stored a tenant's highest link.
// The tenant's client verifies them, so it need not trust the replicas to have delivered that link. It also relays
// the statements from which a joining operator learns the earlier links.
package linkattestation

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const (
	// queryInterval separates the repetitions of a query, and the rounds of one tenant.
	queryInterval = 200 * time.Millisecond
	// roundTimeout limits the wait for operators that are disconnected, slow, or lack the link.
	roundTimeout = 2 * time.Second
	// maxNewRoundCount bounds the rounds of all tenants that have neither ended nor repeated their query. Counting the
	// older ones would let silent operators delay a replacement by roundTimeout for every 16 other tenants.
	maxNewRoundCount = 16
)

// Requested is the event that asks for attestations of the highest link of Tenant.
type Requested struct {
	Tenant string
	Nonce  protocol.Digest
	Done   func(Result, error)
}

// Result holds the unverified attestations of one round.
type Result struct {
	// NonceProof leads from Requested.Nonce to the root that the operators have signed.
	NonceProof []protocol.Digest
	// Signatures is indexed by the operators' signing keys. The receiver must not modify it.
	Signatures map[signature.PublicKey]signature.Signature
	// Operators is the registry at the start of the round, whose active and retiring admissions the
	// signatures bind.
	Operators []*state.Operator
}

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	GetEnrollment(tenant string) (*state.Enrollment, error)
	GetRegistry() *state.Registry
}

// round serves all of a tenant's requests that preceded it, so their number does not multiply the operators' work.
type round struct {
	requests    []Requested
	nonceProofs [][]protocol.Digest
	operators   []*state.Operator
	// query is sent first, and repeatedQuery, which also lists the pool, afterwards.
	query, repeatedQuery *message.LinkQuery
	signatures           map[signature.PublicKey]signature.Signature
	// awaited holds the connected operators that have not answered.
	awaited  map[signature.PublicKey]bool
	deadline time.Duration
	timer    eventloop.Timer
	// hasApprovers makes the round wait for disconnected operators too, because the client needs nearly all.
	hasApprovers bool
	// isNew is set while the round counts toward maxNewRoundCount.
	isNew bool
}

type collector struct {
	*machine.Scope
	machine.Reader[Ledger]
	// rounds is indexed by LinkQuery.NonceRoot.
	rounds map[protocol.Digest]*round
	// queued has an entry from a tenant's first request until queryInterval after the end of its round.
	queued map[string][]Requested
	// waitingTenants lists those whose next round waits for newRoundCount to fall.
	waitingTenants []string
	newRoundCount  int
}

// Start starts the machine of every replica.
func Start(scope *machine.Scope) {
	c := &collector{Scope: scope, Reader: machine.NewReader(scope, func(view *ledger.View) Ledger { return view }),
		rounds: make(map[protocol.Digest]*round), queued: make(map[string][]Requested)}
	machine.HandleEvent(scope, func(request Requested) {
		queued, isBusy := c.queued[request.Tenant]
		c.queued[request.Tenant] = append(queued, request)
		if !isBusy {
			c.enqueueRound(request.Tenant)
		}
	})
	machine.HandleMessage(scope, machine.RoleOperator, c.handleAttestation)
}

func (c *collector) enqueueRound(tenant string) {
	if len(c.queued[tenant]) == 0 {
		delete(c.queued, tenant)
		return
	}
	c.waitingTenants = append(c.waitingTenants, tenant)
	c.startWaitingRounds()
}

func (c *collector) startWaitingRounds() {
	for c.newRoundCount < maxNewRoundCount && len(c.waitingTenants) > 0 {
		tenant := c.waitingTenants[0]
		c.waitingTenants = c.waitingTenants[1:]
		c.startRound(tenant)
	}
}

func (c *collector) releaseNewRound(r *round) {
	if r.isNew {
		r.isNew = false
		c.newRoundCount--
		c.startWaitingRounds()
	}
}

func (c *collector) startRound(tenant string) {
	r := &round{requests: c.queued[tenant], deadline: c.Now() + roundTimeout,
		signatures: make(map[signature.PublicKey]signature.Signature), awaited: make(map[signature.PublicKey]bool)}
	c.queued[tenant] = nil
	if err := c.prepareQuery(tenant, r); err != nil {
		c.respondToRequests(r, err)
		return
	}
	c.rounds[r.query.NonceRoot], r.isNew = r, true
	c.newRoundCount++
	c.sendQueries(r, r.query)
}

func (c *collector) prepareQuery(tenant string, r *round) error {
	// The last leaf keeps another tenant's round from having the same root.
	leaves := make([]protocol.Digest, len(r.requests)+1)
	for index, request := range r.requests {
		leaves[index] = request.Nonce
	}
	if err := c.ReadRandom(leaves[len(r.requests)][:]); err != nil {
		return err
	}
	enrollment, err := c.GetView().GetEnrollment(tenant)
	if err != nil {
		return err
	}
	if enrollment.Chain == nil || enrollment.Chain.Latest == nil {
		return refusal.New(refusal.Rejected, "tenant %s has no link above link 0", tenant)
	}
	r.query = &message.LinkQuery{RootDigest: enrollment.Chain.Root.ComputeDigest(c.Genesis.ClusterID),
		Sequence: enrollment.Chain.Latest.Sequence}
	r.hasApprovers = enrollment.Chain.Latest.Policy != nil
	r.query.NonceRoot, r.nonceProofs = protocol.BuildApprovalTree(leaves)
	r.operators = c.GetView().GetRegistry().Operators
	var pool []signature.PublicKey
	for _, operator := range r.operators[len(c.Genesis.Operators):] {
		if !operator.IsRemoved() {
			pool = append(pool, operator.SigningKey)
		}
	}
	r.query.PoolDigest = protocol.ComputePoolDigest(pool)
	r.repeatedQuery = new(*r.query)
	r.repeatedQuery.Pool = pool
	return nil
}

// sendQueries repeats itself until the round ends, because an operator is silent until it has copied the link.
func (c *collector) sendQueries(r *round, query *message.LinkQuery) {
	if c.Now() >= r.deadline {
		c.finishRound(r)
		return
	}
	clear(r.awaited)
	for _, operator := range c.listUnattestedOperators(r) {
		if c.IsConnected(operator) {
			r.awaited[operator] = true
			c.Send(operator, query)
		}
	}
	r.timer = c.Schedule(queryInterval, func() {
		c.sendQueries(r, r.repeatedQuery)
		c.releaseNewRound(r)
	})
}

func (c *collector) listUnattestedOperators(r *round) (keys []signature.PublicKey) {
	for _, operator := range r.operators {
		if _, isAttested := r.signatures[operator.SigningKey]; !isAttested && !operator.IsRemoved() {
			keys = append(keys, operator.SigningKey)
		}
	}
	return keys
}

func (c *collector) handleAttestation(from machine.Peer, attestation *message.LinkAttestation) {
	r := c.rounds[attestation.NonceRoot]
	if r == nil || !r.awaited[from.Key] {
		return
	}
	delete(r.awaited, from.Key)
	r.signatures[from.Key] = attestation.Signature
	if len(r.awaited) == 0 && (!r.hasApprovers && len(r.signatures) >= int(c.Genesis.Threshold) ||
		len(c.listUnattestedOperators(r)) <= c.Genesis.GetMaxUnattestedCount()) {
		c.finishRound(r)
	}
}

func (c *collector) finishRound(r *round) {
	eventloop.StopTimer(r.timer)
	delete(c.rounds, r.query.NonceRoot)
	c.respondToRequests(r, nil)
	c.releaseNewRound(r)
}

func (c *collector) respondToRequests(r *round, err error) {
	for index, request := range r.requests {
		var result Result
		if err == nil {
			result = Result{NonceProof: r.nonceProofs[index], Signatures: r.signatures, Operators: r.operators}
		}
		c.Defer(func() { request.Done(result, err) })
	}
	tenant := r.requests[0].Tenant
	c.Schedule(queryInterval, func() { c.enqueueRound(tenant) })
}
