package replication

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

const (
	// retransmitTicks is the time without progress after which a request is repeated.
	retransmitTicks = 20
	// sourceTimeoutTicks is the time without progress after which a source is abandoned.
	sourceTimeoutTicks = 600
	// maxReceivingTicks bounds the time for which a partly received response counts as progress. MaxMessageSize takes
	// less at 0.1 Mbit/s.
	maxReceivingTicks = 12_000
)

// catchUp copies entries, and if necessary the whole state, from a source until the log
// covers target. Each step leaves a log that is a prefix of a peer's log and drops only
// entries that can never commit, so a crash at any point does not damage the disk.
type catchUp struct {
	target EntryID
	// term is the lowest term in which the replica may run afterwards.
	term uint64
	// cold means that target may be uncommitted, so it can disappear from all peers.
	cold bool
	// absent holds the replicas whose exclusions have admitted a cold rejoin.
	absent replicaSet
	// wasRunning means that this boot has rejoined already.
	wasRunning bool
	source     *peer
	// failureCount is the number of sources that were replaced.
	failureCount int

	// requestID identifies the outstanding logRequest or state transfer. It is zero while
	// the replica waits for its own disk.
	requestID uint64
	previous  EntryID
	// idleTicks and receivingTicks divide the time since the last response.
	idleTicks, receivingTicks int
	transfer                  *transfer
	// sourceCompacted precedes the log of the source that made the transfer necessary.
	sourceCompacted EntryID
}

func (c *catchUp) isAwaiting(requestID uint64) bool {
	return c != nil && requestID != 0 && requestID == c.requestID
}

func (n *Node) startCatchUp(next *catchUp) {
	n.catchUp = next
	n.enterPhase(phaseCatchingUp)
	if next.absent != 0 {
		n.inheritExclusion(next.absent)
	}
	n.requestEntriesAfter(n.log.getLast())
}

// suspendRaft lets a running replica catch up. It has not restarted, so it needs no rejoin: the other two members of
// the leader's quorum may be down.
func (n *Node) suspendRaft(next *catchUp) {
	n.raft, next.wasRunning = nil, true
	for _, p := range n.peers {
		n.distrustExclusions(p, nonce{}) // A state transfer may skip rejoin entries.
	}
	n.startCatchUp(next)
	n.setLeadership(Leadership{Term: n.log.term})
}

// isBackfilling reports whether the replica copies entries that its state includes already. It does so after the
// state transfer of a cold rejoin, when two peers may lack them, and could not confirm a transfer from this replica.
func (n *Node) isBackfilling() bool { return !n.log.containsEntryID(n.applied) }

// startBackfill continues the log after start, if that lies between minIndex and the state, or else after the state.
func (n *Node) startBackfill(start EntryID, minIndex uint64) {
	if !n.catchUp.cold || start.Index <= minIndex || start.Index >= n.applied.Index || start.Term > n.applied.Term {
		start = n.applied
	}
	n.catchUp.requestID = 0
	n.log.resetEntries(start)
	n.log.flushWrites(func() { n.requestEntriesAfter(start) })
}

func (n *Node) getCopyTarget() EntryID {
	if n.isBackfilling() {
		return n.applied
	}
	return n.catchUp.target
}

func (n *Node) requestEntriesAfter(previous EntryID) {
	c := n.catchUp
	c.requestID, c.transfer = 0, nil
	if n.log.coversEntryID(n.getCopyTarget()) {
		n.log.initialized = true
		n.log.raiseTerm(max(c.term, n.log.getLast().Term))
		n.log.flushWrites(n.startRaft)
		return
	}
	c.requestID, c.previous, c.idleTicks, c.receivingTicks = n.allocateRequestID(), previous, 0, 0
	n.sendCatchUpRequest()
}

func (n *Node) sendCatchUpRequest() {
	switch c := n.catchUp; {
	case c.transfer == nil:
		n.sendMessage(c.source, &logRequest{id: c.requestID, previous: c.previous, target: n.getCopyTarget()})
	case c.transfer.isConfirmed():
		n.sendMessage(c.source, &stateRequest{id: c.requestID, sequence: c.transfer.durableCount, retransmit: true})
	default:
		for _, p := range n.peers {
			n.sendMessage(p, &summaryRequest{id: c.requestID, index: c.transfer.index})
		}
	}
}

func (n *Node) tickCatchUp() {
	c := n.catchUp
	if c.requestID == 0 {
		return
	}
	if t := c.transfer; (t == nil || t.isConfirmed()) && n.countReceivingTick(c.source, &c.receivingTicks) {
		if t != nil && n.tickCount%retransmitTicks == 0 { // The source's snapshot expires without requests.
			n.sendMessage(c.source, &stateRequest{id: c.requestID, sequence: t.durableCount})
		}
		return
	}
	c.idleTicks++
	if c.idleTicks%retransmitTicks != 0 {
		return
	}
	if n.isSourceUsable(c) {
		n.sendCatchUpRequest()
	} else {
		n.replaceSource()
	}
}

// countReceivingTick reports whether the response of source is on its way, and counts that tick in receivingTicks. On a
// slow link, the source's announcements wait behind the response, and a repeated request would only add to the queue.
func (n *Node) countReceivingTick(source *peer, receivingTicks *int) bool {
	if *receivingTicks >= maxReceivingTicks || n.config.IsReceiving == nil || !n.config.IsReceiving(source.id) {
		return false
	}
	*receivingTicks++
	return true
}

