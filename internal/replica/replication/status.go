package replication

import (
	"fmt"
	"math/bits"
	"strings"
)

// Status describes a replica.
type Status struct {
	Leadership
	// Running reports whether the replica has rejoined and takes part in Raft.
	Running bool
	// HasWithdrawn reports whether the replica has left Raft because its state has diverged.
	HasWithdrawn bool
	// IsInitialized is false from a restore, or a start with an empty disk, until the rejoin.
	IsInitialized bool
	// WaitingFor says in words why the replica cannot serve. It is empty if it can.
	WaitingFor string
	// AppliedIndex is zero while the replica has no complete state.
	AppliedIndex uint64
	LastIndex    uint64
	// LogBytes is the approximate size of the Raft log.
	LogBytes uint64
	// ExcludedPeerCount is the number of peers whose Raft messages the replica drops, because they were down.
	ExcludedPeerCount int
}

// GetStatus describes the replica.
func (n *Node) GetStatus() Status {
	return Status{
		Leadership:        n.leadership,
		Running:           n.phase == phaseRunning,
		HasWithdrawn:      n.hasWithdrawn() && n.rebuild == nil,
		IsInitialized:     n.log.initialized,
		WaitingFor:        n.describeWait(),
		AppliedIndex:      n.applied.Index,
		LastIndex:         n.log.lastIndex,
		LogBytes:          n.log.countBytes(),
		ExcludedPeerCount: bits.OnesCount8(uint8(n.exclusion.replicas | n.listExcludedReplicas())),
	}
}

func (n *Node) describeWait() string {
	if n.hasWithdrawn() && n.rebuild == nil && n.phase != phaseStopped {
		return n.divergence.cause.Error()
	}
	if n.sourceError != nil && n.phase != phaseStopped {
		return n.sourceError.Error()
	}
	switch n.phase {
	case phaseRejoining:
		return n.describeRejoin()
	case phaseCatchingUp:
		switch c := n.catchUp; {
		case n.rebuild != nil:
			return fmt.Sprintf("rebuilding the state from %s: %d of %d records", n.getName(n.rebuild.source.id),
				n.rebuild.size, n.rebuild.recovery.Checkpoint.Size)
		case c.source == nil:
			return "waiting for the disk to record the rejoin"
		case c.transfer != nil && !c.transfer.isConfirmed():
			return "waiting for two replicas to report the same state digest; start and upgrade the other replicas"
		case c.transfer != nil:
			return fmt.Sprintf("copying the state from %s: %d of %d MiB", n.getName(c.source.id), c.transfer.byteCount>>20,
				c.transfer.expected.byteCount>>20)
		default:
			return fmt.Sprintf("copying the log from %s: entry %d of %d", n.getName(c.source.id), c.previous.Index,
				c.target.Index)
		}
	case phaseRunning:
		if n.leadership.Leader != 0 {
			return ""
		}
		return n.describeElection()
	default:
		return "the replica is stopped"
	}
}

func (n *Node) describeElection() string {
	exclusionText := "was down, and may vote once another replica confirms its return" +
		n.describeUnreachable(n.peers, "; start one of %s, even with an empty disk")
	for _, p := range n.peers {
		if n.isReachable(p) && n.listExcludedReplicas().containsReplica(p.id) {
			return fmt.Sprintf("waiting for a leader: %s %s", n.getName(p.id), exclusionText)
		}
	}
	runningCount := 1 + n.countRunningPeers()
	text := fmt.Sprintf("waiting for a leader: %d of the %d replicas that an election needs are running and reachable%s",
		min(runningCount, QuorumSize), QuorumSize, n.describeUnreachable(n.peers, "; unreachable: %s"))
	if runningCount == QuorumSize { // Only the replica that has promised an exclusion knows whether it binds.
		text += "; if this persists, one of the three " + exclusionText
	}
	return text
}

func (n *Node) describeRejoin() string {
	if n.countRunningPeers() >= QuorumSize {
		return "waiting for the running replicas to elect a leader and commit this replica's rejoin"
	}
	if text := n.describeUnreachable(n.peers, "waiting for %s: "); text != "" {
		return text +
			"at the first start, and after three or more replicas have stopped, all five must compare their disks; " +
			"start the missing replicas, even with empty disks"
	}
	if n.rejoin.refused {
		return fmt.Sprintf("waiting for %d disks that hold this cluster's history, but only %d of %d do; "+
			"reattach the missing disks, or follow docs/disaster-recovery.md; a restored disk counts only after "+
			"`keyforge referee recover`",
			QuorumSize, n.rejoin.initializedCount, ReplicaCount)
	}
	return "comparing logs with the other replicas"
}

// describeUnreachable formats the names of the unreachable peers, or returns "" if there are none.
func (n *Node) describeUnreachable(peers []*peer, format string) string {
	var names []string
	for _, p := range peers {
		// Too few challengers complete no handshake. See recordChallenge.
		if !n.isReachable(p) && (!n.isChallenger(p) || n.answersChallenges && n.hasEnoughChallengers()) {
			names = append(names, n.getName(p.id))
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf(format, strings.Join(names, ", "))
}
