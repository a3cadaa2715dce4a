package replication

import (
	"fmt"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/kv"
)

// donation is the sending side of a state transfer: go-back-N over one snapshot.
type donation struct {
	id      uint64
	applied Position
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

func (p *peer) closeDonation() {
	if d := p.donation; d != nil && d.snapshot != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.snapshot.Close()
		d.snapshot = nil
	}
}

func (n *Node) expireDonation(p *peer) {
	if p.donation != nil && n.tickCount > p.donation.expiryTick {
		p.closeDonation()
	}
}

func (n *Node) handleStateRequest(from *peer, m *stateRequest) {
	if (from.donation == nil || m.id > from.donation.id) && m.sequence == 0 && n.applied.Index > 0 {
		from.closeDonation()
		from.donation = &donation{id: m.id, applied: n.applied, startKeys: [][]byte{nil}, snapshot: n.config.Storage.State.NewSnapshot()}
	}
	d := from.donation
	if d == nil || d.snapshot == nil || m.id != d.id || m.sequence < d.acknowledgedCount || m.sequence-d.acknowledgedCount >= uint64(len(d.startKeys)) {
		return
	}
	d.startKeys = d.startKeys[m.sequence-d.acknowledgedCount:]
	d.acknowledgedCount, d.expiryTick = m.sequence, n.tickCount+2*donorTimeoutTicks
	if m.retransmit || d.sentCount < m.sequence {
		d.sentCount = m.sequence
	}
	if d.chunkCount > 0 && m.sequence == d.chunkCount {
		from.closeDonation()
	}
	n.sendNextChunk(from, d)
}

func (n *Node) sendNextChunk(to *peer, d *donation) {
	sequence := d.sentCount
	if d.snapshot == nil || d.reading || sequence >= d.acknowledgedCount+transferWindow || d.chunkCount > 0 && sequence >= d.chunkCount {
		return
	}
	d.reading = true
	start, chunkBytes := d.startKeys[sequence-d.acknowledgedCount], n.config.Limits.ChunkBytes
	chunk := &stateChunk{id: d.id, sequence: sequence, applied: d.applied}
	message := envelope{senderBoot: n.boot, receiverBoot: to.boot, body: chunk}
	var encoded, next []byte
	var err error
	n.config.Loop.Offload(func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.snapshot != nil {
			chunk.pairs, next, err = readPairs(d.snapshot, start, chunkBytes)
			chunk.final = next == nil
			encoded = message.encode()
		}
	}, func() {
		if d.reading = false; d.snapshot == nil {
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
