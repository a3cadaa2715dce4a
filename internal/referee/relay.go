package referee

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/admission"
	"github.com/fuller-keyforge/keyforge/internal/replication"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// relayCheckInterval separates the read barriers by which a follower with relayed requests
// confirms that it still reaches the leader and applies its records.
const relayCheckInterval = 500 * time.Millisecond

// requestRelay is a follower's side of relayed key requests. The leader exchanges two small messages
// per request, and the follower serves the client from its own ledger.
type requestRelay struct {
	*Node
	// pending holds the callback of each request by its ID.
	pending map[uint64]func(error)
	// unapplied holds the responses whose LedgerSize the local ledger has not reached.
	unapplied  []*message.KeyResponse
	isChecking bool
}

func newRequestRelay(n *Node) *requestRelay {
	return &requestRelay{Node: n, pending: make(map[uint64]func(error))}
}

// relayRequest is submitRequest on a replica that does not lead.
func (r *requestRelay) relayRequest(tenantKey signature.PublicKey, submitted *request, done func(error)) (cancel func()) {
	var random [8]byte
	err := apiserver.ErrNotLeader
	if r.leadership.Leader != 0 && !r.isStopped {
		err = r.readRandom(random[:])
	}
	if err != nil {
		done(err)
		return func() {}
	}
	id, leaderKey := binary.BigEndian.Uint64(random[:]), r.genesis.Referees[r.leadership.Leader-1].Key
	r.pending[id] = done
	r.scheduleCheck()
	open := &record.Open{VaultHash: submitted.vaultHash, Generation: submitted.generation, Curve: submitted.curve}
	r.loop.Offload(func() { open.ProveDraw(r.genesis.ClusterID, r.vrfKey) }, func() {
		if r.pending[id] != nil {
			r.sendMessage(leaderKey, &message.KeyRequest{ID: id, TenantKey: tenantKey, Tenant: submitted.owner.Tenant, VaultID: submitted.owner.VaultID,
				Generation: open.Generation, Curve: open.Curve, IsBulk: submitted.priority == admission.PriorityBulk, DrawProof: open.DrawProof})
		}
	})
	return func() {
		if r.pending[id] != nil {
			delete(r.pending, id)
			r.sendMessage(leaderKey, &message.KeyCancellation{ID: id})
		}
	}
}

func (r *requestRelay) scheduleCheck() {
	if r.isChecking || len(r.pending) == 0 {
		return
	}
	r.isChecking = true
	r.loop.Schedule(relayCheckInterval, func() {
		r.RequestReadBarrier(func(err error) {
			if r.isChecking = false; err != nil {
				r.failRequests(err)
			}
			r.scheduleCheck()
		})
	})
}

func (r *requestRelay) handleResponse(response *message.KeyResponse) {
	switch response.Result {
	case message.KeyResultIssued:
		r.unapplied = append(r.unapplied, response)
		r.finishAppliedRequests()
	case message.KeyResultRefused:
		retryAfter := time.Duration(response.RetryAfterMs) * time.Millisecond
		r.finishRequest(response.ID, newRefusal(keyforgev1.Reason(response.Reason), retryAfter, "%s", response.Message))
	default:
		r.finishRequest(response.ID, apiserver.ErrNotLeader)
	}
}

func (r *requestRelay) finishAppliedRequests() {
	for len(r.unapplied) > 0 && r.unapplied[0].LedgerSize <= r.getView().Size {
		id := r.unapplied[0].ID
		r.unapplied = r.unapplied[1:]
		r.counters.RelayedKeys++
		r.finishRequest(id, nil)
	}
}

func (r *requestRelay) finishRequest(id uint64, err error) {
	if done := r.pending[id]; done != nil {
		delete(r.pending, id)
		done(err)
	}
}

func (r *requestRelay) failRequests(err error) {
	r.unapplied = nil
	for _, id := range slices.Sorted(maps.Keys(r.pending)) {
		r.finishRequest(id, err)
	}
}

// resetRelay ends the relayed requests whose messages the change of a link to peer may have lost.
// Both ends of the link observe the change.
func (n *Node) resetRelay(peer replication.ReplicaID) {
	if peer == n.leadership.Leader {
		n.relay.failRequests(apiserver.ErrNotLeader)
	} else if n.leader != nil {
		for _, id := range slices.Sorted(maps.Keys(n.leader.relayed[peer-1])) {
			n.cancelKeyRequest(peer, id)
			// The follower may have sent the request after it observed the change.
			n.sendMessage(n.genesis.Referees[peer-1].Key, &message.KeyResponse{ID: id})
		}
	}
}

// handleKeyRequest is the leader's side of a relayed request.
func (n *Node) handleKeyRequest(from replication.ReplicaID, received *message.KeyRequest) {
	l, follower := n.leader, n.genesis.Referees[from-1].Key
	if l == nil {
		n.sendMessage(follower, &message.KeyResponse{ID: received.ID})
		return
	}
	owner := ledger.Owner{Tenant: received.Tenant, VaultID: received.VaultID}
	submitted := &request{vaultHash: n.computeVaultHash(owner), owner: owner, generation: received.Generation, curve: received.Curve,
		firstDrawProof: &received.DrawProof}
	if received.IsBulk {
		submitted.priority = admission.PriorityBulk
	}
	isFinished := false
	cancel := n.submitRequest(received.TenantKey, submitted, func(err error) {
		isFinished = true
		delete(l.relayed[from-1], received.ID)
		response := &message.KeyResponse{ID: received.ID, LedgerSize: n.getView().Size}
		if refusal, isRefusal := errors.AsType[*apiserver.Refusal](err); isRefusal {
			response.Result, response.Reason = message.KeyResultRefused, uint8(refusal.Reason)
			response.Message, response.RetryAfterMs = refusal.Message, uint32(refusal.RetryAfter.Milliseconds())
		} else if err == nil {
			response.Result = message.KeyResultIssued
		}
		n.sendMessage(follower, response)
	})
	if !isFinished {
		l.relayed[from-1][received.ID] = cancel
	}
}

func (n *Node) cancelKeyRequest(from replication.ReplicaID, id uint64) {
	if l := n.leader; l != nil && l.relayed[from-1][id] != nil {
		l.relayed[from-1][id]()
		delete(l.relayed[from-1], id)
	}
}
