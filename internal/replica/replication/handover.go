package replication

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/fuller-keyforge/keyforge/internal/replica/replication/health"
)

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
		successor := n.monitor.FindSuccessor(nil)
		if successor == nil {
			return 0, errors.New("no other replica is running, reachable and healthy")
		}
		p = n.getPeer(ReplicaID(successor.ID))
	case p == nil:
		return 0, fmt.Errorf("replica ID is %d, expected 1 to %d", target, ReplicaCount)
	case !n.hasCurrentReport(p):
		return 0, fmt.Errorf("%s is unreachable or is rejoining", n.getName(target))
	case p.probes.Report.Cause != 0:
		return 0, fmt.Errorf("%s is impaired: %s", n.getName(target), p.probes.Report.DescribeCause())
	}
	n.startHandover(p)
	n.scheduleAdvance()
	return p.id, nil
}

func (n *Node) startHandover(p *peer) {
	n.config.Logger.Info("transferring leadership", "target", n.getName(p.id), "commit_latency",
		n.monitor.GetCommitLatency(), "target_commit_latency", p.probes.Report.GetCommitLatency())
	n.raft.TransferLeader(uint64(p.id))
	// Raft waits for the target's acknowledgement. On an ordered link, the request can follow the entries at once.
	if status := n.raft.Status(); status.Progress[uint64(p.id)].State == tracker.StateReplicate &&
		status.Progress[uint64(p.id)].Next > n.log.lastIndex {
		n.sendMessage(p, &raftMessage{messageType: uint8(raftpb.MsgTimeoutNow), term: status.GetTerm()})
	}
}

// tickHandover starts a handover if selectPeer, a method of the monitor, returns a peer.
func (n *Node) tickHandover(selectPeer func(health.Role, time.Duration) *health.Peer) {
	n.callRaft(func() {
		role := health.RoleFollower
		if status := n.raft.BasicStatus(); status.RaftState == raft.StateLeader {
			role = health.RoleLeader
			if status.LeadTransferee != raft.None {
				role = health.RoleTransferringLeader
			}
		}
		if target := selectPeer(role, time.Duration(n.tickCount)*tickInterval); target != nil {
			n.startHandover(n.getPeer(ReplicaID(target.ID)))
		}
	})
}
