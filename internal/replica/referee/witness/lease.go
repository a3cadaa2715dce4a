package witness

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// leaseState is the writer's part of the read lease. A witness stores no segment of a later term within
// segment.LeaseWait after it has reported the replica's, and any two quorums share a correct witness. So no recovery
// acknowledges anything during the lease. See journal/read-leases.md.
type leaseState struct {
	// timestampOrigin is random, so that no response to an earlier process matches a nonce or a timestamp of this one.
	timestampOrigin uint64
	// leaseExpiry is that of the last machine.WitnessCondition.
	leaseExpiry time.Duration
	// leaseSetIndex is the StartIndex of the latest set at the last commit.
	leaseSetIndex uint64
	// raftTerm is that of the latest known leader. isRaftTermChecked is set once the ledger has contained the heads that
	// a quorum has reported since. Three replicas that return on old disks elect a leader without acknowledged entries.
	raftTerm          uint64
	isRaftTermChecked bool
}

func generateTimestampOrigin(random io.Reader) uint64 {
	var encoded [8]byte
	if _, err := io.ReadFull(random, encoded[:]); err != nil {
		panic(fmt.Sprintf("generate a timestamp origin: %v", err))
	}
	return binary.BigEndian.Uint64(encoded[:])>>2 + 1
}

func (w *writer) getTimestamp() uint64 { return w.timestampOrigin + uint64(w.Now()) }

func (w *writer) hasLease() bool { return w.Now() < w.leaseExpiry }

// computeLeaseExpiry needs a quorum of each of sets, because a restore can end at any unwitnessed entry.
func (w *writer) computeLeaseExpiry(sets []*witnessSet) time.Duration {
	if !w.isRaftTermChecked {
		return w.findPeerLeaseExpiry()
	}
	expiry := time.Duration(math.MaxInt64)
	for _, set := range sets {
		expiries := make([]time.Duration, len(set.members))
		for index, operator := range set.members {
			if h := w.heads[operator]; h != nil && h.report != nil && h.report.Term <= w.witnessed.Term {
				expiries[index] = w.renewWitnessLease(h)
			}
		}
		slices.Sort(expiries)
		expiry = min(expiry, expiries[len(expiries)-set.quorum.AcknowledgementCount])
	}
	return max(expiry, w.findPeerLeaseExpiry())
}

// renewWitnessLease returns h.leaseExpiry. A head that the ledger lacks renews it only once the replica has caught up,
// because it may be from a second quorum of the same term.
func (w *writer) renewWitnessLease(h *head) time.Duration {
	if h.leaseExpiry < h.reportExpiry &&
		(h.report.Term < w.witnessed.Term || h.report.Head.Size == 0 || w.containsBoundary(h.report.Head)) {
		h.leaseExpiry = h.reportExpiry
	}
	return h.leaseExpiry
}

// findPeerLeaseExpiry returns the time until which two peers have a lease, for a replica that reaches too few
// witnesses. One of them is correct. A peer whose witnessed size precedes the latest set may not know that set.
func (w *writer) findPeerLeaseExpiry() time.Duration {
	var expiries [protocol.RefereeCount]time.Duration
	latestSetIndex := w.getLatestSetIndex()
	for index, peer := range w.peers {
		// The peer has computed the duration after it received that timestamp.
		if prefix := &peer.verified; prefix.RaftTerm == w.raftTerm && prefix.End.Size >= latestSetIndex &&
			prefix.ReceivedTimestamp >= w.timestampOrigin && prefix.ReceivedTimestamp <= w.getTimestamp() {
			expiries[index] = time.Duration(prefix.ReceivedTimestamp-w.timestampOrigin) +
				time.Duration(min(prefix.LeaseNanoseconds, uint64(segment.LeaseDuration)))
		}
	}
	slices.Sort(expiries[:])
	return expiries[len(expiries)-segment.SignerCount]
}

// describeLease sets the fields of prefix from which the peer at replicaIndex derives a lease.
func (w *writer) describeLease(prefix *message.WitnessedPrefix, replicaIndex int) {
	prefix.Timestamp, prefix.ReceivedTimestamp = w.getTimestamp(), w.peers[replicaIndex].timestamp
	prefix.RaftTerm = w.raftTerm
	prefix.LeaseNanoseconds = uint64(min(max(w.leaseExpiry-w.Now(), 0), segment.LeaseDuration))
}

// getLatestSetIndex returns the StartIndex of the set that witnesses the next entry, or 0 if there is none.
func (w *writer) getLatestSetIndex() uint64 {
	view := w.GetView()
	if set, _ := view.GetWitnessSetAt(view.GetSize()); set != nil {
		return set.StartIndex
	}
	return 0
}

// renewLeaseForNewLeader must follow each change of the leader, and precede the read barriers that it confirms.
func (w *writer) renewLeaseForNewLeader(raftTerm uint64) {
	if _, hasLeader := w.GetLeader(); !hasLeader || raftTerm == w.raftTerm {
		return
	}
	w.raftTerm, w.isRaftTermChecked = raftTerm, false
	clear(w.heads)
	w.publishCondition()
	if w.isReadable() {
		w.pollHeads()
	}
}

// renewLeaseForNewSet must follow each commit, and precede the read barriers that the commit completes.
func (w *writer) renewLeaseForNewSet() {
	if index := w.getLatestSetIndex(); index != w.leaseSetIndex && w.isReadable() {
		w.leaseSetIndex = index
		w.publishCondition()
		w.pollHeads()
	}
}
