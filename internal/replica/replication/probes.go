package replication

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/replication/health"
)

const (
	// probeTicks is the period of probes and of health samples.
	probeTicks = 2
	// idleSyncTicks is the period in which a log without writes is synced, to measure the disk.
	idleSyncTicks = 10
)

// probeState is the result of the probes of one boot of a peer.
type probeState struct {
	health.Peer
	// exclusion, applied and Report are from the peer's latest probe, of sendTime. They are current until expiryTick,
	// which is zero if there was none.
	exclusion  exclusion
	applied    EntryID
	sendTime   time.Duration
	expiryTick uint64
	// answeredTime is the send time of the latest probe that the peer has answered.
	answeredTime time.Duration
}

func newProbeState(id ReplicaID) probeState { return probeState{Peer: health.NewPeer(uint64(id))} }

func (n *Node) newMonitor() *health.Monitor {
	return health.NewMonitor(health.Config{Threshold: n.config.Threshold, FaultLimit: n.config.FaultLimit,
		IsSaturated: func() bool { return n.config.IsSaturated != nil && n.config.IsSaturated() }, Logger: n.config.Logger,
		Peers: func(yield func(*health.Peer) bool) {
			for _, p := range n.peers {
				if n.hasCurrentReport(p) && !yield(&p.probes.Peer) {
					return
				}
			}
		}})
}

// GetMonitor returns the monitor of the local replica's health.
func (n *Node) GetMonitor() *health.Monitor { return n.monitor }

// GetHealth returns the latest measurement of any replica, or the zero value if there is no current one.
func (n *Node) GetHealth(id ReplicaID) health.Measurement {
	if id == n.config.ID {
		return n.monitor.Measurement
	}
	if p := n.getPeer(id); p != nil && n.hasCurrentReport(p) {
		return p.probes.Report.Measurement
	}
	return health.Measurement{}
}

// GetRoundTrip returns the lowest recent round trip to a peer, or 0 for the local replica.
func (n *Node) GetRoundTrip(id ReplicaID) time.Duration {
	if p := n.getPeer(id); p != nil {
		return p.probes.GetRoundTrip()
	}
	return 0
}

// IsResponsive reports whether a replica is the local one, or its event loop has recently sent an announcement.
func (n *Node) IsResponsive(id ReplicaID) bool {
	p := n.getPeer(id)
	return id == n.config.ID || p != nil && n.isReachable(p)
}

// IsRunning reports whether a replica is known to take part in Raft. A link precedes that by the rejoin and the copy of
// the log.
func (n *Node) IsRunning(id ReplicaID) bool {
	if p := n.getPeer(id); p != nil {
		return n.hasCurrentReport(p)
	}
	return n.phase == phaseRunning
}

func (n *Node) hasCurrentReport(p *peer) bool {
	return n.isReachable(p) && p.phase == phaseRunning && n.tickCount < p.probes.expiryTick
}

// getUptime returns the time since Start. Its results increase strictly, so they also order the probes.
func (n *Node) getUptime() time.Duration {
	n.uptime = max(n.uptime+1, n.config.Loop.Now()-n.startTime)
	return n.uptime
}

func (n *Node) sendProbe(p *peer) {
	now := n.getUptime()
	n.sendMessage(p, &probe{sendTime: now, report: n.monitor.BuildReport(), exclusion: n.promiseExclusion(p, now),
		applied: n.applied})
}

func (n *Node) sendProbes() {
	n.updateExclusion()
	for _, p := range n.peers {
		if n.isReachable(p) {
			n.sendProbe(p)
		}
	}
}

func (n *Node) handleProbe(from *peer, m *probe) {
	if s := &from.probes; m.sendTime > s.sendTime {
		s.Report, s.exclusion, s.applied = m.report, m.exclusion, m.applied
		s.sendTime, s.expiryTick = m.sendTime, n.tickCount+reachabilityTicks
		n.sendMessage(from, &probeResponse{sendTime: m.sendTime})
	}
}

func (n *Node) handleProbeResponse(from *peer, m *probeResponse) {
	if s, now := &from.probes, n.getUptime(); m.sendTime > s.answeredTime && m.sendTime < now {
		if s.answeredTime == 0 { // From now on, the peer can hold an exclusion.
			defer n.sendProbes()
		}
		s.answeredTime = m.sendTime
		s.AddRoundTrip(m.sendTime, now)
	}
}

func (n *Node) tickHealth() {
	if n.phase == phaseRunning {
		n.sampleHealth()
		n.tickHandover(n.monitor.SelectHealthierPeer)
		n.tickHandover(n.monitor.SelectBetterPlacedPeer)
	}
	previous := n.exclusion.replicas
	n.updateExclusion()
	for _, p := range n.peers {
		if n.isReachable(p) && (n.takeTurn(p, &p.sendTimes.probe, lagInterval) || n.exclusion.replicas != previous) {
			n.sendProbe(p)
		}
	}
}

func (n *Node) sampleHealth() {
	queue := n.log.queue
	n.monitor.AddSample(health.Sample{Time: n.getUptime(), Progress: n.measureProgress(),
		SyncDuration:       max(queue.lastDuration, queue.getPendingDuration()),
		StateWriteDuration: n.stateWrites.getPendingDuration()})
	if n.tickCount%idleSyncTicks == 0 && !queue.busy &&
		n.config.Loop.Now()-queue.startTime > idleSyncTicks*tickInterval/2 {
		queue.requestSync(func() {})
	}
}

func (n *Node) measureProgress() health.Progress {
	return health.Progress{AppliedIndex: n.applied.Index, PeerAppliedIndex: n.findPeerAppliedIndex()}
}

// findPeerAppliedIndex returns the index that two peers have applied in the local term, or 0. One peer can lie, and the
// indices of another term can belong to the log before a recovery.
func (n *Node) findPeerAppliedIndex() uint64 {
	var indices []uint64
	for _, p := range n.peers {
		if applied := p.probes.applied; n.hasCurrentReport(p) && applied.Term == n.log.term {
			indices = append(indices, applied.Index)
		}
	}
	if slices.Sort(indices); len(indices) < 2 {
		return 0
	}
	return indices[len(indices)-2]
}

// resetBacklog precedes phaseRunning. A rejoin copies the log without applying it, so the peers must know the result
// before they learn of that phase.
func (n *Node) resetBacklog() {
	isBehind := n.monitor.ResetBacklog(n.measureProgress())
	for _, p := range n.peers {
		if isBehind && n.isReachable(p) {
			n.sendProbe(p)
		}
	}
}
