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

	// The following fields come from the last announcement of boot.
	phase          phase
	appliedIndex   uint64
	reachableUntil uint64
	// appliedGrowth is the increase of appliedIndex since the announcement before.
	appliedGrowth uint64
	// downTick is the time from which the peer counts as down.
	downTick uint64
	// reportsSecondProcess is set once the peer has confirmed a later boot of the local replica.
	reportsSecondProcess bool

	health peerHealth
	// previousFence is the last fence of the boot before boot. See distrustFences for the other two fields.
	previousFence   fence
	unconfirmedBoot nonce
	distrustTime    time.Duration
	// fenceSendTimes holds, by ReplicaID-1, the time of the last probe to boot that fenced that replica, or zero.
	fenceSendTimes [ReplicaCount]time.Duration

	// grant is the committed rejoin entry for boot. proposedTerm is the term in which the
	// local replica last proposed one.
	grant        EntryID
	proposedTerm uint64

	// outgoingTransfer is the last state transfer to boot. A delayed request cannot reopen it.
	outgoingTransfer *outgoingTransfer
	// isServingRebuild is set while the response to a rebuildRequest is read.
	isServingRebuild bool
	// unsentHeartbeat is the latest Raft heartbeat for boot that sendHeartbeats has not sent, or nil.
	unsentHeartbeat *raftpb.Message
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

func (n *Node) countRunningPeers() (count int) {
	for _, p := range n.peers {
		if n.isReachable(p) && p.phase == phaseRunning {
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
	if p := n.getPeer(id); p != nil {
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

func (n *Node) sendAnnouncement(p *peer) {
	n.sendMessage(p, &announcement{challenge: p.challenge, echo: p.echo, phase: n.phase, appliedIndex: n.applied.Index,
		grant: p.grant})
}

func (n *Node) handleAnnouncement(p *peer, e *envelope, m *announcement) {
	addressed := e.receiverBoot == n.boot
	if m.superseded {
		if addressed {
			n.handleSupersession(p)
		}
		return
	}
	if slices.Contains(p.supersededBoots, e.senderBoot) {
		notice := envelope{senderBoot: n.boot, receiverBoot: e.senderBoot, body: &announcement{superseded: true}}
		n.config.Send(p.id, notice.encode())
		return
	}
	p.echo = m.challenge
	known := e.senderBoot == p.boot
	if !known && m.echo == p.challenge {
		n.confirmBoot(p, e.senderBoot)
	}
	if !known || !addressed {
		n.sendAnnouncement(p)
	}
	if e.senderBoot != p.boot || !addressed {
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
	p.phase, p.appliedIndex, p.reachableUntil = m.phase, m.appliedIndex, n.tickCount+reachabilityTicks
	n.proposeRejoins()
	n.continueRejoin(p, m.grant)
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
	p.boot, p.challenge = boot, n.drawNonce()
	p.phase, p.grant, p.proposedTerm = phaseStopped, EntryID{}, 0
	p.previousFence = p.health.report.fence
	if p.isDistrusted() && boot != p.unconfirmedBoot {
		p.previousFence = fence{}
	}
	p.health, p.unconfirmedBoot, p.fenceSendTimes = newPeerHealth(), nonce{}, [ReplicaCount]time.Duration{}
	p.closeOutgoingTransfer()
	p.outgoingTransfer, p.unsentHeartbeat = nil, nil
	n.markUnreachable(p)
	n.rejoin.poll = nil
}
