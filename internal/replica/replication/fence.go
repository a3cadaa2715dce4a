package replication

import (
	"math/bits"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Two running replicas, the witnesses, can complete a cold rejoin without the replicas that are down, if they can
// prove that the other three never formed a quorum. The proof is a fence from the previous boot of each restarted
// replica. See journal/rejoin.md.
const (
	witnessCount = ReplicaCount - QuorumSize
	// A peer is down after downTicks of silence, or if its link closes within exitTicks of an announcement, as it does
	// when the process exits, or if it has not appeared within exitTicks of the start.
	downTicks = 600
	exitTicks = 3 * announcementTicks
	// After one failed catch-up, the next counts as progress once it has lasted progressTicks. Each further failure
	// doubles that, up to maxFailedCatchUpCount.
	progressTicks         = 100
	maxFailedCatchUpCount = 10
)

// replicaSet has the bit 1<<id for each member.
type replicaSet uint8

func (s replicaSet) containsReplica(id ReplicaID) bool { return s&(1<<id) != 0 }

// fence is the promise of one boot to drop the Raft messages of some replicas. It binds that boot for as long as
// witnessCount peers may hold it. A later probe replaces it.
type fence struct {
	replicas replicaSet
	// bounds holds, by ReplicaID-1, the boot's term and last entry when it fenced that replica.
	bounds [ReplicaCount]fenceBound
}

type fenceBound struct {
	term uint64
	last EntryID
}

func (f *fence) Transcode(c *wire.Codec) {
	wire.Uint(c, &f.replicas)
	for index := range f.bounds {
		if f.replicas.containsReplica(ReplicaID(index + 1)) {
			wire.Uint(c, &f.bounds[index].term)
			f.bounds[index].last.Transcode(c)
		}
	}
}

// coversReplicas reports whether each of absent was fenced before the boot went beyond tally.
func (f *fence) coversReplicas(absent replicaSet, tally pollTally) bool {
	for index, bound := range f.bounds {
		if absent.containsReplica(ReplicaID(index+1)) && (bound.term > tally.term || bound.last.IsAfter(tally.last)) {
			return false
		}
	}
	return absent&^f.replicas == 0
}

// updateFence selects the fence for the next probes. It is empty until an earlier fence of a replica that is no
// longer down has been withdrawn, so two disjoint pairs of witnesses never hold fences of each other.
func (n *Node) updateFence() {
	down := n.listDownReplicas()
	bound := fenceBound{term: n.log.term, last: n.log.getLast()}
	c := n.catchUp
	inheritsFence := c != nil && c.absent != 0
	if inheritsFence { // The local log may still lack what the earlier boots took part in.
		down, bound = down&c.absent, fenceBound{term: c.term - 1, last: c.target}
	}
	if n.phase != phaseRunning && !inheritsFence || n.listFencedReplicas()&^down != 0 {
		down = 0
	}
	for _, p := range n.peers {
		if !n.fence.replicas.containsReplica(p.id) {
			n.fence.bounds[p.id-1] = bound
		}
	}
	n.fence.replicas = down
}

// listDownReplicas returns the peers to fence. Beyond witnessCount, no new fence has enough holders. The current one
// stays for reachabilityTicks, because a machine that shuts down may lose its links one by one. A peer that has
// returned stays fenced while it waits for its rejoin, because until then it cannot replace this replica in a quorum.
func (n *Node) listDownReplicas() (down replicaSet) {
	var latestTick uint64
	fenced := n.fence.replicas
	if n.catchUp != nil {
		fenced |= n.catchUp.absent
	}
	for _, p := range n.peers {
		if n.tickCount >= p.downTick {
			down, latestTick = down|1<<p.id, max(latestTick, p.downTick)
		} else if p.phase < phaseCatchingUp && fenced.containsReplica(p.id) || n.isRejoinOverdue(p) {
			down |= 1 << p.id
		}
	}
	switch {
	case bits.OnesCount8(uint8(down)) <= witnessCount:
		return down
	case n.tickCount < latestTick+reachabilityTicks:
		return down & n.fence.replicas
	}
	return 0
}

// updateRejoinDeadline gives p downTicks to take a leader's grant, or no time if it is fenced already. An expired
// deadline outlasts the outage of a third replica, which ends both the leadership and the fence.
func (n *Node) updateRejoinDeadline(p *peer, announced phase) {
	switch {
	case announced == phaseRunning:
		p.failedCatchUpCount = 0
	case announced == phaseRejoining && p.phase == phaseCatchingUp:
		p.failedCatchUpCount = min(p.failedCatchUpCount+1, maxFailedCatchUpCount)
	case announced == phaseCatchingUp && p.phase != phaseCatchingUp:
		p.catchUpStartTick = n.tickCount
	}
	// A disk of another branch takes every grant, and then refuses each source.
	isWaiting := announced == phaseRejoining ||
		p.failedCatchUpCount > 0 && n.tickCount < p.catchUpStartTick+progressTicks<<(p.failedCatchUpCount-1)
	switch {
	case isWaiting && n.fence.replicas.containsReplica(p.id):
		p.rejoinDeadlineTick = n.tickCount
	case !isWaiting || p.phase == phaseStopped || p.phase == phaseRunning ||
		n.leadership.Leader == 0 && n.tickCount < p.rejoinDeadlineTick:
		p.rejoinDeadlineTick = n.tickCount + downTicks
	}
}

// isRejoinOverdue reports whether p has missed its deadline. Its announcements show a withdrawal in no other way.
func (n *Node) isRejoinOverdue(p *peer) bool {
	return n.isReachable(p) && n.tickCount >= p.rejoinDeadlineTick
}

// inheritFence renews the promise that has just admitted this boot, so that the next boot can rejoin too, however
// soon this one stops.
func (n *Node) inheritFence(absent replicaSet) {
	for _, p := range n.peers {
		if absent.containsReplica(p.id) && !n.isReachable(p) {
			p.downTick = min(p.downTick, n.tickCount)
		} else if absent.containsReplica(p.id) && p.phase != phaseRunning {
			p.failedCatchUpCount, p.rejoinDeadlineTick = max(p.failedCatchUpCount, 1), n.tickCount
		}
	}
	n.sendProbes()
}

// promiseFence returns the fence for the probe to holder at sendTime. A peer that answers no probes gets none,
// because it could not confirm the withdrawal.
func (n *Node) promiseFence(holder *peer, sendTime time.Duration) fence {
	if n.fence.replicas.containsReplica(holder.id) || holder.health.answeredTime == 0 {
		return fence{}
	}
	for _, p := range n.peers {
		if n.fence.replicas.containsReplica(p.id) {
			holder.fenceSendTimes[p.id-1] = sendTime
		}
	}
	return n.fence
}

// listFencedReplicas returns the replicas that are in a fence that witnessCount peers may hold.
func (n *Node) listFencedReplicas() (fenced replicaSet) {
	for _, p := range n.peers {
		holderCount := 0
		for _, holder := range n.peers {
			if sendTime := holder.fenceSendTimes[p.id-1]; sendTime != 0 && holder.health.answeredTime <= sendTime {
				holderCount++
			}
		}
		if holderCount >= witnessCount {
			fenced |= 1 << p.id
		}
	}
	return fenced
}

func (n *Node) isFenced(p *peer) bool {
	return (n.fence.replicas | n.listFencedReplicas()).containsReplica(p.id)
}

// observeRejoins invalidates the fences of replicas that entries rejoin: a boot that this replica has not
// confirmed may then run without one.
func (n *Node) observeRejoins(entries []entry) {
	for _, e := range entries {
		if p, boot := n.parseRejoinEntry(e.data); p != nil && boot != p.boot {
			n.distrustFences(p, boot)
		}
	}
}

// distrustFences records a boot of p that this replica has not confirmed, or zero for any number of them. That lasts
// until the confirmed boot answers a new probe, which shows that it is the latest.
func (n *Node) distrustFences(p *peer, boot nonce) {
	if p.isDistrusted() && boot != p.unconfirmedBoot {
		boot = nonce{}
	}
	p.previousFence, p.distrustTime, p.unconfirmedBoot = fence{}, n.getUptime(), boot
}

func (p *peer) isDistrusted() bool { return p.health.answeredTime <= p.distrustTime }

func (n *Node) describeFences(pollID uint64) *fenceReport {
	report := &fenceReport{id: pollID}
	for _, p := range n.peers {
		report.boots[p.id-1], report.fences[p.id-1] = p.boot, p.previousFence
	}
	return report
}

// checkFences reports whether the reports of current prove that the absent replicas have taken part in no commit or
// election beyond tally.
func (n *Node) checkFences(current *poll, tally pollTally) bool {
	reportCount := 0
	for _, report := range current.fenceReports {
		if report == nil {
			continue
		}
		reportCount++
		for index, f := range report.fences {
			id, boot := ReplicaID(index+1), n.boot
			if current.fenceReports[index] != nil || current.absent.containsReplica(id) {
				continue
			}
			if p := n.getPeer(id); p != nil {
				boot = p.boot
			}
			if report.boots[index] != boot || !f.coversReplicas(current.absent, tally) {
				return false
			}
		}
	}
	return reportCount >= witnessCount
}
