package replication

import (
	"fmt"
	"slices"
)

// Recovery is the administrators' permission to replace the Raft log: once all replicas are reachable, each rebuilds
// the state of Checkpoint, and starts a new log. It lasts until the replica has rejoined or restarts.
type Recovery struct {
	// RestartTerm is the term of the new log. It must exceed every term that the cluster has used.
	RestartTerm uint64
	Checkpoint  Checkpoint
}

// rejoinState is the progress of phaseRejoining.
type rejoinState struct {
	recovery Recovery
	poll     *poll
	// initializedCount is the result of the last poll that found too few initialized disks.
	initializedCount int
	refused          bool
}

// poll collects the logs of all replicas for a cold rejoin. It starts after the boots of
// all peers are confirmed, and is discarded when any of them changes.
type poll struct {
	id        uint64
	responses [ReplicaCount]*pollResponse
	// absent holds the unreachable peers, for which exclusionReports must substitute.
	absent           replicaSet
	exclusionReports [ReplicaCount]*exclusionReport
}

// pollTally combines the responses to a poll.
type pollTally struct {
	last             EntryID
	term             uint64
	initializedCount int
}

// addResponse reports whether response has the most up-to-date log so far.
func (t *pollTally) addResponse(response *pollResponse) (isBest bool) {
	if response.initialized {
		t.initializedCount++
	}
	t.term = max(t.term, response.term, response.last.Term)
	isBest = response.last.IsAfter(t.last)
	if isBest {
		t.last = response.last
	}
	return isBest
}

// decideTerm returns the lowest term in which the replica may run, unless too few disks hold the history.
func (t *pollTally) decideTerm(quorumSize int) (term uint64, isAllowed bool) {
	return t.term + 1, t.last.Term > 0 && t.initializedCount >= quorumSize
}

// ValidateRecovery returns the error of Recover, and changes nothing.
func (n *Node) ValidateRecovery(recovery Recovery) error {
	if _, err := n.newRebuild(recovery); err != nil {
		return fmt.Errorf("%s: %w", n.getName(n.config.ID), err)
	}
	return nil
}

// Recover applies an administrator's recovery. A replica that has rejoined applies it only in followStalledRecovery.
func (n *Node) Recover(recovery Recovery) error {
	if err := n.ValidateRecovery(recovery); err != nil {
		return err
	}
	if n.phase == phaseRejoining || n.phase == phaseCatchingUp {
		n.config.Logger.Warn("an administrator started a recovery", "restart_term", recovery.RestartTerm)
		n.rejoin = rejoinState{recovery: recovery}
		n.retryRejoin()
	} else if recovery.RestartTerm > n.deferredRecovery.RestartTerm {
		n.deferredRecovery = deferredRecovery{recovery, n.tickCount + downTicks}
	}
	return nil
}

// proposeRejoins is the leader's side of a warm rejoin. The entry is appended after the
// peer's boot was confirmed, so it follows every entry that an earlier boot acknowledged.
func (n *Node) proposeRejoins() {
	if !n.isLeader() {
		return
	}
	for _, p := range n.peers {
		if p.phase != phaseRejoining || p.proposedTerm == n.leadership.Term {
			continue
		}
		p.proposedTerm = n.leadership.Term
		boot := p.boot
		n.enqueueProposal(append([]byte{entryRejoin, byte(p.id)}, boot[:]...), Abbreviation{}, func(result any, _ error) {
			if entryID, committed := result.(EntryID); committed && p.boot == boot {
				p.rejoinEntry = entryID
				n.sendAnnouncement(p)
			}
		})
	}
}

// parseRejoinEntry returns nil unless data is the rejoin entry of a peer.
func (n *Node) parseRejoinEntry(data []byte) (p *peer, boot nonce) {
	if len(data) != 2+len(boot) || data[0] != entryRejoin {
		return nil, boot
	}
	return n.getPeer(ReplicaID(data[1])), nonce(data[2:])
}

// continueRejoin reacts to an announcement of p, which may grant a warm rejoin.
func (n *Node) continueRejoin(p *peer, rejoinEntry EntryID) {
	switch {
	case n.phase != phaseRejoining || n.hasWithdrawn() && !n.mayCopyRecoveredState(rejoinEntry):
	case rejoinEntry.Index == 0:
		if n.rejoin.poll == nil && !n.rejoin.refused {
			n.retryRejoin()
		}
	case rejoinEntry.Term > maxRejoinTerm || !n.isAppliedByOtherPeer(p, rejoinEntry.Index):
	case rejoinEntry.Index <= n.applied.Index:
		n.reportSourceError(p, newDivergenceError(n.applied))
	default:
		n.config.Logger.Info("warm rejoin", "granted_by", n.getName(p.id), "term", rejoinEntry.Term, "index",
			rejoinEntry.Index)
		n.startCatchUp(&catchUp{target: rejoinEntry, term: rejoinEntry.Term, source: p})
	}
}

