package replication

import (
	"go.etcd.io/raft/v3/raftpb"
)

// A peer must not be able to exhaust the terms. Above maxFreeTerm, one message raises a term by at most maxTermStep.
const (
	maxFreeTerm = 1 << 62
	maxTermStep = 1 << 10
	// maxRejoinTerm bounds the term that a rejoining replica adopts.
	maxRejoinTerm = maxFreeTerm + 1<<50
	// readContextSize is the size of the counter in the context of a heartbeat.
	readContextSize = 8
)

// isValidRaftMessage rejects what no correct replica sends. The Raft library trusts its peers, and panics otherwise.
func (n *Node) isValidRaftMessage(from *peer, m *raftMessage) bool {
	if m.getType() == raftpb.MsgReadIndex {
		return m.term == 0 && len(m.entries) == 1 && len(m.entries[0].data) <= maxContextSize
	}
	status := n.raft.BasicStatus()
	if m.term < status.GetTerm() {
		// Raft answers with its term, and reads nothing else. It takes term 0 for a local message.
		return m.term != 0 && m.getType() != raftpb.MsgSnap
	}
	switch m.getType() {
	case raftpb.MsgApp:
		return hasOrderedTerms(m.entryID.Term, m.entries, m.term)
	case raftpb.MsgAppResp:
		return m.entryID.Index <= n.log.lastIndex
	case raftpb.MsgHeartbeat:
		return m.commit <= n.log.lastIndex
	case raftpb.MsgHeartbeatResp:
		return len(m.context) == 0 || len(m.context) == readContextSize
	case raftpb.MsgSnap:
		return m.entryID.Index > 0 && m.entryID.Term <= m.term &&
			(n.log.coversEntryID(m.entryID) || n.isAppliedByOtherPeer(from, m.entryID.Index))
	case raftpb.MsgTimeoutNow:
		return ReplicaID(status.Lead) == from.id && m.term == status.GetTerm()
	default:
		return true
	}
}

// hasOrderedTerms reports whether the terms of entries ascend from minTerm to maxTerm.
func hasOrderedTerms(minTerm uint64, entries []entry, maxTerm uint64) bool {
	for _, e := range entries {
		if e.term < minTerm {
			return false
		}
		minTerm = e.term
	}
	return minTerm <= maxTerm
}

// isAppliedByOtherPeer reports whether a peer other than claimant has announced that it applied index.
func (n *Node) isAppliedByOtherPeer(claimant *peer, index uint64) bool {
	for _, p := range n.peers {
		if p != claimant && p.appliedIndex >= index {
			return true
		}
	}
	return false
}
