package replication

import (
	"math"
	"slices"
)

// Each repetition of a lossy recovery has a later RestartTerm, and a replica that runs ignores it. So replicas can
// start different logs. The one that a quorum shares continues. See journal/bugs/repeated-recovery-splits-logs.md.

// isAloneOnItsLog reports whether p has started a log that no other peer has, and has applied nothing since. The others
// accept no snapshot from it, so it completes no quorum.
func (n *Node) isAloneOnItsLog(p *peer) bool {
	restartTerm := p.appliedIndex >> restartIndexShift
	return p.appliedIndex == restartTerm<<restartIndexShift && !slices.ContainsFunc(n.peers, func(other *peer) bool {
		return other != p && other.appliedIndex>>restartIndexShift == restartTerm
	})
}

// hasRunningQuorumBefore reports whether enough peers run to commit entries by themselves, and have applied less than
// endIndex.
func (n *Node) hasRunningQuorumBefore(endIndex uint64) bool {
	count := 0
	for _, p := range n.peers {
		if n.isReachable(p) && p.phase == phaseRunning && p.appliedIndex < endIndex && !n.isAloneOnItsLog(p) {
			count++
		}
	}
	return count >= QuorumSize
}

func (n *Node) hasRunningQuorum() bool { return n.hasRunningQuorumBefore(math.MaxUint64) }

// isLogUnused reports whether the replica has applied nothing since its rebuild.
func (n *Node) isLogUnused() bool { return n.applied.Index == n.applied.Term<<restartIndexShift }

// abandonUnusedLog lets a running replica rejoin if a quorum continues an earlier log. Its own log can then hold no
// committed entry, but would outrank theirs in an election or a cold rejoin.
func (n *Node) abandonUnusedLog() {
	if !n.isLogUnused() || !n.hasRunningQuorumBefore(n.applied.Index) {
		return
	}
	n.config.Logger.Warn("a quorum continues an earlier log, so this replica rejoins", "term", n.applied.Term)
	n.withdrawReplica()
	n.rejoin, n.rebuild = rejoinState{}, &rebuild{isDetached: true, source: n.peers[0]}
	n.enterPhase(phaseCatchingUp)
	n.detachState(n.cancelRebuild)
}
