// Package relay passes key requests from followers to the leader. The leader exchanges two small messages
// per request, and the follower serves the client from its own ledger.
package relay

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// relayCheckInterval separates the read barriers by which a follower with relayed requests
// confirms that it still reaches the leader and applies its records.
const relayCheckInterval = 500 * time.Millisecond

var relayedKeysMetric = machine.NewMetric("referee_relayed_keys_total",
	"Relayed requests that this follower completed with a new key.")

type client struct {
	*Context
	// pending holds the requests by their IDs, and idByRequest is its inverse.
	pending     map[uint64]*machine.KeyRequest
	idByRequest map[*machine.KeyRequest]uint64
	// unapplied holds the responses whose LedgerSize the local ledger has not reached.
	unapplied  []*message.KeyResponse
	isChecking bool
	// leader is the recipient of all pending requests. GetLeader has changed already when LeadershipChanged ends them.
	leader signature.PublicKey
}

// StartClient starts the machine of every replica.
func StartClient(c *Context) {
	r := &client{Context: c, pending: make(map[uint64]*machine.KeyRequest),
		idByRequest: make(map[*machine.KeyRequest]uint64)}
	machine.HandleEvent(c, r.relayRequest)
	machine.HandleEvent(c, r.cancelRequest)
	machine.HandleEvent(c, func(machine.Committed) { r.finishAppliedRequests() })
	machine.HandleEvent(c, func(machine.LeadershipChanged) { r.withdrawRequests(refusal.ErrNotLeader) })
	machine.HandleEvent(c, func(event machine.Connected) { r.handleLinkChange(event.Peer) })
	machine.HandleEvent(c, func(event machine.Disconnected) { r.handleLinkChange(event.Peer) })
	machine.HandleMessage(c, machine.RoleReplica, r.handleResponse)
	machine.HandleMessage(c, machine.RoleReplica, r.refuseUnlessLeading)
	machine.HandleStop(c, func() { r.failRequests(refusal.ErrNotLeader) })
}

func (r *client) relayRequest(request KeyRequested) {
	var random [8]byte
	err := refusal.ErrNotLeader
	if leader, hasLeader := r.GetLeader(); hasLeader {
		r.leader = r.Genesis.Referees[leader].Key
		err = r.ReadRandom(random[:])
	}
	if err != nil {
		r.Respond(request.Done, err)
		return
	}
	id := binary.BigEndian.Uint64(random[:])
	r.pending[id], r.idByRequest[request.KeyRequest] = request.KeyRequest, id
	r.scheduleCheck()
	open := &record.Open{VaultHash: request.VaultHash, Generation: request.Generation}
	vrfKey := r.GetVRFKey(r.GetView().GetSize())
	r.Offload(func() { open.ProveDraw(r.Genesis.ClusterID, vrfKey) }, func() {
		if r.pending[id] != nil {
			r.Send(r.leader, &message.KeyRequest{
				ID: id, TenantKey: request.TenantKey, Tenant: request.Owner.Tenant, VaultID: request.Owner.VaultID,
				Generation: open.Generation, KeyType: request.KeyType, IsBulk: request.Priority == scheduler.PriorityBulk,
				DrawProof: open.DrawProof,
			})
		}
	})
}

func (r *client) cancelRequest(event machine.KeyCanceled) {
	if id, found := r.idByRequest[event.KeyRequest]; found {
		r.removeRequest(id)
		r.Send(r.leader, &message.KeyCancellation{ID: id})
	}
}

// removeRequest returns nil if no request with id is pending.
func (r *client) removeRequest(id uint64) *machine.KeyRequest {
	request := r.pending[id]
	delete(r.pending, id)
	delete(r.idByRequest, request)
	return request
}

// handleLinkChange ends the requests whose messages the change may have lost. Both ends of a link observe it.
func (r *client) handleLinkChange(peer machine.Peer) {
	if peer.Role == machine.RoleReplica && r.IsLeader(peer.Index) {
		r.failRequests(refusal.ErrNotLeader)
	}
}

func (r *client) refuseUnlessLeading(from machine.Peer, request *message.KeyRequest) {
	if !r.IsLeader(r.ReplicaIndex) {
		r.Send(from.Key, &message.KeyResponse{ID: request.ID, Result: message.KeyResultNotLeader})
	}
}

func (r *client) scheduleCheck() {
	if r.isChecking || len(r.pending) == 0 {
		return
	}
	r.isChecking = true
	r.Schedule(relayCheckInterval, func() {
		r.RequestReadBarrier(func(err error) {
			r.isChecking = false
			if err != nil {
				r.withdrawRequests(err)
			}
			r.scheduleCheck()
		})
	})
}

func (r *client) handleResponse(from machine.Peer, response *message.KeyResponse) {
	if !r.IsLeader(from.Index) || r.pending[response.ID] == nil {
		return
	}
	switch response.Result {
	case message.KeyResultIssued:
		r.unapplied = append(r.unapplied, response)
		r.finishAppliedRequests()
	case message.KeyResultRefused:
		r.finishRequest(response.ID, &response.Refusal)
	default:
		r.finishRequest(response.ID, refusal.ErrNotLeader)
	}
}

func (r *client) finishAppliedRequests() {
	for len(r.unapplied) > 0 && r.unapplied[0].LedgerSize <= r.GetView().GetSize() {
		id := r.unapplied[0].ID
		r.unapplied = r.unapplied[1:]
		if request := r.pending[id]; request != nil {
			r.finishRequest(id, r.confirmIssue(request))
		}
	}
}

// confirmIssue checks the leader's response against the local ledger.
func (r *client) confirmIssue(request *machine.KeyRequest) error {
	vault, err := r.GetView().GetVault(r.ComputeVaultHash(request.Owner))
	if err != nil {
		r.ReportFailure(err)
		return err
	}
	if uint64(len(vault.Generations)) <= uint64(request.Generation) {
		return refusal.New(refusal.NoQuorum, "the leader reported generation %d, which the ledger lacks", request.Generation)
	}
	r.RecordMetric(relayedKeysMetric, 1)
	return nil
}

func (r *client) finishRequest(id uint64, err error) {
	if request := r.removeRequest(id); request != nil {
		r.Respond(request.Done, err)
	}
}

// withdrawRequests is failRequests for a link that may stay open, on which the leader would keep the requests.
func (r *client) withdrawRequests(err error) {
	for _, id := range slices.Sorted(maps.Keys(r.pending)) {
		r.Send(r.leader, &message.KeyCancellation{ID: id})
	}
	r.failRequests(err)
}

func (r *client) failRequests(err error) {
	r.unapplied = nil
	for _, id := range slices.Sorted(maps.Keys(r.pending)) {
		r.finishRequest(id, err)
	}
}
