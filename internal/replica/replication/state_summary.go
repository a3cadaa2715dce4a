package replication

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// requiredSummaryCount peers include an honest one.
const requiredSummaryCount = 2

// stateSummary identifies the state at one entry. A replica copies a state only if two peers report its summary.
type stateSummary struct {
	applied   EntryID
	byteCount uint64
	digest    [sha256.Size]byte
}

func hashPairs(hasher hash.Hash, pairs pairList) {
	for _, p := range pairs {
		hasher.Write(binary.BigEndian.AppendUint64(nil, uint64(len(p.key))<<32|uint64(len(p.value))))
		hasher.Write(p.key)
		hasher.Write(p.value)
	}
}

// summaryRequest asks a peer to keep a snapshot for the transfer id once it has applied exactly index.
type summaryRequest struct {
	id, index uint64
}

func (*summaryRequest) getKind() messageKind { return kindSummaryRequest }

func (m *summaryRequest) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.id)
	wire.Uint(c, &m.index)
}

// summaryResponse confirms the snapshot. summary is zero while the peer computes it.
type summaryResponse struct {
	id      uint64
	summary stateSummary
}

func (*summaryResponse) getKind() messageKind { return kindSummaryResponse }

func (m *summaryResponse) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.id)
	m.summary.applied.Transcode(c)
	wire.Uint(c, &m.summary.byteCount)
	c.Fixed(m.summary.digest[:])
}

// predictSnapshotIndex returns an index that two peers will probably reach soon after a request arrives. Every
// other attempt takes the highest prediction, which one peer can choose, because no peer can return to a lower index.
func (n *Node) predictSnapshotIndex() uint64 {
	indices := []uint64{0, 0}
	for _, p := range n.peers {
		if n.isReachable(p) {
			indices = append(indices, p.appliedIndex+3*p.appliedGrowth)
		}
	}
	slices.Sort(indices)
	n.transferCount++
	return indices[len(indices)-1-n.transferCount%requiredSummaryCount]
}

func (n *Node) handleSummaryRequest(from *peer, m *summaryRequest) {
	if n.hasWithdrawn() { // Two diverged replicas would confirm each other's state.
		return
	}
	if from.outgoingTransfer == nil || m.id > from.outgoingTransfer.id {
		from.closeOutgoingTransfer()
		from.outgoingTransfer = &outgoingTransfer{id: m.id, awaitedIndex: m.index, startKeys: [][]byte{nil}}
	}
	if d := from.outgoingTransfer; d.id == m.id {
		d.expiryTick = n.tickCount + 2*sourceTimeoutTicks
		n.takeAwaitedSnapshots()
		if d.snapshot != nil {
			n.sendMessage(from, &summaryResponse{id: d.id, summary: d.summary})
		} else if m.index > n.applied.Index {
			from.requestedIndex = m.index
			n.callRaft(n.learnRequestedIndices)
		}
	}
}

// learnRequestedIndices waits until no leader is known. A leader whose quorum includes a replica that needs a transfer
// commits nothing, and the requests may never arrive between two such leaders.
func (n *Node) learnRequestedIndices() {
	for _, p := range n.peers {
		if n.phase == phaseRunning && p.requestedIndex != 0 && n.raft.BasicStatus().Lead == raft.None {
			n.learnCommitIndex(p.requestedIndex)
			p.requestedIndex = 0
		}
	}
}

// learnCommitIndex commits through index if a peer has applied that entry. Without a leader, two replicas would
// otherwise stay at different indices, and could not confirm a state to the third that an election needs.
func (n *Node) learnCommitIndex(index uint64) {
	status := n.raft.BasicStatus()
	for _, p := range n.peers {
		switch applied := p.probes.applied; {
		case index <= status.GetCommit() || applied.Index != index || applied.Term > maxRejoinTerm:
			continue
		case n.log.containsEntryID(applied):
			n.stepRaft(convertToRaftMessage(p.id, n.config.ID,
				&raftMessage{messageType: uint8(raftpb.MsgHeartbeat), term: status.GetTerm(), commit: index}))
			_ = n.raft.ForgetLeader() // Raft never refuses this local message.
		default:
			n.suspendRaft(&catchUp{target: applied, source: p})
		}
		return
	}
}

func (n *Node) isSnapshotAwaited(index uint64) bool {
	return slices.ContainsFunc(n.peers, func(p *peer) bool {
		return p.outgoingTransfer != nil && p.outgoingTransfer.awaitedIndex == index
	})
}

func (n *Node) takeAwaitedSnapshots() {
	for _, p := range n.peers {
		if d := p.outgoingTransfer; d != nil && d.awaitedIndex == n.applied.Index && d.awaitedIndex != 0 {
			d.awaitedIndex, d.applied, d.snapshot = 0, n.applied, n.config.Storage.State.NewSnapshot()
			n.sendMessage(p, &summaryResponse{id: d.id})
			n.summarizeSnapshot(p, d, sha256.New(), nil, 0)
		}
	}
}

// summarizeSnapshot hashes the snapshot from the key start on, one chunk per step, so it can be closed meanwhile.
func (n *Node) summarizeSnapshot(to *peer, d *outgoingTransfer, hasher hash.Hash, start []byte, byteCount uint64) {
	var err error
	n.config.Loop.Offload(func() {
		var pairs pairList
		pairs, start, err = d.readChunk(start, maxChunkBytes)
		hashPairs(hasher, pairs)
		byteCount += pairs.getSize()
	}, func() {
		switch {
		case d.snapshot == nil:
		case err != nil:
			n.stopOnError(fmt.Errorf("read the state for %s: %w", n.getName(to.id), err))
		case start != nil:
			n.summarizeSnapshot(to, d, hasher, start, byteCount)
		default:
			d.summary = stateSummary{applied: d.applied, byteCount: byteCount, digest: [sha256.Size]byte(hasher.Sum(nil))}
			n.sendMessage(to, &summaryResponse{id: d.id, summary: d.summary})
		}
	})
}
