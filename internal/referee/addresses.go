package referee

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// publishAddresses passes on a change of the addresses that the ledger holds.
func (n *Node) publishAddresses() {
	if registry := n.getView().Registry; n.options.OnDirectory != nil && !slices.Equal(n.addresses, registry.Addresses) {
		n.addresses = registry.Addresses
		n.options.OnDirectory(newDirectory(n.genesis, registry, false))
		n.relayDirectoryToAll()
	}
}

// relayDirectory makes a follower tell an operator or coordinator which nodes have moved. The peer's
// configuration may name an old address of the leader, from which it then cannot learn the new one.
func (n *Node) relayDirectory(peer signature.PublicKey) {
	registry := n.getView().Registry
	isFollower := n.leadership.Leader != 0 && n.leadership.Leader != n.id
	if isFollower && len(registry.Addresses) > 0 && n.connected[peer] && n.findReplica(peer) == 0 {
		n.sendMessage(peer, newDirectory(n.genesis, registry, protocol.FindParty(n.genesis.Coordinators, peer) >= 0))
	}
}

func (n *Node) relayDirectoryToAll() {
	for _, coordinator := range n.genesis.Coordinators {
		n.relayDirectory(coordinator.Key)
	}
	for _, operator := range n.getView().Registry.Operators {
		n.relayDirectory(operator.SigningKey)
	}
}