func (n *Node) isSourceUsable(c *catchUp) bool {
	switch t := c.transfer; {
	case t == nil:
		return c.idleTicks < sourceTimeoutTicks && n.isReachable(c.source)
	case t.isConfirmed():
		// A state transfer is expensive to repeat, so it resumes after an outage of its source's link.
		return c.idleTicks < sourceTimeoutTicks && t.sourceBoot == c.source.boot &&
			(t.durableCount > 0 || n.isReachable(c.source))
	default:
		// Each peer that has the snapshot answers each retransmission, for as long as it computes the summary.
		defer clear(t.summaries)
		return len(t.summaries) >= requiredSummaryCount &&
			slices.Contains(slices.Collect(maps.Values(t.summaries)), stateSummary{})
	}
}

// listPeersFrom returns the peers in cyclic order, beginning with first.
func (n *Node) listPeersFrom(first *peer) []*peer {
	index := slices.Index(n.peers, first)
	return slices.Concat(n.peers[index:], n.peers[:index])
}

// replaceSource tries the next peer. Once all have failed, it drops the target, which one peer may have invented.
func (n *Node) replaceSource() {
	c := n.catchUp
	c.requestID, c.transfer = 0, nil
	if n.isBackfilling() {
		n.log.resetEntries(n.applied)
	}
	c.failureCount++
	switch {
	case c.failureCount < len(n.peers) && (!c.cold || n.sourceError != nil):
		candidates := n.listPeersFrom(c.source)[1:]
		if index := slices.IndexFunc(candidates, n.isReachable); index >= 0 {
			c.source = candidates[index]
		}
		n.requestEntriesAfter(n.log.getLast())
	case c.wasRunning:
		n.log.raiseTerm(n.log.getLast().Term)
		n.log.flushWrites(n.startRaft)
	default:
		n.catchUp = nil
		n.enterPhase(phaseRejoining)
	}
}

// abandonSource ignores the source's further responses, and replaces it after a delay that prevents a busy loop.
func (n *Node) abandonSource() {
	c := n.catchUp
	c.requestID, c.transfer, c.idleTicks = n.allocateRequestID(), nil, sourceTimeoutTicks-announcementTicks
	c.receivingTicks = maxReceivingTicks
}

func (n *Node) rejectSource(cause error) {
	n.reportSourceError(n.catchUp.source, cause)
	if n.catchUp.transfer != nil {
		n.stateWrites.addMutation(deleteStagedState)
		n.stateWrites.flushWrites(func() {})
	}
	n.abandonSource()
}

func (n *Node) reportSourceError(source *peer, cause error) {
	if n.sourceError == nil {
		n.config.Logger.Error("refused the data of a peer", "peer", n.getName(source.id), "error", cause)
	}
	n.sourceError = fmt.Errorf("refused the data of %s: %w", n.getName(source.id), cause)
}

func (n *Node) handleLogResponse(from *peer, m *logResponse) {
	c := n.catchUp
	if !c.isAwaiting(m.id) || from != c.source || c.transfer != nil {
		return
	}
	if n.isBackfilling() && m.result != logEntries {
		n.startBackfill(m.compacted, c.previous.Index)
		return
	}
	switch m.result {
	case logEntries:
		n.storeEntries(m.entries)
	case logTargetMissing:
		if c.cold {
			n.replaceSource()
		} else {
			n.abandonSource()
		}
	case logMismatch:
		switch {
		case n.applied == detachedEntryID:
			n.startTransfer()
		case c.previous == n.applied:
			n.rejectSource(newDivergenceError(n.applied))
		default:
			n.requestEntriesAfter(n.applied)
		}
	case logCompacted:
		if m.compacted.Index > c.previous.Index && n.log.containsEntryID(m.compacted) {
			n.requestEntriesAfter(m.compacted)
		} else {
			c.sourceCompacted = m.compacted
			n.startTransfer()
		}
	}
}

func (n *Node) storeEntries(entries []entry) {
	c := n.catchUp
	previous, target := c.previous, n.getCopyTarget()
	if len(entries) == 0 || n.applied.Term == 0 || previous.Index+uint64(len(entries)) > target.Index ||
		!hasOrderedTerms(previous.Term, entries, target.Term) {
		n.rejectSource(errors.New("its entries do not lead to the requested one"))
		return
	}
	for len(entries) > 0 && n.log.containsEntryID(EntryID{Term: entries[0].term, Index: previous.Index + 1}) {
		previous, entries = n.log.getEntryID(previous.Index+1), entries[1:]
	}
	if len(entries) > 0 {
		if previous.Index < n.applied.Index && !n.isBackfilling() {
			n.rejectSource(newDivergenceError(n.applied))
			return
		}
		n.observeRejoins(entries)
		n.log.appendEntries(previous.Index+1, entries)
		previous = n.log.getLast()
	}
	c.requestID = 0
	n.log.flushWrites(func() { n.requestEntriesAfter(previous) })
}

// handleLogRequest is the source's side. A source need not be running.
func (n *Node) handleLogRequest(from *peer, m *logRequest) {
	response := &logResponse{id: m.id, compacted: n.log.compacted}
	switch {
	case !n.log.coversEntryID(m.target):
		response.result = logTargetMissing
	case m.previous.Index < n.log.compacted.Index:
		response.result = logCompacted
	case !n.log.containsEntryID(m.previous) || m.previous.Index >= m.target.Index:
		response.result = logMismatch
	default:
		var err error
		if response.entries, err = n.log.readEntries(m.previous.Index+1, m.target.Index+1,
			n.config.Limits.ChunkBytes); err != nil {
			n.stopOnError(err)
			return
		}
	}
	n.sendMessage(from, response)
}
