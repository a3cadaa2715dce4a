package replication

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// reliefTicks is the time in which a former leader's samples recover if only its load made it slow.
	reliefTicks = 30
	// loadLatencyTicks is how long such a latency is tolerated afterwards: ten minutes.
	loadLatencyTicks = 12000
	// handoverRetryTicks separates automatic attempts, each of which holds proposals for up to checkQuorumTicks.
	handoverRetryTicks = 2 * checkQuorumTicks
)

type handoverState struct {
	// lastTick and lastLatency describe the last automatic handover, and lastTarget is its target.
	lastTick    uint64
	lastLatency time.Duration
	lastTarget  *peer
	// loadLatency is lastLatency if the replica recovered as soon as it had handed over. Any leader would be as slow.
	loadLatency time.Duration
}

// TransferLeadership starts to make target the leader, or the peer that would serve best if target is zero,
// and returns that replica. Proposals wait meanwhile. If the transfer takes over 1.5 s, this replica keeps leading.
func (n *Node) TransferLeadership(target ReplicaID) (ReplicaID, error) {
	p := n.getPeer(target)
	switch {
	case !n.isLeader():
		return 0, ErrNotLeader
	case target == n.config.ID:
		return target, nil
	case target == 0:
		p = n.findSuccessor(nil)
		if p == nil {
			return 0, errors.New("no other replica is running, reachable and healthy")
		}
	case p == nil:
		return 0, fmt.Errorf("replica ID is %d, expected 1 to %d", target, ReplicaCount)
	case !n.hasCurrentReport(p):
		return 0, fmt.Errorf("%s is unreachable or is rejoining", n.getName(target))
	case p.health.report.Cause != 0:
		return 0, fmt.Errorf("%s is impaired: %s", n.getName(target), p.health.report.DescribeCause())
	}
	n.startHandover(p)
	n.scheduleAdvance()
	return p.id, nil
}

func (n *Node) startHandover(p *peer) {
	n.config.Logger.Info("transferring leadership", "target", n.getName(p.id), "commit_latency",
		n.health.getCommitLatency(), "target_commit_latency", p.health.report.getCommitLatency())
	n.raft.TransferLeader(uint64(p.id))
	// Raft waits for the target's acknowledgement. On an ordered link, the request can follow the entries at once.
	if status := n.raft.Status(); status.Progress[uint64(p.id)].State == tracker.StateReplicate &&
		status.Progress[uint64(p.id)].Next > n.log.lastIndex {
		n.sendMessage(p, &raftMessage{messageType: uint8(raftpb.MsgTimeoutNow), term: status.GetTerm()})
	}
}

// findSuccessor returns the healthy peer other than skipped with the lowest commit latency and transit time, or nil.
func (n *Node) findSuccessor(skipped *peer) (best *peer) {
	computeLatency := func(p *peer) time.Duration {
		return p.health.report.getCommitLatency() + p.health.report.transitTime
	}
	for _, p := range n.peers {
		if p != skipped && n.hasCurrentReport(p) && !p.health.report.isSlow &&
			(best == nil || computeLatency(p) < computeLatency(best)) {
			best = p
		}
	}
	return best
}

func (n *Node) tickHandover() {
	h, status := &n.handover, n.raft.BasicStatus()
	elapsedTicks := n.tickCount - h.lastTick
	if elapsedTicks > loadLatencyTicks {
		h.loadLatency = 0
	}
	switch {
	case status.RaftState != raft.StateLeader:
		h.lastTarget = nil
		if elapsedTicks <= reliefTicks && n.findCause() == 0 {
			h.loadLatency = h.lastLatency
		}
	case !n.health.isDiskLow && (n.health.Cause == 0 || n.findCause() == 0), status.LeadTransferee != raft.None:
	case h.lastTarget == nil || elapsedTicks >= handoverRetryTicks:
		h.lastTarget = n.findSuccessor(h.lastTarget)
		if h.lastTarget != nil {
			h.lastTick, h.lastLatency = n.tickCount, n.health.getCommitLatency()
			n.startHandover(h.lastTarget)
		}
	}
}

func (n *Node) isSaturated() bool { return n.config.IsSaturated != nil && n.config.IsSaturated() }

// computeTolerance covers the latency of a saturated cluster, and that which the load has caused on a recent leader.
func (n *Node) computeTolerance() time.Duration {
	if n.isSaturated() {
		return maxTolerance
	}
	loadLatency := n.handover.loadLatency
	for _, p := range n.peers {
		if n.hasCurrentReport(p) {
			loadLatency = max(loadLatency, p.health.report.loadLatency)
		}
	}
	return min(minTolerance+2*loadLatency, maxTolerance)
}
