package replication

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// checkQuorumTicks is the period in which a leader must hear from a quorum.
	checkQuorumTicks = 30
	// maxInflightMessages and chunksInFlight bound the unacknowledged appends per follower.
	maxInflightMessages = 1024
	chunksInFlight      = 8
	// maxReadyRounds bounds the work of one loop callback while a backlog is applied.
	maxReadyRounds = 4
	// minHeartbeatInterval lets the reads of all replicas share one round of heartbeats. See journal/reads.md.
	minHeartbeatInterval = 2 * time.Millisecond
)

func (n *Node) startRaft() {
	if n.detectDivergence() {
		n.withdrawReplica()
		return
	}
	chunkBytes := n.config.Limits.ChunkBytes
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(n.config.ID),
		ElectionTick:              checkQuorumTicks,
		HeartbeatTick:             1,
		Storage:                   raftStorage{n},
		Applied:                   n.applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             chunkBytes / 4,
		MaxCommittedSizePerReady:  chunkBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          chunksInFlight * chunkBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		Logger:                    raftLogger{n.config.Logger},
	})
	if err != nil {
		n.stopOnError(fmt.Errorf("start Raft: %w", err))
		return
	}
	n.config.Logger.Info("replica is running", "term", n.log.term, "applied_index", n.applied.Index, "last_index",
		n.log.lastIndex)
	n.acknowledgeRejoinEntry()
	if n.needsEra() || n.rejoin.recovery.RestartTerm != 0 {
		n.startEra()
	}
	n.raft, n.catchUp, n.rejoin, n.sourceError = node, nil, rejoinState{}, nil
	n.failedEntry = nil // The new instance releases that entry again.
	n.election = electionState{scale: 1}
	n.postponeCampaign()
	n.expediteCampaign()
	n.resetBacklog()
	n.enterPhase(phaseRunning)
}

// acknowledgeRejoinEntry keeps the leader from sending again what a warm rejoin has copied. The rejoin entry is
// durable, and belongs to the leader of its term.
func (n *Node) acknowledgeRejoinEntry() {
	c := n.catchUp
	if c == nil || c.cold || c.wasRunning || c.target.Term != n.log.term || !n.log.containsEntryID(c.target) {
		return
	}
	for _, p := range n.peers {
		if !n.isExcluded(p) {
			n.sendMessage(p, &raftMessage{messageType: uint8(raftpb.MsgAppResp), term: c.target.Term,
				entryID: EntryID{Index: c.target.Index}})
		}
	}
}

func (n *Node) handleRaftMessage(from *peer, m *raftMessage) {
	if n.phase != phaseRunning || n.isExcluded(from) {
		return
	}
	if m.isReadQueryOrAnswer() {
		n.handleReadMessage(from, m)
		return
	}
	if !n.isValidRaftMessage(from, m) || n.isUnsafeCandidacy(m) || n.isFromLeaderOfEarlierLog(from, m) {
		return
	}
	if limit := max(n.log.term, maxFreeTerm) + maxTermStep; m.term > limit {
		m = &raftMessage{messageType: uint8(raftpb.MsgAppResp), term: limit}
	}
	if m.getType() == raftpb.MsgSnap && !n.log.coversEntryID(m.entryID) {
		n.suspendRaft(&catchUp{target: m.entryID, term: m.term, source: from})
		return
	}
	if m.getType() == raftpb.MsgApp {
		n.expandEntries(m)
	}
	n.callRaft(func() {
		n.stepRaft(convertToRaftMessage(from.id, n.config.ID, m))
		if n.phase == phaseRunning {
			n.observeRaftMessage(from.id, m)
		}
	})
}

func (n *Node) stepRaft(m *raftpb.Message) {
	defer n.recoverStorageFailure()
	if err := n.raft.Step(m); err != nil {
		n.config.Logger.Debug("Raft ignored a message", "type", m.GetType(), "error", err)
	}
}

func (n *Node) scheduleAdvance() {
	if n.advanceTimer == nil {
		n.advanceTimer = n.config.Loop.Schedule(0, func() {
			n.advanceTimer = nil
			n.advanceRaft()
		})
	}
}

func (n *Node) advanceRaft() { n.callRaft(func() {}) }

// callRaft runs input, which may call into Raft, and then processes Raft's output. It
// does nothing unless the replica is running.
func (n *Node) callRaft(input func()) {
	if n.phase != phaseRunning {
		return
	}
	defer n.recoverStorageFailure()
	input()
	for round := 0; n.phase == phaseRunning; round++ {
		n.submitProposals()
		n.submitReads()
		if n.phase != phaseRunning || !n.raft.HasReady() {
			return
		}
		n.processReady(n.raft.Ready(), round < maxReadyRounds)
	}
}

func (n *Node) recoverStorageFailure() {
	switch cause := recover().(type) {
	case nil:
	case storageFailure:
		n.stopOnError(fmt.Errorf("read the log: %w", cause.err))
	default:
		panic(cause)
	}
}

