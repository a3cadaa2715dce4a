package replication

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// transferWindow is the number of chunks that may be sent but not yet durable.
const transferWindow = 8

// transfer is the receiving side of a state transfer. It waits until two peers report the same summary, and copies
// that state from one of them. A replica that has a state keeps it until the copy matches the summary and passes
// StateMachine.CheckSuccessor.
//
// Discarding the log is safe because it lacks a committed entry: a quorum without this replica holds that entry, and
// with it everything that this replica helped to commit. The term and vote are kept.
type transfer struct {
	// index is the applied index of the requested snapshots.
	index uint64
	// summaries holds the response of each peer that has that snapshot.
	summaries map[ReplicaID]stateSummary
	// expected is zero until enough peers agree.
	expected stateSummary

	sourceBoot nonce
	startTime  time.Duration
	// hasher is used outside the loop, by the mutations of the chunks.
	hasher hash.Hash
	// outOfOrderChunks holds the chunks that arrived before their predecessors.
	outOfOrderChunks          map[uint64]*stateChunk
	queuedCount, durableCount uint64
	byteCount                 uint64
}

func (t *transfer) isConfirmed() bool { return t.expected.applied.Index != 0 }

func (n *Node) startTransfer() {
	c := n.catchUp
	c.transfer = &transfer{index: n.predictSnapshotIndex(), summaries: map[ReplicaID]stateSummary{},
		startTime: n.config.Loop.Now(), hasher: sha256.New(), outOfOrderChunks: map[uint64]*stateChunk{}}
	c.requestID, c.idleTicks = n.allocateRequestID(), 0
	n.sendCatchUpRequest()
}

func (n *Node) handleSummaryResponse(from *peer, m *summaryResponse) {
	c := n.catchUp
	if !c.isAwaiting(m.id) || c.transfer == nil || c.transfer.isConfirmed() {
		return
	}
	t := c.transfer
	t.summaries[from.id] = m.summary
	sources := slices.DeleteFunc(n.listPeersFrom(c.source), func(p *peer) bool { return t.summaries[p.id] != m.summary })
	if len(sources) < requiredSummaryCount || m.summary.applied.Index <= n.applied.Index ||
		m.summary.applied == detachedEntryID || n.log.containsEntryID(m.summary.applied) {
		return
	}
	c.source, c.idleTicks = sources[0], 0
	t.expected, t.sourceBoot = m.summary, c.source.boot
	n.config.Logger.Info("copying the state", "source", n.getName(c.source.id), "bytes", t.expected.byteCount)
	n.stateWrites.addMutation(deleteStagedState)
	if n.applied.Index == 0 {
		n.stateWrites.addMutation(deleteState)
	}
	n.sendCatchUpRequest()
}

func (n *Node) handleStateChunk(from *peer, m *stateChunk) {
	c := n.catchUp
	if !c.isAwaiting(m.id) || from != c.source || c.transfer == nil || !c.transfer.isConfirmed() {
		return
	}
	t := c.transfer
	if m.sequence < t.queuedCount || m.sequence >= t.durableCount+transferWindow {
		return
	}
	t.outOfOrderChunks[m.sequence] = m
	for c.isAwaiting(m.id) && t.outOfOrderChunks[t.queuedCount] != nil {
		chunk := t.outOfOrderChunks[t.queuedCount]
		delete(t.outOfOrderChunks, t.queuedCount)
		t.queuedCount++
		n.storeChunk(c, chunk)
	}
}

func (n *Node) storeChunk(c *catchUp, chunk *stateChunk) {
	t, isStaged := c.transfer, n.applied.Index > 0
	t.byteCount += chunk.pairs.getSize()
	if t.byteCount > t.expected.byteCount || len(chunk.pairs) == 0 && !chunk.final {
		n.rejectSource(fmt.Errorf("its state does not have the confirmed size of %d bytes", t.expected.byteCount))
		return
	}
	c.idleTicks, c.receivingTicks = 0, 0
	if chunk.final {
		c.requestID = 0
	}
	n.stateWrites.addMutation(func(writer kv.Writer) {
		hashPairs(t.hasher, chunk.pairs)
		if isStaged {
			stagePairs(writer, chunk.pairs)
		} else {
			chunk.pairs.writeTo(writer)
		}
	})
	n.stateWrites.flushWrites(func() {
		if c.transfer != t {
			return
		}
		t.durableCount++
		n.sendMessage(c.source, &stateRequest{id: chunk.id, sequence: t.durableCount})
		if chunk.final {
			n.verifyTransfer(t)
		}
	})
}

func (n *Node) verifyTransfer(t *transfer) {
	if [sha256.Size]byte(t.hasher.Sum(nil)) != t.expected.digest {
		n.rejectSource(errors.New("its state does not have the confirmed digest"))
		return
	}
	if n.applied.Index == 0 {
		n.finishTransfer(t)
		return
	}
	if err := n.config.StateMachine.CheckSuccessor(stagedReader{n.config.Storage.State}); err != nil {
		n.rejectSource(fmt.Errorf("%w: %w", err, newDivergenceError(n.applied)))
		return
	}
	n.applied = EntryID{}
	n.log.resetEntries(EntryID{})
	n.config.StateMachine.Unload()
	// The log is emptied first, because a log without its state is reported as corruption.
	n.log.flushWrites(func() {
		n.stateWrites.addMutation(deleteState)
		n.installStagedState(t, nil)
	})
}

// installStagedState copies the staged pairs from the key start on into the state.
func (n *Node) installStagedState(t *transfer, start []byte) {
	staged, chunkBytes := stagedReader{n.config.Storage.State}, transferWindow*n.config.Limits.ChunkBytes
	var err error
	n.stateWrites.addMutation(func(writer kv.Writer) {
		var pairs pairList
		pairs, start, err = readPairs(staged, start, chunkBytes)
		pairs.writeTo(writer)
	})
	n.stateWrites.flushWrites(func() {
		switch {
		case err != nil:
			n.stopOnError(fmt.Errorf("read the copied state: %w", err))
		case start != nil:
			n.installStagedState(t, start)
		default:
			n.finishTransfer(t)
		}
	})
}

func (n *Node) finishTransfer(t *transfer) {
	applied, genesisDigest := t.expected.applied, n.config.GenesisDigest
	n.stateWrites.addMutation(deleteStagedState)
	n.stateWrites.addMutation(func(writer kv.Writer) { writeStateMarker(writer, genesisDigest, applied) })
	n.stateWrites.flushWrites(func() {
		n.config.Logger.Info("copied the state", "bytes", t.byteCount, "duration", n.config.Loop.Now()-t.startTime,
			"applied_index", applied.Index)
		n.applied, n.syncedIndex = applied, applied.Index
		if err := n.config.StateMachine.Load(); err != nil {
			n.stopOnError(fmt.Errorf("load the copied state: %w", err))
			return
		}
		n.startBackfill(n.catchUp.sourceCompacted, 0)
	})
}
