package relay

import (
	"errors"
	"maps"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

type server struct {
	*Context
	// pending holds the relayed requests, by the follower's index in the genesis and the ID.
	pending [protocol.RefereeCount]map[uint64]*machine.KeyRequest
}

// StartServer starts the leader's machine.
func StartServer(c *Context) {
	s := &server{Context: c}
	for index := range s.pending {
		s.pending[index] = make(map[uint64]*machine.KeyRequest)
	}
	machine.HandleEvent(c, func(event machine.Connected) { s.handleLinkChange(event.Peer) })
	machine.HandleEvent(c, func(event machine.Disconnected) { s.handleLinkChange(event.Peer) })
	machine.HandleMessage(c, machine.RoleReplica, s.handleRequest)
	machine.HandleMessage(c, machine.RoleReplica, func(from machine.Peer, m *message.KeyCancellation) {
		s.cancelRequest(from, m.ID)
	})
}

func (s *server) handleRequest(from machine.Peer, received *message.KeyRequest) {
	owner := log.Owner{Tenant: received.Tenant, VaultID: received.VaultID}
	request := &machine.KeyRequest{
		TenantKey: received.TenantKey, Owner: owner, VaultHash: s.ComputeVaultHash(owner),
		Generation: received.Generation, KeyType: received.KeyType, FirstDrawProof: &received.DrawProof,
		Done: func(err error) { s.sendResponse(from, received.ID, err) },
	}
	if received.IsBulk {
		request.Priority = scheduler.PriorityBulk
	}
	s.pending[from.Index][received.ID] = request
	s.Publish(machine.KeyRequested{KeyRequest: request})
}

func (s *server) sendResponse(to machine.Peer, id uint64, err error) {
	delete(s.pending[to.Index], id)
	response := &message.KeyResponse{ID: id, LedgerSize: s.GetView().GetSize()}
	if refused, isRefusal := errors.AsType[*refusal.Error](err); isRefusal {
		response.Result, response.Refusal = message.KeyResultRefused, *refused
	} else if err == nil {
		response.Result = message.KeyResultIssued
	}
	s.Send(to.Key, response)
}

func (s *server) cancelRequest(from machine.Peer, id uint64) {
	if request := s.pending[from.Index][id]; request != nil {
		delete(s.pending[from.Index], id)
		s.Publish(machine.KeyCanceled{KeyRequest: request})
	}
}

// handleLinkChange ends the requests whose messages the change may have lost.
func (s *server) handleLinkChange(peer machine.Peer) {
	if peer.Role != machine.RoleReplica {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(s.pending[peer.Index])) {
		s.cancelRequest(peer, id)
		// The follower may have sent the request after it observed the change.
		s.Send(peer.Key, &message.KeyResponse{ID: id, Result: message.KeyResultNotLeader})
	}
}
