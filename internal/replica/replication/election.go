package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// leaderTimeoutTicks is the silence after which a follower gives up its leader, at scale 1 and a round trip of zero.
	leaderTimeoutTicks = 5
	// maxLeaderTimeoutTicks bounds that timeout.
	maxLeaderTimeoutTicks = 80
	// staggerTicks separates the first campaigns of the followers after a leader failed.
	staggerTicks = 2
	// maxTimeoutScale bounds the growth of the timeouts on an overloaded machine or network.
	maxTimeoutScale = 16
	// scaleDecayTicks is the time without a premature timeout after which the scale halves.
	scaleDecayTicks = 600
)

// electionState replaces the election timer of the Raft library, whose randomness
// cannot be seeded. Only a leader calls Tick; followers call ForgetLeader and Campaign.
type electionState struct {
	// lastLeaderMessageTick is the time of the last message from the leader.
	lastLeaderMessageTick uint64
	// campaignTick is the time of the next campaign while no leader is known.
	campaignTick uint64
	// scale multiplies the timeouts, and was last changed at scaleTick.
	scale, scaleTick uint64
	// suspect is the last leader that timed out, at suspectTick.
	suspect     ReplicaID
	suspectTick uint64
}

func (n *Node) tickElection() {
	e := &n.election
	if n.tickCount >= e.scaleTick+scaleDecayTicks {
		e.scale, e.scaleTick = max(e.scale/2, 1), n.tickCount
	}
	switch status := n.raft.BasicStatus(); {
	case status.RaftState == raft.StateLeader:
		n.postponeCampaign()
		n.raft.Tick()
	case status.Lead != raft.None:
		if n.tickCount > e.lastLeaderMessageTick+n.computeLeaderTimeout(ReplicaID(status.Lead)) {
			e.suspect, e.suspectTick = ReplicaID(status.Lead), n.tickCount
			n.forgetLeader(e.suspect)
		}
	case n.tickCount >= e.campaignTick:
		if status.RaftState == raft.StateCandidate {
			n.doubleTimeouts()
		}
		n.postponeCampaign()
		_ = n.raft.Campaign() // Raft never refuses this local message.
	}
}

// forgetLeader lets the replica grant votes again, and schedules its own campaign by its
// rank among the healthy replicas after the leader in ID order, which avoids split votes.
func (n *Node) forgetLeader(leader ReplicaID) {
	_ = n.raft.ForgetLeader() // Raft never refuses this local message.
	var rank uint64
	for id := leader%ReplicaCount + 1; id != n.config.ID; id = id%ReplicaCount + 1 {
		if p := n.getPeer(id); n.isReachable(p) && p.phase == phaseRunning && p.probes.Report.Cause == 0 {
			rank++
		}
	}
	if n.monitor.Cause != 0 {
		rank += ReplicaCount
	}
	n.election.campaignTick = n.tickCount + 1 + rank*(staggerTicks*n.election.scale+n.countCommitTicks())
}

// computeLeaderTimeout allows for three of the slowest recent round trips to leader, which covers a retransmission.
func (n *Node) computeLeaderTimeout(leader ReplicaID) uint64 {
	roundTripTicks := uint64(3 * n.getPeer(leader).probes.PeakRoundTrip / tickInterval)
	return min(n.election.scale*leaderTimeoutTicks+roundTripTicks, maxLeaderTimeoutTicks)
}

// countCommitTicks returns the duration of one round of an election.
func (n *Node) countCommitTicks() uint64 { return uint64(n.monitor.GetCommitLatency() / tickInterval) }

// observeRaftMessage updates the timers after Raft has processed m.
func (n *Node) observeRaftMessage(from ReplicaID, m *raftMessage) {
	e := &n.election
	if from == e.suspect {
		// A leader that is heard soon after its timeout was slow, not down.
		e.suspect = 0
		if n.tickCount <= e.suspectTick+4*e.scale*leaderTimeoutTicks {
			n.doubleTimeouts()
		}
	}
	status := n.raft.BasicStatus()
	if ReplicaID(status.Lead) == from && m.term == status.GetTerm() {
		e.lastLeaderMessageTick = n.tickCount
	}
	// n.log still holds the term and vote from before m. An election needs time to finish.
	if status.GetVote() != raft.None && (status.GetTerm() != n.log.term || ReplicaID(status.GetVote()) != n.log.vote) ||
		m.getType() == raftpb.MsgVoteResp && !m.reject {
		n.postponeCampaign()
	}
}

func (n *Node) doubleTimeouts() {
	n.election.scale, n.election.scaleTick = min(2*n.election.scale, maxTimeoutScale), n.tickCount
}

func (n *Node) postponeCampaign() {
	timeout := min(2*n.election.scale*leaderTimeoutTicks+2*n.countCommitTicks(), maxLeaderTimeoutTicks)
	n.election.campaignTick = n.tickCount + timeout/2 + n.random.Uint64N(timeout)
}

// expediteCampaign shortens the wait for the first leader when a replica starts to run.
func (n *Node) expediteCampaign() {
	if n.raft != nil && n.log.vote == 0 {
		n.election.campaignTick = min(n.election.campaignTick, n.tickCount+1+n.random.Uint64N(2*staggerTicks))
	}
}
