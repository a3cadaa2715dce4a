package referee

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/dispatch"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// FindPeer returns the role of the node with an identity key, removed operators included. It is safe outside the loop.
func (n *Node) FindPeer(key signature.PublicKey) (peer machine.Peer, found bool) {
	if index := protocol.FindParty(n.config.Genesis.Referees, key); index >= 0 {
		return machine.Peer{Key: key, Role: machine.RoleReplica, Index: index}, true
	}
	if operator := n.GetView().Registry.FindOperatorByKey(key); operator != nil {
		return machine.Peer{Key: key, Role: machine.RoleOperator, Operator: operator}, true
	}
	if index := protocol.FindParty(n.config.Genesis.Coordinators, key); index >= 0 {
		return machine.Peer{Key: key, Role: machine.RoleCoordinator, Index: index}, true
	}
	if index := n.workers.FindReplica(key); index >= 0 {
		return machine.Peer{Key: key, Role: machine.RoleWorker, Index: index}, true
	}
	return machine.Peer{Key: key}, false
}

// SetWorkers replaces the replica's separate workers, which delegations holds by name.
func (n *Node) SetWorkers(delegations map[string]protocol.Delegation) {
	n.router.DeliverEvent(dispatch.WorkersConfigured(delegations))
}

func getReplicaID(index int) replication.ReplicaID { return replication.ReplicaID(index + 1) }

// HandleConnect implements message.Handler.
func (n *Node) HandleConnect(key signature.PublicKey) {
	n.connected[key] = true
	peer, _ := n.FindPeer(key)
	if peer.Role == machine.RoleWorker {
		n.router.DeliverEvent(dispatch.WorkerLinkChanged{Key: key})
		return
	}
	if peer.Role == machine.RoleReplica {
		// The sample precedes this replica's vote, so a leader that has just started can check its clock.
		n.sendClockSample(peer.Index)
		n.replica.HandleConnect(getReplicaID(peer.Index))
	}
	if peer.Role == machine.RoleOperator && !peer.Operator.IsRemoved() {
		n.connectedOperators[key] = true
		n.replica.GetMonitor().SetOperatorCount(len(n.connectedOperators))
	}
	n.router.DeliverEvent(machine.Connected{Peer: peer})
}

// GetRoundTrip implements machine.Host.
func (n *Node) GetRoundTrip(operator signature.PublicKey) time.Duration {
	if n.options.GetRoundTrip == nil {
		return 0
	}
	return n.options.GetRoundTrip(operator)
}

// GetQueueSize implements machine.Host.
func (n *Node) GetQueueSize(operator signature.PublicKey) int {
	if n.options.GetQueueSize == nil {
		return 0
	}
	return n.options.GetQueueSize(operator)
}

// HandleDisconnect implements message.Handler.
func (n *Node) HandleDisconnect(key signature.PublicKey) {
	n.sender.DiscardMessages(key)
	delete(n.connected, key)
	delete(n.connectedOperators, key)
	n.replica.GetMonitor().SetOperatorCount(len(n.connectedOperators))
	peer, _ := n.FindPeer(key)
	if peer.Role == machine.RoleWorker {
		n.router.DeliverEvent(dispatch.WorkerLinkChanged{Key: key})
		return
	}
	if peer.Role == machine.RoleReplica {
		n.replica.HandleDisconnect(getReplicaID(peer.Index))
	}
	n.router.DeliverEvent(machine.Disconnected{Peer: peer})
}

// HandleMessage implements message.Handler. It ignores a message that the sender's role does not send.
func (n *Node) HandleMessage(from signature.PublicKey, received message.Message) {
	peer, found := n.FindPeer(from)
	isReplica := peer.Role == machine.RoleReplica
	if n.isStopped || !found || !n.chargeBudget(peer, received) {
		return
	}
	if replicated, isReplication := received.(*message.Replication); isReplication && isReplica {
		n.replica.HandleMessage(getReplicaID(peer.Index), replicated.Payload)
	} else {
		n.router.DeliverMessage(peer, received)
	}
}
