package replication

import (
	"bytes"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

const (
	// maxPendingReads bounds the outstanding read barriers.
	maxPendingReads = 1 << 16
	// readTimeoutTicks exceeds the duration of an ordinary failover.
	readTimeoutTicks = 36
	// readPipelineInterval separates ReadIndex requests while an earlier one is unanswered.
	readPipelineInterval = 5 * time.Millisecond
)

type readBarrier struct {
	// sequence is the first ReadIndex request that is sent after the barrier was requested.
	sequence uint64
	// index is the commit index to wait for, once the barrier is confirmed.
	index      uint64
	expiryTick uint64
	done       func(error)
}

// readQueue batches barriers: the answer to a ReadIndex request confirms every barrier
// that was requested before it was sent. A retransmission is therefore a new request.
type readQueue struct {
	barriers []readBarrier
	// confirmedCount is the length of the prefix of barriers that has an index.
	confirmedCount                  int
	sentSequence, confirmedSequence uint64
	sentTime                        time.Duration
	// requestDue means that another request must be sent.
	requestDue bool
	// skipsReadIndex is set from a confirmation by a confirmer until the next retransmission or leader change.
	skipsReadIndex bool
	timer          eventloop.Timer
}

// RequestReadBarrier calls done(nil) once the local state includes every command that was
// committed before the call, or with ErrUnavailable or ErrOverloaded within two seconds.
// It works on any replica.
func (n *Node) RequestReadBarrier(done func(error)) {
	q := &n.reads
	var refusal error
	switch {
	case n.phase != phaseRunning:
		refusal = ErrUnavailable
	case len(q.barriers) >= maxPendingReads:
		refusal = ErrOverloaded
	default:
		q.barriers = append(q.barriers, readBarrier{sequence: q.sentSequence + 1, expiryTick: n.tickCount + readTimeoutTicks,
			done: done})
		n.scheduleReadRequest()
		return
	}
	n.config.Loop.Schedule(0, func() {
		if n.phase != phaseStopped {
			done(refusal)
		}
	})
}

func (n *Node) scheduleReadRequest() {
	q := &n.reads
	q.requestDue = true
	if q.sentSequence == q.confirmedSequence {
		n.scheduleAdvance()
	} else if q.timer == nil {
		q.timer = n.config.Loop.Schedule(readPipelineInterval, func() {
			q.timer = nil
			if q.requestDue {
				n.scheduleReadRequest()
				n.advanceRaft()
			}
		})
	}
}

// retransmitReads repeats the request for the unconfirmed barriers, which may have been lost.
func (n *Node) retransmitReads() {
	if n.phase == phaseRunning && n.reads.confirmedCount < len(n.reads.barriers) {
		n.reads.skipsReadIndex = false
		n.scheduleReadRequest()
	}
}

func (n *Node) submitReads() {
	q := &n.reads
	if !q.requestDue || n.phase != phaseRunning {
		return
	}
	now := n.config.Loop.Now()
	if q.sentSequence > q.confirmedSequence && now < q.sentTime+readPipelineInterval {
		return
	}
	q.sentSequence++
	// The leader responds to the current boot, even if an earlier one sent the request.
	context := binary.BigEndian.AppendUint64(bytes.Clone(n.boot[:]), q.sentSequence)
	n.sendReadQueries(context, !q.skipsReadIndex || now > q.sentTime+confirmerRotationInterval)
	if !q.skipsReadIndex {
		n.raft.ReadIndex(context)
	}
	q.sentTime, q.requestDue = now, false
}

func (n *Node) parseReadContext(context []byte) (sequence uint64, isOwnRequest bool) {
	encoded, hasOwnBoot := bytes.CutPrefix(context, n.boot[:])
	if !hasOwnBoot || len(encoded) != 8 {
		return 0, false
	}
	sequence = binary.BigEndian.Uint64(encoded)
	return sequence, sequence <= n.reads.sentSequence
}

func (n *Node) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		if sequence, isOwnRequest := n.parseReadContext(state.RequestCtx); isOwnRequest {
			n.reads.confirmBarriers(sequence, state.Index)
		}
	}
}

// confirmBarriers makes the barriers up to the request with sequence wait for commitIndex.
func (q *readQueue) confirmBarriers(sequence, commitIndex uint64) {
	q.confirmedSequence = max(q.confirmedSequence, sequence)
	for ; q.confirmedCount < len(q.barriers) && q.barriers[q.confirmedCount].sequence <= sequence; q.confirmedCount++ {
		q.barriers[q.confirmedCount].index = commitIndex
	}
}

func (n *Node) completeReads() {
	if n.isLogUnused() { // The read index can be that of an earlier log.
		return
	}
	for q := &n.reads; n.phase == phaseRunning && q.confirmedCount > 0 && q.barriers[0].index <= n.applied.Index; {
		q.removeOldest().done(nil)
	}
}

func (n *Node) tickReads() {
	q := &n.reads
	for n.phase != phaseStopped && len(q.barriers) > 0 && (n.phase != phaseRunning ||
		n.tickCount >= q.barriers[0].expiryTick) {
		q.removeOldest().done(ErrUnavailable)
	}
	if n.tickCount%announcementTicks == 0 {
		n.retransmitReads()
	}
}

func (q *readQueue) removeOldest() readBarrier {
	oldest := q.barriers[0]
	q.barriers[0] = readBarrier{}
	q.barriers, q.confirmedCount = q.barriers[1:], max(q.confirmedCount-1, 0)
	return oldest
}
