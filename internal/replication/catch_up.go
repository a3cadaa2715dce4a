package replication

import (
	"slices"
)

const (
	// retransmitTicks is the time without progress after which a request is repeated.
	retransmitTicks = 20
	// sourceTimeoutTicks is the time without progress after which a source is abandoned.
	sourceTimeoutTicks = 600
)

// catchUp copies entries, and if necessary the whole state, from a source until the log
// covers target. Each step leaves a log that is a prefix of a peer's log and drops only
// entries that can never commit, so a crash at any point does not damage the disk.
type catchUp struct {
	target EntryID
	// term is the lowest term in which the replica may run afterwards.
	term uint64
	// cold means that target may be uncommitted, so it can disappear from all peers.
	cold   bool
	source *peer

	// requestID identifies the outstanding logRequest or state transfer. It is zero while
	// the replica waits for its own disk.
	requestID uint64
	previous  EntryID
	idleTicks int
	transfer  *transfer
}

func (n *Node) startCatchUp(next *catchUp) {
	n.catchUp = next
	n.enterPhase(phaseCatchingUp)
	n.requestEntriesAfter(n.log.getLast())
}

func (n *Node) requestEntriesAfter(previous EntryID) {
	c := n.catchUp
	c.requestID, c.transfer = 0, nil
	if n.log.coversEntryID(c.target) {
		n.log.initialized = true
		n.log.raiseTerm(max(c.term, n.log.getLast().Term))
		n.log.flushWrites(n.startRaft)
		return
	}
	c.requestID, c.previous, c.idleTicks = n.allocateRequestID(), previous, 0
	n.sendCatchUpRequest()
}

func (n *Node) sendCatchUpRequest() {
	if c := n.catchUp; c.transfer != nil {
		n.sendMessage(c.source, &stateRequest{id: c.requestID, sequence: c.transfer.durableCount, retransmit: true})
	} else {
		n.sendMessage(c.source, &logRequest{id: c.requestID, previous: c.previous, target: c.target})
	}
}

func (n *Node) tickCatchUp() {
	c := n.catchUp
	if c.requestID == 0 {
		return
	}
	if c.idleTicks++; c.idleTicks%retransmitTicks != 0 && c.idleTicks < sourceTimeoutTicks {
		return
	}
	// A state transfer is expensive to repeat, so it resumes after an outage of its source's link.
	resumable := c.transfer != nil && c.transfer.durableCount > 0
	if c.idleTicks >= sourceTimeoutTicks || !resumable && !n.isReachable(c.source) || c.transfer != nil &&
		c.transfer.sourceBoot != c.source.boot {
		n.replaceSource()
	} else {
		n.sendCatchUpRequest()
	}
}

func (n *Node) replaceSource() {
	c := n.catchUp
	if c.cold {
		n.catchUp, c.transfer = nil, nil
		n.enterPhase(phaseRejoining)
		return
	}
	start := slices.Index(n.peers, c.source)
	for offset := range n.peers {
		if candidate := n.peers[(start+offset+1)%len(n.peers)]; n.isReachable(candidate) {
			c.source = candidate
			break
		}
	}
	n.requestEntriesAfter(n.log.getLast())
}

func (n *Node) handleLogResponse(m *logResponse) {
	c := n.catchUp
	if c == nil || m.id != c.requestID {
		return
	}
	switch m.result {
	case logEntries:
		n.storeEntries(m.entries)
	case logTargetMissing:
		if c.cold {
			n.replaceSource()
		} else {
			// The delay keeps the search for a source from spinning.
			c.idleTicks = sourceTimeoutTicks - announcementTicks
		}
	case logMismatch:
		if c.previous == n.applied {
			n.stopOnError(newDivergenceError(n.applied))
		} else {
			n.requestEntriesAfter(n.applied)
		}
	case logCompacted:
		if n.log.containsEntryID(m.compacted) {
			n.requestEntriesAfter(m.compacted)
		} else {
			n.startTransfer()
		}
	}
}

func (n *Node) storeEntries(entries []entry) {
	c := n.catchUp
	previous := c.previous
	for len(entries) > 0 && n.log.containsEntryID(EntryID{Term: entries[0].term, Index: previous.Index + 1}) {
		previous, entries = n.log.getEntryID(previous.Index+1), entries[1:]
	}
	if len(entries) > 0 {
		if previous.Index < n.applied.Index {
			n.stopOnError(newDivergenceError(n.applied))
			return
		}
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
