package replication

import (
	"fmt"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// outgoingTransfer is the sending side of a state transfer: go-back-N over one snapshot.
type outgoingTransfer struct {
	id      uint64
	applied EntryID
	// awaitedIndex is the applied index at which to take the snapshot, or zero.
	awaitedIndex uint64
	// summary is zero until it is computed.
	summary stateSummary
	// startKeys holds the first key of each chunk from acknowledgedCount on, as far as known.
	startKeys                    [][]byte
	acknowledgedCount, sentCount uint64
	// chunkCount is zero until the last chunk has been read.
	chunkCount uint64
	reading    bool
	expiryTick uint64

	// mutex keeps the snapshot from being closed during a read outside the loop.
	mutex    sync.Mutex
	snapshot kv.Snapshot
}

func (p *peer) closeOutgoingTransfer() {
	if d := p.outgoingTransfer; d != nil && d.snapshot != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.snapshot.Close()
		d.snapshot = nil
	}
}

// readChunk is readPairs for the snapshot. It returns nothing once that is closed.
func (d *outgoingTransfer) readChunk(start []byte, chunkBytes uint64) (pairs pairList, next []byte, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.snapshot == nil {
		return nil, nil, nil
	}
	return readPairs(d.snapshot, start, chunkBytes)
}

func (n *Node) expireOutgoingTransfer(p *peer) {
	if p.outgoingTransfer != nil && n.tickCount > p.outgoingTransfer.expiryTick {
		p.closeOutgoingTransfer()
	}
}

func (n *Node) handleStateRequest(from *peer, m *stateRequest) {
	d := from.outgoingTransfer
	if d == nil || d.snapshot == nil || m.id != d.id || m.sequence < d.acknowledgedCount ||
		m.sequence-d.acknowledgedCount >= uint64(len(d.startKeys)) {
		return
	}
	d.startKeys = d.startKeys[m.sequence-d.acknowledgedCount:]
	d.acknowledgedCount, d.expiryTick = m.sequence, n.tickCount+2*sourceTimeoutTicks
	if m.retransmit || d.sentCount < m.sequence {
		d.sentCount = m.sequence
	}
	if d.chunkCount > 0 && m.sequence == d.chunkCount {
		from.closeOutgoingTransfer()
	}
	n.sendNextChunk(from, d)
}

func (n *Node) sendNextChunk(to *peer, d *outgoingTransfer) {
	sequence := d.sentCount
	if d.snapshot == nil || d.reading || sequence >= d.acknowledgedCount+transferWindow || d.chunkCount > 0 &&
		sequence >= d.chunkCount {
		return
	}
	d.reading = true
	start, chunkBytes := d.startKeys[sequence-d.acknowledgedCount], n.config.Limits.ChunkBytes
	chunk := &stateChunk{id: d.id, sequence: sequence, applied: d.applied}
	message := n.newEnvelope(to.boot, chunk)
	var encoded, next []byte
	var err error
	n.config.Loop.Offload(func() {
		chunk.pairs, next, err = d.readChunk(start, chunkBytes)
		chunk.final = next == nil
		encoded = message.encode()
	}, func() {
		d.reading = false
		if d.snapshot == nil {
			return
		}
		if err != nil {
			n.stopOnError(fmt.Errorf("read the state for %s: %w", n.getName(to.id), err))
			return
		}
		if chunk.final {
			d.chunkCount = sequence + 1
		}
		if sequence+1 == d.acknowledgedCount+uint64(len(d.startKeys)) {
			d.startKeys = append(d.startKeys, next)
		}
		if d.sentCount == sequence {
			d.sentCount++
		}
		n.config.Send(to.id, encoded)
		n.sendNextChunk(to, d)
	})
}
