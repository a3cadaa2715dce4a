package pool

import (
	"encoding/binary"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// NewDirectory lists the nodes that have moved and, with includeOperators, the operators that may connect.
func NewDirectory(genesis *protocol.Genesis, registry *state.Registry, includeOperators bool) *message.Directory {
	directory := new(message.Directory)
	for _, moved := range registry.Addresses {
		for _, parties := range [...][]protocol.Party{genesis.Referees, genesis.Coordinators} {
			for _, party := range parties {
				if party.Name == moved.Node {
					directory.Endpoints = append(directory.Endpoints, message.Endpoint{Key: party.Key, Address: moved.Address})
				}
			}
		}
	}
	if includeOperators {
		for _, operator := range registry.Operators {
			if !operator.IsRemoved() {
				directory.Operators = append(directory.Operators, operator.SigningKey)
			}
		}
	}
	digest := protocol.ComputeDigest("directory", wire.Encode(directory))
	directory.Revision = binary.BigEndian.Uint64(digest[:]) | 1
	return directory
}

type directoryRelay struct{ *Context }

// StartDirectoryRelay starts the machine by which a follower tells operators and coordinators which nodes have moved.
// A peer's configuration may name an old address of the leader, from which it then cannot learn the new one.
func StartDirectoryRelay(c *Context) {
	r := directoryRelay{c}
	machine.HandleEvent(c, func(machine.AddressesChanged) { r.broadcastDirectory() })
	machine.HandleEvent(c, func(machine.LeadershipChanged) { r.broadcastDirectory() })
	machine.HandleEvent(c, func(peer machine.Connected) { r.sendDirectory(peer.Key, peer.Role) })
}

func (r directoryRelay) sendDirectory(peer signature.PublicKey, role machine.Role) {
	registry := r.GetView().GetRegistry()
	leader, isKnown := r.GetLeader()
	isFollower := isKnown && leader != r.ReplicaIndex
	if isFollower && len(registry.Addresses) > 0 && r.IsConnected(peer) && role != machine.RoleReplica {
		r.Send(peer, NewDirectory(r.Genesis, registry, role == machine.RoleCoordinator))
	}
}

func (r directoryRelay) broadcastDirectory() {
	for _, coordinator := range r.Genesis.Coordinators {
		r.sendDirectory(coordinator.Key, machine.RoleCoordinator)
	}
	for _, operator := range r.GetView().GetRegistry().Operators {
		r.sendDirectory(operator.SigningKey, machine.RoleOperator)
	}
}
