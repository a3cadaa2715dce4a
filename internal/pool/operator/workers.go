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
		n.stream.handleRelayChange()
	}
}

// expireWorkers closes the links to workers that are no longer listed.
func (n *Node) expireWorkers() {
	if n.workers.RemoveExpired(n.loop.Now()); !n.workers.IsEmpty() {
		n.workerTimer.RestartTimer(n.loop, delegation.Lifetime, n.expireWorkers)
	}
}

// findWorker returns the worker to which replica has given duty, if the operator has a link to it.
func (n *Node) findWorker(replica int, duty message.Duty) (worker signature.PublicKey, found bool) {
	if worker, found = n.workers.FindWorker(replica, duty); found && n.isConnected[worker] {
		return worker, true
	}
	return signature.PublicKey{}, false
}

// handleWorkerMessage takes only the messages of a runner and of a duty, and only
// while the worker's replica could send them itself.
func (n *Node) handleWorkerMessage(from signature.PublicKey, received message.Message) {
	n.workers.RemoveExpired(n.loop.Now())
	replica := n.workers.FindReplica(from)
	if replica < 0 {
		return
	}
	switch received := received.(type) {
	case *message.DealRequest, *message.DisputeUpdate, *message.DisputeQuery, *message.DealingAuditRequest:
		if n.stream.checkReplica(replica) == nil {
			n.host.deliverMessage(delivery{from: from, message: received})
		}
	case *message.CertifiedOutcomeBatch:
		n.stream.handleRelayedBatch(from, received)
	case *message.SegmentPiece:
		n.witness.HandleRelayedPiece(replica, from, received)
	case *message.PadCommitmentRequest, *message.PadRecipientList, *message.PadDelivery:
		n.handlePadMessage(replica, from, received)
	case *message.OutcomeReferral:
		n.stream.handleReferral(from, received)
	}
}
