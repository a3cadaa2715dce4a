package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A follower confirms a read barrier in one round trip, where ReadIndex takes two. It asks the leader for its commit
// index, and another follower, the confirmer, for its term. If all three are in one term after the request, no later
// leader had committed anything before it. See journal/reads.md.
//
// A query is a MsgReadIndex and its answer a MsgReadIndexResp, both with a context in place of Raft's entry. A follower
// that reaches only the leader gets one answer, so it also uses ReadIndex until it has had both.

// confirmerRotationInterval is the longest gap between queries at which the confirmers take turns. The next query then
// replaces a slow confirmer. After a longer gap, all are asked.
const confirmerRotationInterval = 20 * time.Millisecond

// readAnswer is a peer's answer to the query with sequence. commitIndex is 0 unless the peer was the leader.
type readAnswer struct {
	term, sequence, commitIndex uint64
}

func (m *raftMessage) isReadQueryOrAnswer() bool {
	return len(m.entries) == 0 && (m.getType() == raftpb.MsgReadIndex || m.getType() == raftpb.MsgReadIndexResp)
}

// sendReadQueries asks the leader, and all confirmers or the next one.
func (n *Node) sendReadQueries(context []byte, asksAllConfirmers bool) {
	leader := n.getPeer(n.leadership.Leader)
	if leader == nil {
		return
	}
	var confirmers []*peer
	for _, p := range n.peers {
		if p != leader && n.isReachable(p) && p.phase == phaseRunning {
			confirmers = append(confirmers, p)
		}
	}
	if !asksAllConfirmers && len(confirmers) > 0 {
		confirmers = confirmers[n.reads.sentSequence%uint64(len(confirmers)):][:1]
	}
	query := &raftMessage{messageType: uint8(raftpb.MsgReadIndex), context: context}
	n.sendMessage(leader, query)
	for _, p := range confirmers {
		n.sendMessage(p, query)
	}
}

// handleReadMessage requires a running replica, whose term is at least that of any vote by an earlier boot.
func (n *Node) handleReadMessage(from *peer, m *raftMessage) {
	status := n.raft.BasicStatus()
	if m.getType() == raftpb.MsgReadIndex {
		answer := &raftMessage{messageType: uint8(raftpb.MsgReadIndexResp), term: status.GetTerm(), context: m.context}
		if n.isLeader() { // It has applied an entry of its term, so its commit index covers the earlier terms.
			answer.entryID.Index = status.GetCommit()
		}
		n.sendMessage(from, answer)
		return
	}
	sequence, isOwnRequest := n.parseReadContext(m.context)
	if !isOwnRequest || sequence < from.readAnswer.sequence {
		return
	}
	from.readAnswer = readAnswer{m.term, sequence, m.entryID.Index}
	leader := n.getPeer(n.leadership.Leader)
	if leader == nil || leader.readAnswer.term != status.GetTerm() || leader.readAnswer.commitIndex == 0 {
		return
	}
	var peerConfirmedSequence uint64
	for _, p := range n.peers {
		if p != leader && p.readAnswer.term == status.GetTerm() {
			peerConfirmedSequence = max(peerConfirmedSequence, p.readAnswer.sequence)
		}
	}
	if sequence = min(peerConfirmedSequence, leader.readAnswer.sequence); sequence > n.reads.confirmedSequence {
		n.reads.skipsReadIndex = true
		n.reads.confirmBarriers(sequence, leader.readAnswer.commitIndex)
		n.completeReads()
		n.advanceRaft() // Sends the request that has waited for this answer.
	}
}