// retryRejoin starts or retransmits the poll of a cold rejoin. A cold rejoin forces an
// election, so it is not attempted while enough peers run to grant a warm one.
func (n *Node) retryRejoin() {
	var absent replicaSet
	for _, p := range n.peers {
		if !n.isReachable(p) {
			absent |= 1 << p.id
		}
	}
	if n.phase == phaseRejoining && n.rejoin.recovery.RestartTerm != 0 && absent == 0 && !n.hasRunningQuorum() {
		n.rejoin.poll = nil
		n.startRebuild()
		return
	}
	if runningCount := n.countRunningPeers(); n.phase != phaseRejoining || runningCount >= QuorumSize ||
		absent != 0 && runningCount < minHolderCount {
		n.rejoin.poll = nil
		return
	}
	if n.hasWithdrawn() {
		n.rejoin.poll = nil
		return
	}
	if n.rejoin.poll == nil || n.rejoin.poll.absent != absent {
		n.rejoin.poll = &poll{id: n.allocateRequestID(), absent: absent}
	}
	for _, p := range n.peers {
		if n.rejoin.poll.responses[p.id-1] == nil && !absent.containsReplica(p.id) {
			n.sendMessage(p, &pollRequest{id: n.rejoin.poll.id})
		}
	}
}

func (n *Node) describeLog(pollID uint64) *pollResponse {
	last := n.log.getLast()
	return &pollResponse{id: pollID, initialized: n.log.initialized, term: max(n.log.term, last.Term), last: last}
}

func (n *Node) handlePollRequest(from *peer, m *pollRequest) {
	if n.phase == phaseRunning && from.previousExclusion.replicas != 0 {
		n.sendMessage(from, n.describeExclusions(m.id))
	}
	n.sendMessage(from, n.describeLog(m.id))
}

// findPoll returns the open poll with id if it includes from, or nil.
func (n *Node) findPoll(from *peer, id uint64) *poll {
	current := n.rejoin.poll
	if n.phase != phaseRejoining || current == nil || current.id != id || current.absent.containsReplica(from.id) {
		return nil
	}
	return current
}

func (n *Node) handleExclusionReport(from *peer, m *exclusionReport) {
	if current := n.findPoll(from, m.id); current != nil {
		current.exclusionReports[from.id-1] = m
	}
}

func (n *Node) handlePollResponse(from *peer, m *pollResponse) {
	current := n.findPoll(from, m.id)
	if current == nil || max(m.term, m.last.Term) > maxRejoinTerm {
		return
	}
	current.responses[from.id-1] = m
	if slices.ContainsFunc(n.peers, func(p *peer) bool {
		return current.responses[p.id-1] == nil && !current.absent.containsReplica(p.id)
	}) {
		return
	}
	next, tally := n.evaluatePoll(current)
	if next == nil && current.absent != 0 {
		// A peer that has returned may have no exclusion. This is the poll that would complete if it were still down.
		for _, p := range n.peers {
			if current.exclusionReports[p.id-1] == nil {
				current.absent |= 1 << p.id
			}
		}
		next, _ = n.evaluatePoll(current)
	}
	n.rejoin.poll, n.rejoin.initializedCount, n.rejoin.refused = nil, tally.initializedCount, next == nil
	if next == nil {
		return
	}
	n.config.Logger.Info("cold rejoin", "term", next.term, "last_term", next.target.Term, "last_index", next.target.Index)
	n.startCatchUp(next)
}

// evaluatePoll returns the catch-up that the complete poll current allows, or nil.
func (n *Node) evaluatePoll(current *poll) (next *catchUp, tally pollTally) {
	responses := current.responses
	responses[n.config.ID-1] = n.describeLog(current.id)
	isDiscounted := discountUnusedLogs(responses[:])
	tally.addResponse(responses[n.config.ID-1])
	var source *peer
	for _, p := range n.peers {
		if !current.absent.containsReplica(p.id) && tally.addResponse(responses[p.id-1]) {
			source = p
		}
	}
	term, isAllowed := tally.decideTerm(QuorumSize)
	if current.absent != 0 {
		// The holders may be on a later, unused log, and lack what the absent replicas have committed.
		isAllowed = !isDiscounted && !tally.last.isLogStart() && n.checkExclusions(current, tally)
	}
	if !isAllowed {
		return nil, tally
	}
	return &catchUp{cold: true, absent: current.absent, source: source, target: tally.last, term: term}, tally
}

func newDivergenceError(applied EntryID) error {
	return fmt.Errorf("this disk has applied entry %d of term %d, which that replica does not have; "+
		"if the cluster was restored from an older backup, keep this data directory and start the replica with an empty one",
		applied.Index, applied.Term)
}
