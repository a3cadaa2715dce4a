package replication

import (
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// A poll without all replicas can miss commits, if a polled disk is old. The application knows from outside the
// replicas which commands it has acknowledged, so such a poll admits a replica only if the best log has all of those.
// See journal/rejoin-without-all-replicas.md.

const (
	// maxCheckedBytes bounds the unapplied entries that Config.CheckLog receives.
	maxCheckedBytes = 16 << 20
	// checkPauseTicks follows a check that has not confirmed the log.
	checkPauseTicks = 20
	// contradictionTimeoutTicks is the wait for a check, or confirmationTimeoutTicks if pollCheck.needsConfirmation.
	contradictionTimeoutTicks = 20
	confirmationTimeoutTicks  = 200
	// maxTermJump bounds the effect of a fast clock on the term.
	maxTermJump = 1 << 16
)

// LogCheckResult is the result of Config.CheckLog.
type LogCheckResult uint8

const (
	// LogUnconfirmed means that the evidence is missing.
	LogUnconfirmed LogCheckResult = iota
	// LogConfirmed means that the log holds every command that was acknowledged before the check started.
	LogConfirmed
	// LogContradicted means that the log lacks a command that may have been acknowledged.
	LogContradicted
)

// checkRequest asks for a check of the log that ends at last. id is that of the sender's poll.
type checkRequest struct {
	id   uint64
	last EntryID
}

func (*checkRequest) getKind() messageKind { return kindCheckRequest }

func (m *checkRequest) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.id)
	m.last.Transcode(c)
}

type checkResponse struct {
	id     uint64
	result LogCheckResult
}

func (*checkResponse) getKind() messageKind { return kindCheckResponse }

func (m *checkResponse) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.id)
	wire.Uint(c, &m.result)
}

// pollCheck is the last step of a poll with absent replicas.
type pollCheck struct {
	next *catchUp
	// needsConfirmation is false if exclusions that have not expired admit the replica.
	needsConfirmation bool
	// awaited holds the replicas with the best log that have not responded.
	awaited        replicaSet
	deadlineTick   uint64
	isContradicted bool
}

// logChecker is the responding side. A check answers only the requests that have preceded its start.
type logChecker struct {
	// queued and running are indexed by ReplicaID-1.
	queued, running [ReplicaCount]pendingCheckRequest
	isRunning       bool
	nextStartTick   uint64
}

// pendingCheckRequest is zero if there is none.
type pendingCheckRequest struct {
	checkRequest
	boot nonce
}

// mayRejoinByCheck reports whether the absent replicas have had their time to start. A poll of all five needs no
// evidence from outside, and also keeps the commits that were not acknowledged.
func (n *Node) mayRejoinByCheck() bool {
	return n.config.CheckLog != nil && n.rejoin.recovery.RestartTerm == 0 && n.rejoin.quorumTick != 0 &&
		n.tickCount >= n.rejoin.quorumTick+downTicks
}

// computeUnusedTerm returns a term from minTerm on in which no absent replica is likely to have led with the vote of a
// disk that is now old. It stays below the RestartTerm of any later recovery, which is a time in seconds.
func (n *Node) computeUnusedTerm(minTerm uint64) uint64 {
	return min(max(uint64(n.getTimeSinceEpoch().Seconds()), minTerm), minTerm+maxTermJump)
}

// startPollCheck asks the replicas whose logs end at next.target to check them.
func (n *Node) startPollCheck(current *poll, next *catchUp) {
	current.check = &pollCheck{next: next, deadlineTick: n.tickCount + contradictionTimeoutTicks}
	if next.absent == 0 || slices.ContainsFunc(current.exclusionReports[:], func(report *exclusionReport) bool {
		return report != nil && report.isExpired
	}) {
		current.check.needsConfirmation, current.check.deadlineTick = true, n.tickCount+confirmationTimeoutTicks
	}
	current.responses[n.config.ID-1] = n.describeLog(current.id)
	for index, response := range current.responses {
		if response != nil && response.last == next.target {
			current.check.awaited |= 1 << (index + 1)
		}
	}
	n.continuePollCheck(current)
}

