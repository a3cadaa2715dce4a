package replication

import (
	"fmt"
	"strings"
)

// divergence is the evidence that the local state differs from that of the peers. Raft cannot detect that.
type divergence struct {
	// conflicting holds the peers that report another state, and restartTerm is that of the latest lossy recovery.
	conflicting []ReplicaID
	restartTerm uint64
	// cause is set once the replica has withdrawn. It then stays in phaseRejoining until a lossy recovery or a restart.
	cause error
}

// SetConflictingPeers reports the peers whose states contradict the local one, each by its own word, and the
// RestartTerm of the latest recovery that the state records. With QuorumSize of them, the replica withdraws.
func (n *Node) SetConflictingPeers(ids []ReplicaID, restartTerm uint64) {
	n.divergence.conflicting, n.divergence.restartTerm = ids, max(n.divergence.restartTerm, restartTerm)
}

// detectDivergence reports whether the replica must withdraw. It ignores a peer that has not taken part in the latest
// recovery, which may hold the abandoned branch.
func (n *Node) detectDivergence() bool {
	d := &n.divergence
	restartTerm := d.restartTerm
	if logTerm := n.applied.Index >> restartIndexShift; logTerm > 0 {
		// A recovery that is repeated on running replicas records a later term than the one in which their log started.
		restartTerm = min(restartTerm, logTerm)
	}
	var names []string
	for _, id := range d.conflicting {
		if p := n.getPeer(id); p != nil && p.appliedIndex >= restartTerm<<restartIndexShift {
			names = append(names, n.getName(id))
		}
	}
	if d.cause == nil && len(names) >= QuorumSize {
		d.cause = fmt.Errorf("%s has withdrawn, because its ledger differs from those of %s", n.getName(n.config.ID),
			strings.Join(names, ", "))
		n.config.Logger.Error("replica has diverged", "cause", d.cause)
	}
	return d.cause != nil
}

// withdrawReplica leaves Raft. The replica still answers polls and serves its log, which may hold the only copy of a
// committed entry.
func (n *Node) withdrawReplica() {
	n.raft, n.catchUp, n.rejoin.poll = nil, nil, nil
	for _, p := range n.peers {
		p.closeOutgoingTransfer()
		p.outgoingTransfer = nil
	}
	n.enterPhase(phaseRejoining)
	n.setLeadership(Leadership{Term: n.log.term})
}

func (n *Node) hasWithdrawn() bool { return n.divergence.cause != nil }
