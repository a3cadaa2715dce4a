package operator

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/session/delegation"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func (n *Node) handleWorkerList(replica int, list *message.WorkerList) {
	if int(list.Replica) == replica {
		n.workers.ReplaceList(replica, list.Workers, n.loop.Now())
		n.expireWorkers()
	}
}

// expireWorkers closes the links to workers that are no longer listed.
func (n *Node) expireWorkers() {
	if n.workers.RemoveExpired(n.loop.Now()); !n.workers.IsEmpty() {
		n.workerTimer.RestartTimer(n.loop, delegation.Lifetime, n.expireWorkers)
	}
}

// handleWorkerMessage takes only a runner's messages, and only while the worker's replica could send them itself.
func (n *Node) handleWorkerMessage(from signature.PublicKey, received message.Message) {
	n.workers.RemoveExpired(n.loop.Now())
	switch received.(type) {
	case *message.DealRequest, *message.DisputeUpdate:
		if replica := n.workers.FindReplica(from); replica >= 0 && n.stream.checkReplica(replica) == nil {
			n.host.deliverMessage(delivery{from: from, message: received})
		}
	}
}
