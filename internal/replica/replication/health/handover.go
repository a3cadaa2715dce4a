package health

import "time"

const (
	// reliefTime is the time in which a former leader's samples recover if only its load made it slow.
	reliefTime = 1500 * time.Millisecond
	// loadLatencyLifetime is how long such a latency is tolerated afterwards.
	loadLatencyLifetime = 10 * time.Minute
	// handoverRetryInterval separates automatic attempts, each of which holds proposals for up to half of it.
	handoverRetryInterval = 3 * time.Second
)

// Role is the local replica's part in Raft.
type Role uint8

// The roles.
const (
	RoleFollower Role = iota
	RoleLeader
	// RoleTransferringLeader is a leader during a handover.
	RoleTransferringLeader
)

type handoverState struct {
	// lastTime and lastLatency describe the last automatic handover, and lastTarget is its target.
	lastTime    time.Duration
	lastLatency time.Duration
	lastTarget  *Peer
	// loadLatency is lastLatency if the replica recovered as soon as it had handed over. Any leader would be as slow.
	loadLatency time.Duration
}

// FindSuccessor returns the healthy peer other than skipped with the lowest commit latency and transit time, or nil.
func (m *Monitor) FindSuccessor(skipped *Peer) (best *Peer) {
	computeLatency := func(p *Peer) time.Duration {
		return p.Report.GetCommitLatency() + p.Report.TransitTime
	}
	for p := range m.config.Peers {
		if p != skipped && !p.Report.IsSlow &&
			(best == nil || computeLatency(p) < computeLatency(best)) {
			best = p
		}
	}
	return best
}

// SelectHealthierPeer returns the peer to which an impaired leader should hand over now, or nil. It must follow each
// sample. runningTime omits the time during which the process was descheduled.
func (m *Monitor) SelectHealthierPeer(role Role, runningTime time.Duration) *Peer {
	h := &m.handover
	elapsed := runningTime - h.lastTime
	if elapsed > loadLatencyLifetime {
		h.loadLatency = 0
	}
	switch {
	case role == RoleFollower:
		h.lastTarget = nil
		if elapsed <= reliefTime && m.findCause() == 0 {
			h.loadLatency = h.lastLatency
		}
	case !m.isDiskLow && (m.Cause == 0 || m.findCause() == 0), role == RoleTransferringLeader:
	case h.lastTarget == nil || elapsed >= handoverRetryInterval:
		if h.lastTarget = m.FindSuccessor(h.lastTarget); h.lastTarget != nil {
			h.lastTime, h.lastLatency = runningTime, m.GetCommitLatency()
		}
		return h.lastTarget
	}
	return nil
}

// computeTolerance covers the latency of a saturated cluster, and that which the load has caused on a recent leader.
func (m *Monitor) computeTolerance() time.Duration {
	if m.config.IsSaturated() {
		return maxTolerance
	}
	loadLatency := m.handover.loadLatency
	for p := range m.config.Peers {
		loadLatency = max(loadLatency, p.Report.LoadLatency)
	}
	return min(minTolerance+2*loadLatency, maxTolerance)
}
