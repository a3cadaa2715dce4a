package replication

import (
	"fmt"
	"maps"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// A replica cannot know by itself whether its peers share an ErrCommandFailed. If it skipped the entry alone, its state
// would diverge, and if it stopped, one command could stop all replicas. So it suspends applying and asks its peers.
// See journal/bugs/shared-row-error-stops-quorum.md.

const (
	skippedEntryPrefix = 'k'
	// failureReportTicks is the time that a peer has to report the same failure.
	failureReportTicks = reachabilityTicks
)

// failedEntry is a committed entry whose command has failed with ErrCommandFailed.
type failedEntry struct {
	id    EntryID
	cause error
	// unapplied holds the batches that Raft has released since. It releases a bounded amount until they are acknowledged.
	unapplied []*raftpb.Message
	// reports holds the latest failureReport of each peer.
	reports                  map[ReplicaID]failureReport
	waitTicks, conflictTicks int
	isSkipQueued             bool
}

// failureReport says that an entry fails at the sender, or else that the sender no longer knows whether it did. A
// replica that has applied the entry sends none.
type failureReport struct {
	entryID               EntryID
	hasFailed, isResponse bool
}

func (*failureReport) getKind() messageKind { return kindFailureReport }

func (m *failureReport) Transcode(c *wire.Codec) {
	m.entryID.Transcode(c)
	c.Bool(&m.hasFailed)
	c.Bool(&m.isResponse)
}

func (n *Node) loadSkippedEntries() error {
	n.skippedEntries = make(map[EntryID]bool)
	return n.config.Storage.Log.Scan([]byte{skippedEntryPrefix}, []byte{skippedEntryPrefix + 1},
		func(_, value []byte) (bool, error) {
			var id EntryID
			err := wire.Decode(value, &id)
			n.skippedEntries[id] = true
			return true, err
		})
}

func (n *Node) suspendApplying(id EntryID, cause error) {
	n.config.Logger.Error("cannot apply a log entry, and asks the other replicas", "index", id.Index, "error", cause)
	n.failedEntry = &failedEntry{id: id, cause: cause, reports: make(map[ReplicaID]failureReport)}
	n.sendFailureReports()
}

func (n *Node) sendFailureReports() {
	for _, p := range n.peers {
		n.sendMessage(p, &failureReport{entryID: n.failedEntry.id, hasFailed: true})
	}
}

func (n *Node) handleFailureReport(from *peer, m *failureReport) {
	f := n.failedEntry
	isSuspended := f != nil && f.id == m.entryID
	hasFailed := isSuspended || n.skippedEntries[m.entryID]
	if !m.isResponse && (hasFailed || m.entryID.Index <= n.log.compacted.Index) {
		n.sendMessage(from, &failureReport{entryID: m.entryID, hasFailed: hasFailed, isResponse: true})
	}
	if isSuspended && n.phase == phaseRunning {
		f.reports[from.id] = *m
		n.resolveFailedEntry()
	}
}

func (n *Node) tickFailedEntry() {
	f := n.failedEntry
	if f == nil || f.isSkipQueued || n.phase != phaseRunning {
		return
	}
	f.waitTicks++
	n.sendFailureReports()
	if n.resolveFailedEntry() {
		f.conflictTicks++
	} else {
		f.conflictTicks = 0
	}
	if f.conflictTicks > failureReportTicks {
		n.stopOnError(fmt.Errorf("apply log entry %d, which another replica has applied: %w", f.id.Index, f.cause))
	}
}

// resolveFailedEntry skips the entry if it has failed at a quorum, and no reachable peer has applied it. It reports
// whether a peer has passed the entry although that condition does not hold.
func (n *Node) resolveFailedEntry() (hasConflict bool) {
	f := n.failedEntry
	failureCount := 1
	var isPassed, isApplied, isAwaited bool
	for _, p := range n.peers {
		report, hasReported := f.reports[p.id]
		if report.hasFailed {
			failureCount++
		} else if n.isReachable(p) {
			hasPassed := p.appliedIndex >= f.id.Index
			isPassed, isApplied = isPassed || hasPassed, isApplied || hasPassed && !hasReported
			isAwaited = isAwaited || p.phase == phaseRunning && !hasReported && f.waitTicks < failureReportTicks
		}
	}
	if failureCount < QuorumSize || isApplied || isAwaited {
		return isPassed
	}
	if !f.isSkipQueued {
		n.skipFailedEntry(f)
	}
	return false
}

// skipFailedEntry stores the decision first, so that it also holds when the entry is applied again after a restart.
func (n *Node) skipFailedEntry(f *failedEntry) {
	f.isSkipQueued = true
	id, compactedIndex := f.id, n.log.compacted.Index
	maps.DeleteFunc(n.skippedEntries, func(skipped EntryID, _ bool) bool { return skipped.Index <= compactedIndex })
	n.log.queue.addMutation(func(writer kv.Writer) {
		writer.DeleteRange(encodeLogKey(skippedEntryPrefix, 0), encodeLogKey(skippedEntryPrefix, compactedIndex+1))
		writer.Set(encodeLogKey(skippedEntryPrefix, id.Index), wire.Encode(&id))
	})
	n.log.flushWrites(func() {
		n.config.Logger.Warn("skipped a log entry that fails at a quorum", "index", id.Index)
		n.skippedEntries[id] = true
		if n.failedEntry != f {
			return
		}
		n.failedEntry = nil
		node := n.raft
		n.callRaft(func() {
			for _, committed := range f.unapplied {
				n.applyCommitted(node, committed, true)
			}
			n.completeReads()
		})
	})
}
