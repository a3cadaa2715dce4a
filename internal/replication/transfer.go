package replication

import (
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/kv"
)

// transferWindow is the number of chunks that may be sent but not yet durable.
const transferWindow = 8

// transfer is the receiving side of a state transfer.
//
// It overwrites the state in place, so it needs no second copy on disk. That is safe
// because it starts only when the local log lacks a committed entry: a quorum without this
// replica holds that entry, and with it everything that this replica helped to commit.
// The term and vote are kept. After a crash the state has no marker and is copied again.
type transfer struct {
	sourceBoot nonce
	startTime  time.Duration
	// applied is the entry ID of the source's snapshot, once the first chunk has arrived.
	applied EntryID
	// outOfOrderChunks holds the chunks that arrived before their predecessors.
	outOfOrderChunks          map[uint64]*stateChunk
	queuedCount, durableCount uint64
	byteCount                 uint64
}

func (n *Node) startTransfer() {
	c := n.catchUp
	n.config.Logger.Info("copying the state", "source", n.getName(c.source.id))
	c.requestID = 0
	loaded := n.applied.Index > 0
	n.applied = EntryID{}
	n.log.resetEntries(EntryID{})
	if loaded {
		n.config.StateMachine.Unload()
	}
	// The log is emptied first, because a log without its state is reported as corruption.
	n.log.flushWrites(func() {
		n.stateWrites.addMutation(func(writer kv.Writer) {
			writer.DeleteRange([]byte{0}, kv.ComputePrefixEnd(stateMarkerKey))
		})
		n.stateWrites.flushWrites(func() {
			c.transfer = &transfer{sourceBoot: c.source.boot, startTime: n.config.Loop.Now(),
				outOfOrderChunks: map[uint64]*stateChunk{}}
			c.requestID, c.idleTicks = n.allocateRequestID(), 0
			n.sendCatchUpRequest()
		})
	})
}

func (n *Node) handleStateChunk(m *stateChunk) {
	c := n.catchUp
	if c == nil || c.transfer == nil || m.id != c.requestID {
		return
	}
	t := c.transfer
	if t.applied.Index == 0 {
		t.applied = m.applied
	}
	if m.applied != t.applied || m.sequence < t.queuedCount || m.sequence >= t.durableCount+transferWindow {
		return
	}
	t.outOfOrderChunks[m.sequence] = m
	for chunk := t.outOfOrderChunks[t.queuedCount]; chunk != nil; chunk = t.outOfOrderChunks[t.queuedCount] {
		delete(t.outOfOrderChunks, t.queuedCount)
		t.queuedCount++
		n.storeChunk(c, chunk)
	}
}

func (n *Node) storeChunk(c *catchUp, chunk *stateChunk) {
	t, genesisDigest := c.transfer, n.config.GenesisDigest
	c.idleTicks = 0
	n.stateWrites.addMutation(chunk.pairs.writeTo)
	if chunk.final {
		c.requestID = 0
		n.stateWrites.addMutation(func(writer kv.Writer) { writeStateMarker(writer, genesisDigest, chunk.applied) })
	}
	n.stateWrites.flushWrites(func() {
		if c.transfer != t {
			return
		}
		t.durableCount++
		t.byteCount += chunk.pairs.getSize()
		n.sendMessage(c.source, &stateRequest{id: chunk.id, sequence: t.durableCount})
		if chunk.final {
			n.finishTransfer(t)
		}
	})
}

func (n *Node) finishTransfer(t *transfer) {
	n.config.Logger.Info("copied the state", "bytes", t.byteCount, "duration", n.config.Loop.Now()-t.startTime,
		"applied_index", t.applied.Index)
	n.applied, n.syncedIndex = t.applied, t.applied.Index
	n.log.resetEntries(t.applied)
	if err := n.config.StateMachine.Load(); err != nil {
		n.stopOnError(fmt.Errorf("load the copied state: %w", err))
		return
	}
	n.log.flushWrites(func() { n.requestEntriesAfter(t.applied) })
}