// continuePollCheck sends the outstanding requests, or ends the poll at its deadline.
func (n *Node) continuePollCheck(current *poll) {
	check := current.check
	if check.awaited == 0 || n.tickCount >= check.deadlineTick {
		if !check.needsConfirmation && !check.isContradicted {
			n.finishPoll(check.next)
		} else {
			n.rejoin.poll, n.rejoin.isContradicted = nil, check.isContradicted
		}
		return
	}
	request := &checkRequest{id: current.id, last: check.next.target}
	for _, p := range n.peers {
		if check.awaited.containsReplica(p.id) {
			n.sendMessage(p, request)
		}
	}
	if check.awaited.containsReplica(n.config.ID) {
		n.handleCheckRequest(n.config.ID, n.boot, request)
	}
}

func (n *Node) handleCheckResponse(from ReplicaID, m *checkResponse) {
	current := n.rejoin.poll
	if n.phase != phaseRejoining || current == nil || current.id != m.id || current.check == nil ||
		!current.check.awaited.containsReplica(from) {
		return
	}
	if m.result == LogConfirmed {
		n.finishPoll(current.check.next)
		return
	}
	current.check.awaited &^= 1 << from
	current.check.isContradicted = current.check.isContradicted || m.result == LogContradicted
}

func (n *Node) handleCheckRequest(from ReplicaID, boot nonce, m *checkRequest) {
	if request := (pendingCheckRequest{*m, boot}); n.checker.running[from-1] != request {
		n.checker.queued[from-1] = request
		n.startLogCheck()
	}
}

// startLogCheck starts a check for the queued requests, if that is due.
func (n *Node) startLogCheck() {
	c := &n.checker
	if c.isRunning || n.tickCount < c.nextStartTick || c.queued == [ReplicaCount]pendingCheckRequest{} ||
		n.config.CheckLog == nil || n.phase == phaseStopped {
		return
	}
	c.running, c.queued, c.isRunning = c.queued, [ReplicaCount]pendingCheckRequest{}, true
	last := n.log.getLast()
	done := func(result LogCheckResult) {
		n.config.Loop.Schedule(0, func() { n.finishLogCheck(last, result) })
	}
	if n.leadership.Leader != 0 { // A quorum runs, and one peer must not make it replay its backlog.
		done(LogUnconfirmed)
		return
	}
	switch commands, isComplete, err := n.listUnappliedCommands(); {
	case err != nil:
		n.stopOnError(fmt.Errorf("read the log: %w", err))
	case isComplete:
		n.config.CheckLog(commands, done)
	default:
		done(LogUnconfirmed)
	}
}

// listUnappliedCommands returns the commands that extend the state to the end of the log.
func (n *Node) listUnappliedCommands() (commands [][]byte, isComplete bool, err error) {
	if n.applied.Term == 0 || n.rebuild != nil || !n.log.containsEntryID(n.applied) {
		return nil, false, nil
	}
	entries, err := n.log.readEntries(n.applied.Index+1, n.log.lastIndex+1, maxCheckedBytes)
	for offset, e := range entries {
		id := EntryID{Term: e.term, Index: n.applied.Index + 1 + uint64(offset)}
		if len(e.data) > 0 && e.data[0] == entryCommand && !n.skippedEntries[id] {
			commands = append(commands, e.data[1:])
		}
	}
	return commands, n.applied.Index+uint64(len(entries)) == n.log.lastIndex, err
}

func (n *Node) finishLogCheck(last EntryID, result LogCheckResult) {
	c := &n.checker
	requests := c.running
	c.running, c.isRunning = [ReplicaCount]pendingCheckRequest{}, false
	if result != LogConfirmed {
		c.nextStartTick = n.tickCount + checkPauseTicks
	}
	for index, request := range requests {
		id, response := ReplicaID(index+1), &checkResponse{id: request.id}
		if request.last == last {
			response.result = result
		}
		switch p := n.getPeer(id); {
		case request.id == 0 || n.phase == phaseStopped:
		case p == nil:
			n.handleCheckResponse(id, response)
		case p.boot == request.boot:
			n.sendMessage(p, response)
		}
	}
	n.startLogCheck()
}
