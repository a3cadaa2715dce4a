package replication

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// reachabilityTicks is how long an announcement shows that its sender is reachable.
	reachabilityTicks = 40
	// maxSupersededBoots bounds the earlier boots that are remembered per peer.
	maxSupersededBoots = 16
)

// peer is what a replica knows about another one.
type peer struct {
	id ReplicaID
	// boot is the latest confirmed boot. Messages from any other boot are dropped.
	boot            nonce
	supersededBoots []nonce
	// challenge is redrawn whenever a boot is confirmed. A boot that echoes it was therefore
	// alive after the confirmed one was, so a delayed message cannot revive an earlier boot.
	challenge nonce
	// echo is the last challenge received from the peer.
	echo nonce
	// challengeExpiryTick is reachabilityTicks after the last challenge from any boot that is not superseded.
	challengeExpiryTick uint64
	// hasHistory is whether the sender of that challenge had applied more than the genesis.
	hasHistory bool

	// incarnationsVersion is the latest version of the table of boot that has been merged.
	incarnationsVersion uint64
	// hasStoredLocalBoot is set once the peer's table has named the local boot.
	hasStoredLocalBoot bool

	// The following fields come from the last announcement of boot.
	phase          phase
	appliedIndex   uint64
	reachableUntil uint64
	// appliedGrowth is the increase of appliedIndex since the announcement before.
	appliedGrowth uint64
	// downTick is the time from which the peer counts as down.
	downTick uint64
	// logRetentionEndTick is the time from which the log is kept for the peer only up to Limits.MaxLogBytes.
	logRetentionEndTick uint64
	// rejoinDeadlineTick is the time from which the peer counts as down if its rejoin makes no progress.
	rejoinDeadlineTick uint64
	// failedCatchUpCount covers boot until it runs. It is at least 1 if the local rejoin has omitted boot.
	failedCatchUpCount uint8
	// catchUpStartTick is the time of the last change to phaseCatchingUp.
	catchUpStartTick uint64
	// reportsSecondProcess is set once the peer has confirmed a later boot of the local replica.
	reportsSecondProcess bool

	probes probeState
	// previousExclusion is the last exclusion of the boot before boot. See distrustExclusions for the other two fields.
	previousExclusion exclusion
	unconfirmedBoot   nonce
	distrustTime      time.Duration
	// exclusionSendTimes holds, by ReplicaID-1, the time of the last probe to boot that excluded that replica, or zero.
	exclusionSendTimes [ReplicaCount]time.Duration

	// rejoinEntry is the committed rejoin entry for boot. proposedTerm is the term in which the
	// local replica last proposed one.
	rejoinEntry  EntryID
	proposedTerm uint64

	// outgoingTransfer is the last state transfer to boot. A delayed request cannot reopen it.
	outgoingTransfer *outgoingTransfer
	// requestedIndex is the last index beyond the local state for which the peer has requested a summary, or zero.
	requestedIndex uint64
	// isServingRebuild is set while the response to a rebuildRequest is read.
	isServingRebuild bool
	// unsentHeartbeat is the latest Raft heartbeat for boot that sendHeartbeats has not sent, or nil.
	unsentHeartbeat *raftpb.Message
	sendTimes       periodicSendTimes
	// readAnswer is the answer to the latest query that the peer has answered.
	readAnswer readAnswer
}

