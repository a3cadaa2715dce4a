package replication

import (
	"math/bits"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Two running replicas, the holders, can complete a cold rejoin without the replicas that are down, if they can
// prove that the other three never formed a quorum. The proof is an exclusion from the previous boot of each restarted
// replica. See journal/rejoin.md.
const (
	minHolderCount = ReplicaCount - QuorumSize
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

// exclusion is the promise of one boot to drop the Raft messages of some replicas. It binds that boot for as long as
// minHolderCount peers may hold it. A later probe replaces it.
type exclusion struct {
	replicas replicaSet
	// bounds holds, by ReplicaID-1, the boot's term and last entry when it excluded that replica.
	bounds [ReplicaCount]exclusionBound
}

type exclusionBound struct {
	term uint64
	last EntryID
}

func (f *exclusion) Transcode(c *wire.Codec) {
	wire.Uint(c, &f.replicas)
	for index := range f.bounds {
		if f.replicas.containsReplica(ReplicaID(index + 1)) {
			wire.Uint(c, &f.bounds[index].term)
			f.bounds[index].last.Transcode(c)
		}
	}
}

// coversReplicas reports whether each of absent was excluded before the boot went beyond tally.
func (f *exclusion) coversReplicas(absent replicaSet, tally pollTally) bool {
	for index, bound := range f.bounds {
		if absent.containsReplica(ReplicaID(index+1)) && (bound.term > tally.term || bound.last.IsAfter(tally.last)) {
			return false
		}
	}
	return absent&^f.replicas == 0
}

// updateExclusion selects the exclusion for the next probes. It is empty until an earlier exclusion of a replica that
// is no longer down has been withdrawn, so two disjoint pairs of holders never hold exclusions of each other.
func (n *Node) updateExclusion() {
	down := n.listDownReplicas()
	bound := exclusionBound{term: n.log.term, last: n.log.getLast()}
	c := n.catchUp
	inheritsExclusion := c != nil && c.absent != 0
	if inheritsExclusion { // The local log may still lack what the earlier boots took part in.
		down, bound = down&c.absent, exclusionBound{term: c.term - 1, last: c.target}
	}
	if n.phase != phaseRunning && !inheritsExclusion || n.listExcludedReplicas()&^down != 0 {
		down = 0
	}
	for _, p := range n.peers {
		if !n.exclusion.replicas.containsReplica(p.id) {
			n.exclusion.bounds[p.id-1] = bound
		}
	}
	n.exclusion.replicas = down
}

// listDownReplicas returns the peers to exclude. Beyond minHolderCount, no new exclusion has enough holders. The
// current one stays for reachabilityTicks, because a machine that shuts down may lose its links one by one. A peer that
// has returned stays excluded while it waits for its rejoin, because until then it cannot replace this replica in a
// quorum.
func (n *Node) listDownReplicas() (down replicaSet) {
	var latestTick uint64
	excluded := n.exclusion.replicas
	if n.catchUp != nil {
		excluded |= n.catchUp.absent
	}
	for _, p := range n.peers {
		if n.tickCount >= p.downTick {
			down, latestTick = down|1<<p.id, max(latestTick, p.downTick)
		} else if p.phase < phaseCatchingUp && excluded.containsReplica(p.id) || n.isRejoinOverdue(p) {
			down |= 1 << p.id
		}
	}
	switch {
	case bits.OnesCount8(uint8(down)) <= minHolderCount:
		return down
	case n.tickCount < latestTick+reachabilityTicks:
		return down & n.exclusion.replicas
	}
	return 0
}

// updateRejoinDeadline gives p downTicks to take a leader's rejoin entry, or no time if it is excluded already. An
// expired deadline outlasts the outage of a third replica, which ends both the leadership and the exclusion.
func (n *Node) updateRejoinDeadline(p *peer, announced phase) {
	switch {
	case announced == phaseRunning:
		p.failedCatchUpCount = 0
	case announced == phaseRejoining && p.phase == phaseCatchingUp:
		p.failedCatchUpCount = min(p.failedCatchUpCount+1, maxFailedCatchUpCount)
	case announced == phaseCatchingUp && p.phase != phaseCatchingUp:
		p.catchUpStartTick = n.tickCount
	}
	// A disk of another branch takes every rejoin entry, and then refuses each source.
	isWaiting := announced == phaseRejoining ||
		p.failedCatchUpCount > 0 && n.tickCount < p.catchUpStartTick+progressTicks<<(p.failedCatchUpCount-1)
	switch {
	case isWaiting && n.exclusion.replicas.containsReplica(p.id):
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

// inheritExclusion renews the promise that has just admitted this boot, so that the next boot can rejoin too, however
// soon this one stops.
func (n *Node) inheritExclusion(absent replicaSet) {
	for _, p := range n.peers {
		if absent.containsReplica(p.id) && !n.isReachable(p) {
			p.downTick = min(p.downTick, n.tickCount)
		} else if absent.containsReplica(p.id) && p.phase != phaseRunning {
			p.failedCatchUpCount, p.rejoinDeadlineTick = max(p.failedCatchUpCount, 1), n.tickCount
		}
	}
	n.sendProbes()
}

// promiseExclusion returns the exclusion for the probe to holder at sendTime. A peer that answers no probes gets none,
// because it could not confirm the withdrawal.
func (n *Node) promiseExclusion(holder *peer, sendTime time.Duration) exclusion {
	if n.exclusion.replicas.containsReplica(holder.id) || holder.probes.answeredTime == 0 {
		return exclusion{}
	}
	for _, p := range n.peers {
		if n.exclusion.replicas.containsReplica(p.id) {
			holder.exclusionSendTimes[p.id-1] = sendTime
		}
	}
	return n.exclusion
}

// listExcludedReplicas returns the replicas that are in an exclusion that minHolderCount peers may hold.
func (n *Node) listExcludedReplicas() (excluded replicaSet) {
	for _, p := range n.peers {
		holderCount := 0
		for _, holder := range n.peers {
			if sendTime := holder.exclusionSendTimes[p.id-1]; sendTime != 0 && holder.probes.answeredTime <= sendTime {
				holderCount++
			}
		}
		if holderCount >= minHolderCount {
			excluded |= 1 << p.id
		}
	}
	return excluded
}

func (n *Node) isExcluded(p *peer) bool {
	return (n.exclusion.replicas | n.listExcludedReplicas()).containsReplica(p.id)
}

// observeRejoins invalidates the exclusions of replicas that entries rejoin: a boot that this replica has not
// confirmed may then run without one.
func (n *Node) observeRejoins(entries []entry) {
	for _, e := range entries {
		if p, boot := n.parseRejoinEntry(e.data); p != nil && boot != p.boot {
			n.distrustExclusions(p, boot)
		}
	}
}

// distrustExclusions records a boot of p that this replica has not confirmed, or zero for any number of them. That
// lasts until the confirmed boot answers a new probe, which shows that it is the latest.
func (n *Node) distrustExclusions(p *peer, boot nonce) {
	if p.isDistrusted() && boot != p.unconfirmedBoot {
		boot = nonce{}
	}
	p.previousExclusion, p.distrustTime, p.unconfirmedBoot = exclusion{}, n.getUptime(), boot
}

func (p *peer) isDistrusted() bool { return p.probes.answeredTime <= p.distrustTime }

func (n *Node) describeExclusions(pollID uint64) *exclusionReport {
	report := &exclusionReport{id: pollID}
	for _, p := range n.peers {
		report.boots[p.id-1], report.exclusions[p.id-1] = p.boot, p.previousExclusion
	}
	return report
}

// checkExclusions reports whether the reports of current prove that the absent replicas have taken part in no commit or
// election beyond tally.
func (n *Node) checkExclusions(current *poll, tally pollTally) bool {
	reportCount := 0
	for _, report := range current.exclusionReports {
		if report == nil {
			continue
		}
		reportCount++
		for index, f := range report.exclusions {
			id, boot := ReplicaID(index+1), n.boot
			if current.exclusionReports[index] != nil || current.absent.containsReplica(id) {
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
	return reportCount >= minHolderCount
}
