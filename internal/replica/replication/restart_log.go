package replication

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Each repetition of a recovery has a later RestartTerm, and a replica that runs ignores it. So replicas can
// start different logs. The one that a quorum shares continues. See journal/bugs/repeated-recovery-splits-logs.md.

// minLogDistance separates the start of a log from every index of an earlier one. It tells that start from an ordinary
// entry with the same ID, which follows its predecessor.
const minLogDistance = 1 << (restartIndexShift - 1)

// isLogStart reports whether a rebuild can start a log after this entry.
func (e EntryID) isLogStart() bool { return e.Term != 0 && e.Index == e.Term<<restartIndexShift }

// isLaterLogStart reports whether e starts a later log than the one that has index.
func (e EntryID) isLaterLogStart(index uint64) bool {
	return e.isLogStart() && index < e.Index-minLogDistance
}

// isOnLaterUnusedLog reports whether p has applied only the start of a log that is later than the replica's, or that
// its pending recovery would start.
func (n *Node) isOnLaterUnusedLog(p *peer) bool {
	applied := EntryID{Term: p.appliedIndex >> restartIndexShift, Index: p.appliedIndex}
	return (n.applied.Term != 0 || applied.Term == n.rejoin.recovery.RestartTerm) &&
		applied.isLaterLogStart(n.log.lastIndex)
}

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

func (n *Node) hasRunningQuorum() bool {
	return n.countRunningPeers() >= QuorumSize && n.hasRunningQuorumBefore(math.MaxUint64)
}

// isLogUnused reports whether the replica has applied nothing since its rebuild.
func (n *Node) isLogUnused() bool { return n.applied.isLogStart() && n.log.compacted == n.applied }

// abandonUnusedLog lets the replica rejoin if a quorum continues an earlier log. Its own log can then hold no
// committed entry, but would outrank theirs in an election or a cold rejoin.
func (n *Node) abandonUnusedLog() {
	if !n.isLogUnused() || !n.hasRunningQuorumBefore(n.applied.Index-minLogDistance) {
		return
	}
	n.config.Logger.Warn("a quorum continues an earlier log, so this replica rejoins", "term", n.applied.Term)
	n.withdrawReplica()
	n.rejoin, n.rebuild = rejoinState{}, &rebuild{isDetached: true, source: n.peers[0]}
	n.enterPhase(phaseCatchingUp)
	n.detachState(n.cancelRebuild)
}

// deferredRecovery is one that a running replica has received.
type deferredRecovery struct {
	Recovery
	startTick uint64
}

// followStalledRecovery lets a running replica become the third on the log of its deferredRecovery, if no leader has
// appeared. The rebuild must drop nothing: the replica has applied every command of its log, no peer has applied
// more of that, and the checkpoint extends the state.
func (n *Node) followStalledRecovery() {
	deferred := n.deferredRecovery
	if deferred.RestartTerm == 0 || n.tickCount < deferred.startTick || n.phase != phaseRunning ||
		n.leadership.Leader != 0 {
		return
	}
	rebuiltCount := 0
	for _, p := range n.peers {
		switch {
		case n.isReachable(p) && p.phase == phaseRunning && p.appliedIndex == deferred.getRestartEntryID().Index:
			rebuiltCount++
		case !n.isReachable(p) || p.appliedIndex > n.applied.Index:
			return
		}
	}
	if rebuiltCount != QuorumSize-1 || n.countRunningPeers() >= QuorumSize-1 {
		return
	}
	n.deferredRecovery = deferredRecovery{}
	hasApplied, err := n.hasAppliedAllCommands()
	if err != nil {
		n.stopOnError(fmt.Errorf("read the log: %w", err))
	} else if hasApplied && n.ValidateRecovery(deferred.Recovery) == nil {
		n.config.Logger.Warn("a recovery lacks a third replica, so this one rebuilds", "restart_term", deferred.RestartTerm)
		n.withdrawReplica()
		n.rejoin = rejoinState{recovery: deferred.Recovery}
		n.retryRejoin()
	}
}

// hasAppliedAllCommands reports whether no command follows the state in the log. A remainder beyond maxBytes counts as
// one.
func (n *Node) hasAppliedAllCommands() (bool, error) {
	const maxBytes = 1 << 20
	if n.applied.Term == 0 || n.rebuild != nil || !n.log.containsEntryID(n.applied) {
		return false, nil
	}
	entries, err := n.log.readEntries(n.applied.Index+1, n.log.lastIndex+1, maxBytes)
	for offset, e := range entries {
		id := EntryID{Term: e.term, Index: n.applied.Index + 1 + uint64(offset)}
		if len(e.data) > 0 && e.data[0] == entryCommand && !n.skippedEntries[id] {
			return false, err
		}
	}
	return n.applied.Index+uint64(len(entries)) == n.log.lastIndex, err
}

// isUnsafeCandidacy reports whether m asks for a vote that Raft's comparison of the last entries could wrongly grant.
// No leader has written the start of a log, so its term proves nothing about the entries of an earlier log.
func (n *Node) isUnsafeCandidacy(m *raftMessage) bool {
	last := n.log.getLast()
	switch {
	case m.getType() != raftpb.MsgVote && m.getType() != raftpb.MsgPreVote:
		return false
	case last.isLogStart(): // The rebuild may have dropped entries that the candidate lacks.
		return last.isLaterLogStart(m.entryID.Index)
	}
	return m.entryID.isLaterLogStart(last.Index)
}

// isFromLeaderOfEarlierLog reports whether the replica has only the start of a log, and m is from the leader of an
// earlier one. That leader can commit nothing with this replica, but would keep leading by its responses.
func (n *Node) isFromLeaderOfEarlierLog(from *peer, m *raftMessage) bool {
	return (m.getType() == raftpb.MsgApp || m.getType() == raftpb.MsgHeartbeat) &&
		n.log.getLast().isLaterLogStart(from.appliedIndex)
}

// discountUnusedLogs replaces each response that holds only the start of a later log by that of a wiped disk, if
// another response holds entries, unless a quorum has been rebuilt. responses may contain nil.
func discountUnusedLogs(responses []*pollResponse) (isChanged bool) {
	var usedIndex uint64
	for _, r := range responses {
		if r != nil && r.last.Term != 0 && !r.last.isLogStart() {
			usedIndex = max(usedIndex, r.last.Index)
		}
	}
	var unused []int
	for index, r := range responses {
		if r != nil && r.last.isLaterLogStart(usedIndex) {
			unused = append(unused, index)
		}
	}
	if usedIndex == 0 || len(unused) >= QuorumSize {
		return false
	}
	for _, index := range unused {
		responses[index] = &pollResponse{term: responses[index].term}
	}
	return len(unused) > 0
}