// getPeer returns nil unless id names another replica.
func (n *Node) getPeer(id ReplicaID) *peer {
	for _, p := range n.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

func (n *Node) isReachable(p *peer) bool { return n.tickCount < p.reachableUntil }

// countRunningPeers omits the peers on a later, unused log, which may be unable to win an election.
func (n *Node) countRunningPeers() (count int) {
	for _, p := range n.peers {
		if n.isReachable(p) && p.phase == phaseRunning && !n.isOnLaterUnusedLog(p) {
			count++
		}
	}
	return count
}

// HandleConnect reports a new link to a peer. It is an optional hint that speeds up a rejoin.
func (n *Node) HandleConnect(id ReplicaID) {
	if p := n.getPeer(id); p != nil && n.phase != phaseStopped {
		n.sendAnnouncement(p)
	}
}

// HandleDisconnect reports that the last link to a peer has closed. It is an optional
// hint that speeds up a failover.
func (n *Node) HandleDisconnect(id ReplicaID) {
	if p := n.getPeer(id); p != nil && n.phase != phaseStopped {
		if n.tickCount+reachabilityTicks <= p.reachableUntil+exitTicks {
			p.downTick = n.tickCount
		}
		n.markUnreachable(p)
		n.sendProbes()
	}
}

func (n *Node) markUnreachable(p *peer) {
	p.reachableUntil = 0
	if n.phase == phaseRunning {
		n.raft.ReportUnreachable(uint64(p.id))
		if ReplicaID(n.raft.BasicStatus().Lead) == p.id {
			n.forgetLeader(p.id)
			n.scheduleAdvance()
		}
	}
}

func (n *Node) newAnnouncement(p *peer) *announcement {
	return &announcement{challenge: p.challenge, echo: p.echo, phase: n.phase, appliedIndex: n.applied.Index,
		rejoinEntry: p.rejoinEntry, hasUpgradedDisk: n.hasUpgradedDisk}
}

func (n *Node) sendAnnouncement(p *peer) { n.sendMessage(p, n.newAnnouncement(p)) }

func (n *Node) sendSupersession(p *peer, boot nonce) {
	n.config.SendOnAllLinks(p.id, n.newEnvelope(boot, &announcement{superseded: true}).encode())
}

// confirmSender runs the handshake. It reports whether the announcement e is from the latest boot of p, and to the
// local one.
func (n *Node) confirmSender(p *peer, e *envelope, m *announcement) bool {
	hasTable, addressed := e.incarnations != nil, e.receiverBoot == n.boot
	isLatest := !n.isSuperseded(p.id, e.senderBoot)
	isLater := hasTable && e.incarnations[p.id-1].boot == e.senderBoot && n.supersedesStored(p.id, &e.incarnations[p.id-1])
	if slices.Contains(p.supersededBoots, e.senderBoot) || hasTable && !isLatest && !isLater {
		n.sendSupersession(p, e.senderBoot)
		return false
	}
	if !n.recordChallenge(p, m) {
		return false
	}
	p.echo = m.challenge
	known := e.senderBoot == p.boot
	if !known && m.echo == p.challenge && hasTable {
		n.confirmBoot(p, e.senderBoot)
		if isLater {
			n.adoptIncarnation(p, e)
		}
	}
	if !known || !addressed {
		// The reply has the table even if no boot is confirmed yet.
		reply := n.newEnvelope(e.senderBoot, n.newAnnouncement(p))
		reply.receiverBoot = p.boot
		n.config.Send(p.id, reply.encode())
	}
	if e.senderBoot != p.boot || !hasTable || n.isSuperseded(p.id, p.boot) {
		return false
	}
	p.incarnationsVersion = max(p.incarnationsVersion, e.incarnationsVersion)
	return addressed
}

func (n *Node) handleAnnouncement(p *peer, e *envelope, m *announcement) {
	if e.incarnations != nil && !n.mergeIncarnations(p, e, m) {
		return
	}
	if m.superseded {
		if e.receiverBoot == n.boot {
			n.handleSupersession(p)
		}
		return
	}
	if !n.confirmSender(p, e, m) {
		return
	}
	if m.phase == phaseRunning && p.phase != phaseRunning {
		n.expediteCampaign()
	}
	if !n.isReachable(p) || m.phase != p.phase {
		n.sendProbe(p)
	}
	p.appliedGrowth, p.downTick = m.appliedIndex-min(p.appliedIndex, m.appliedIndex), n.tickCount+downTicks
	if !n.isReachable(p) {
		p.appliedGrowth = 0
	}
	n.updateRejoinDeadline(p, m.phase)
	if m.phase == phaseCatchingUp || m.phase == phaseRunning {
		p.logRetentionEndTick = n.tickCount + logRetentionTicks
	}
	p.phase, p.appliedIndex, p.reachableUntil = m.phase, m.appliedIndex, n.tickCount+reachabilityTicks
	if n.exclusion.replicas.containsReplica(p.id) && !n.listDownReplicas().containsReplica(p.id) {
		n.sendProbes() // The holders must confirm the withdrawal before they stop, which they may once p is ready.
	}
	n.proposeRejoins()
	n.continueRejoin(p, m.rejoinEntry)
}

// handleSupersession stops this process once two peers have confirmed a later one. One peer could be lying.
func (n *Node) handleSupersession(from *peer) {
	if from.reportsSecondProcess {
		return
	}
	for _, p := range n.peers {
		if p.reportsSecondProcess {
			n.stopOnError(fmt.Errorf("%s and %s have seen a second process with this replica's key; run exactly one",
				n.getName(p.id), n.getName(from.id)))
			return
		}
		n.sendAnnouncement(p)
	}
	from.reportsSecondProcess = true
}

func (n *Node) confirmBoot(p *peer, boot nonce) {
	if p.boot != (nonce{}) {
		p.supersededBoots = append(p.supersededBoots[max(len(p.supersededBoots)+1-maxSupersededBoots, 0):], p.boot)
	}
	p.boot, p.challenge, p.incarnationsVersion = boot, n.drawNonce(), 0
	p.phase, p.rejoinEntry, p.proposedTerm, p.failedCatchUpCount = phaseStopped, EntryID{}, 0, 0
	p.previousExclusion = p.probes.exclusion
	if p.isDistrusted() && boot != p.unconfirmedBoot {
		p.previousExclusion = exclusion{}
	}
	p.probes, p.unconfirmedBoot, p.exclusionSendTimes = newProbeState(p.id), nonce{}, [ReplicaCount]time.Duration{}
	p.closeOutgoingTransfer()
	p.outgoingTransfer, p.unsentHeartbeat = nil, nil
	n.markUnreachable(p)
	n.rejoin.poll = nil
}