// processReady mirrors Raft's log, term and vote in n.log before anything else can
// observe them, so that a poll never reports less than Raft has sent.
func (n *Node) processReady(ready raft.Ready, mayContinue bool) {
	if state := ready.HardState; !raft.IsEmptyHardState(state) {
		n.log.term, n.log.vote = state.GetTerm(), ReplicaID(state.GetVote())
	}
	if len(ready.Entries) > 0 {
		entries := convertFromRaftEntries(ready.Entries)
		n.observeRejoins(entries)
		n.announceCommands(ready.Entries)
		n.log.appendEntries(ready.Entries[0].GetIndex(), entries)
	}
	node := n.raft
	var committed *raftpb.Message
	for _, m := range ready.Messages {
		switch m.GetTo() {
		case raft.LocalAppendThread:
			n.log.flushWrites(func() { n.deliverMessages(node, m.GetResponses()...) })
		case raft.LocalApplyThread:
			committed = m
		default:
			n.deliverMessages(node, m)
		}
	}
	n.sendHeartbeats()
	n.confirmReads(ready.ReadStates)
	n.updateLeadership()
	if committed != nil {
		n.applyCommitted(node, committed, mayContinue)
	}
	n.completeReads()
}

// applyCommitted applies and acknowledges the entries that node has released, unless that instance has been replaced.
func (n *Node) applyCommitted(node *raft.RawNode, committed *raftpb.Message, mayContinue bool) {
	if n.raft != node {
		return
	}
	n.applyEntries(committed.GetEntries())
	switch {
	case n.failedEntry != nil:
		n.failedEntry.unapplied = append(n.failedEntry.unapplied, committed)
	case mayContinue:
		n.deliverMessages(node, committed.GetResponses()...)
	default:
		// Raft releases more entries only after this response, which lets other callbacks run.
		n.config.Loop.Schedule(0, func() {
			n.deliverMessages(node, committed.GetResponses()...)
			n.advanceRaft()
		})
	}
	n.updateLeadership()
}

// deliverMessages routes the output of node, unless that Raft instance has been replaced.
func (n *Node) deliverMessages(node *raft.RawNode, messages ...*raftpb.Message) {
	for _, m := range messages {
		if n.raft != node {
			return
		}
		p := n.getPeer(ReplicaID(m.GetTo()))
		if p == nil {
			n.stepRaft(m)
			continue
		}
		if m.GetType() == raftpb.MsgHeartbeat {
			p.unsentHeartbeat = m
			continue
		}
		converted := convertFromRaftMessage(m)
		if m.GetType() == raftpb.MsgApp {
			n.abbreviateEntries(p.id, converted)
		}
		n.sendMessage(p, converted)
		if m.GetType() == raftpb.MsgSnap {
			// The follower catches up outside Raft. The leader resumes probing it.
			node.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
		}
	}
}

// sendHeartbeats sends each follower its latest heartbeat, at most once per minHeartbeatInterval. Raft
// broadcasts one per ReadIndex request, but the response to the latest confirms all earlier requests.
func (n *Node) sendHeartbeats() {
	if n.heartbeatTimer != nil || n.phase != phaseRunning {
		return
	}
	for _, p := range n.peers {
		if p.unsentHeartbeat == nil {
			continue
		}
		if !n.takeTurn(p, &p.sendTimes.heartbeat, lagHeartbeatInterval) { // A later tick sends it.
			continue
		}
		n.sendMessage(p, convertFromRaftMessage(p.unsentHeartbeat))
		p.unsentHeartbeat = nil
		if n.heartbeatTimer == nil {
			n.heartbeatTimer = n.config.Loop.Schedule(minHeartbeatInterval, func() {
				n.heartbeatTimer = nil
				n.sendHeartbeats()
			})
		}
	}
}

func (n *Node) isLeader() bool { return n.phase == phaseRunning && n.leadership.Leader == n.config.ID }

func (n *Node) updateLeadership() {
	if n.phase != phaseRunning {
		return
	}
	status := n.raft.BasicStatus()
	current := Leadership{Term: status.GetTerm(), Leader: ReplicaID(status.Lead)}
	if current.Leader == n.config.ID && n.applied.Term != current.Term {
		current.Leader = 0
	}
	n.setLeadership(current)
}

func (n *Node) setLeadership(current Leadership) {
	if current == n.leadership {
		return
	}
	n.leadership = current
	if current.Leader != 0 {
		n.deferredRecovery = deferredRecovery{}
		n.config.Logger.Info("leader is known", "leader", n.getName(current.Leader), "term", current.Term)
	}
	lost := n.proposals.pending
	n.proposals, n.reads.skipsReadIndex = proposalQueue{}, false
	n.retransmitReads()
	n.config.OnLeadershipChange(current)
	for _, p := range lost {
		if n.phase != phaseStopped {
			p.done(nil, ErrLeadershipLost)
		}
	}
	n.proposeRejoins()
}
