package replication

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
)

// A replica is slow while its commit latency exceeds twice that of its peers by a tolerance, or it reaches far fewer
// operators than they do. See journal/leader-health.md.
const (
	// probeTicks is the period of probes and of health samples.
	probeTicks = 2
	// idleSyncTicks is the period in which a log without writes is synced, to measure the disk.
	idleSyncTicks = 10
	// windowSize is the number of samples in a mean.
	windowSize = 10
	// maxSample bounds a latency sample.
	maxSample = 2 * time.Second
	// minOutage separates an outage from a slow round trip.
	minOutage = time.Second
	// The score rises while the samples are slow and falls otherwise, by at most maxScoreStep per sample. A replica is
	// impaired from slowScore until 0. slowScore exceeds the time for which one outlier stays in a mean.
	maxScoreStep, slowScore, maxScore = 300 * time.Millisecond, 1400 * time.Millisecond, 3 * time.Second
	// saturatedScoreDivisor slows the rise of the score while the load explains a slow round trip. The next leader would
	// be as slow, so only a lasting one may cause a handover.
	saturatedScoreDivisor = 40
	// minTolerance and maxTolerance bound the excess latency that is not a fault.
	minTolerance, maxTolerance = 25 * time.Millisecond, 500 * time.Millisecond
)

// Cause is the reason why a replica is impaired. Zero means that it is not.
type Cause uint8

// The causes.
const (
	CauseDisk Cause = iota + 1
	// CauseRoundTrip covers slow or lossy links and a starved CPU.
	CauseRoundTrip
	CauseOperators
	CauseClock
	// CauseBacklog means that the replica has yet to apply entries that its peers have applied.
	CauseBacklog
)

// Health is a replica's measurement of itself.
type Health struct {
	// SyncLatency is the duration of a log write, and RoundTrip the time in which a quorum answers.
	SyncLatency, RoundTrip time.Duration
	// OperatorCount is the number of connected operators.
	OperatorCount uint32
	Cause         Cause
}

func (h Health) getCommitLatency() time.Duration { return h.SyncLatency + h.RoundTrip }

// DescribeCause returns the measurement that shows the impairment, or "" if there is none.
func (h Health) DescribeCause() string {
	switch h.Cause {
	case CauseDisk:
		return fmt.Sprintf("a disk sync takes at least %v", h.SyncLatency.Round(time.Millisecond))
	case CauseRoundTrip:
		return fmt.Sprintf("a round trip to a quorum takes %v, so its network or CPU is slow",
			h.RoundTrip.Round(time.Millisecond))
	case CauseOperators:
		return fmt.Sprintf("only %d operators are connected to it", h.OperatorCount)
	case CauseClock:
		return "its wall clock differs from those of the other replicas"
	case CauseBacklog:
		return "it is still applying records that the other replicas have applied"
	}
	return ""
}

type healthState struct {
	Health
	syncLatencies     scheduler.Window
	score, sampleTime time.Duration
	// slowCause is the cause of the score's impairment, or zero.
	slowCause  Cause
	backlog    backlogState
	isImpaired atomic.Bool
	// hasWrongClock and isDiskLow come from the replica's owner.
	hasWrongClock, isDiskLow bool
}

// peerHealth is the result of the probes of one boot of a peer.
type peerHealth struct {
	// report is the peer's latest probe. It is current until expiryTick, which is zero if there was none.
	report     probe
	expiryTick uint64
	roundTrips scheduler.Window
	// minRoundTrip covers all samples.
	minRoundTrip time.Duration
	// answeredTime is the send time of the latest probe that the peer has answered.
	answeredTime time.Duration
	// peakRoundTrip is a maximum that halves in 35 samples. It omits the probes that were sent before outageEnd.
	peakRoundTrip, outageEnd time.Duration
}

func newPeerHealth() peerHealth { return peerHealth{roundTrips: scheduler.NewWindow(windowSize)} }

// IsImpaired reports whether the local replica serves worse than its peers. It is safe outside the loop.
func (n *Node) IsImpaired() bool { return n.health.isImpaired.Load() }

// SetOperatorCount reports the number of operators that are connected to this replica.
func (n *Node) SetOperatorCount(count int) { n.health.OperatorCount = uint32(count) }

// SetWrongClock reports whether this replica's wall clock is wrong, which impairs it.
func (n *Node) SetWrongClock(isWrong bool) { n.health.hasWrongClock = isWrong }

// SetDiskLow reports whether this replica lacks the disk space to lead. It still serves reads, so it is not impaired.
func (n *Node) SetDiskLow(isLow bool) { n.health.isDiskLow = isLow }

// GetHealth returns the latest measurement of any replica, or the zero value if there is no current one.
func (n *Node) GetHealth(id ReplicaID) Health {
	if id == n.config.ID {
		return n.health.Health
	}
	if p := n.getPeer(id); p != nil && n.hasCurrentReport(p) {
		return p.health.report.Health
	}
	return Health{}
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
	return n.isReachable(p) && p.phase == phaseRunning && n.tickCount < p.health.expiryTick
}

func (n *Node) sendProbe(p *peer) {
	now := n.getUptime()
	isSlow := n.health.score > 0 || n.health.isDiskLow || n.health.backlog.isBehind
	n.sendMessage(p, &probe{sendTime: now, Health: n.health.Health, isSlow: isSlow,
		loadLatency: n.handover.loadLatency, transitTime: n.placement.transitTime, demand: n.placement.demand,
		exclusion: n.promiseExclusion(p, now), applied: n.applied})
}

// getUptime returns the time since Start. Its results increase strictly, so they also order the probes.
func (n *Node) getUptime() time.Duration {
	n.uptime = max(n.uptime+1, n.config.Loop.Now()-n.startTime)
	return n.uptime
}

func (n *Node) handleProbe(from *peer, m *probe) {
	if h := &from.health; m.sendTime > h.report.sendTime {
		h.report, h.expiryTick = *m, n.tickCount+reachabilityTicks
		n.sendMessage(from, &probeResponse{sendTime: m.sendTime})
	}
}

func (n *Node) handleProbeResponse(from *peer, m *probeResponse) {
	if h, now := &from.health, n.getUptime(); m.sendTime > h.answeredTime && m.sendTime < now {
		if h.answeredTime == 0 { // From now on, the peer can hold an exclusion.
			defer n.sendProbes()
		}
		h.answeredTime = m.sendTime
		roundTrip := min(now-m.sendTime, maxSample)
		h.roundTrips.AddSample(roundTrip)
		h.minRoundTrip = min(roundTrip, cmp.Or(h.minRoundTrip, roundTrip))
		if roundTrip > minOutage {
			h.outageEnd = now
		} else if m.sendTime > h.outageEnd {
			h.peakRoundTrip = max(roundTrip, h.peakRoundTrip-h.peakRoundTrip/50)
		}
	}
}

func (n *Node) tickHealth() {
	if n.phase == phaseRunning {
		n.measureHealth()
		n.judgeHealth()
		n.judgeBacklog()
		n.updateImpairment()
		n.callRaft(n.tickHandover)
		n.callRaft(n.tickPlacement)
	}
	previous := n.exclusion.replicas
	n.updateExclusion()
	for _, p := range n.peers {
		if n.isReachable(p) && (n.takeTurn(p, &p.sendTimes.probe, lagInterval) || n.exclusion.replicas != previous) {
			n.sendProbe(p)
		}
	}
}

func (n *Node) sendProbes() {
	n.updateExclusion()
	for _, p := range n.peers {
		if n.isReachable(p) {
			n.sendProbe(p)
		}
	}
}

func (n *Node) measureHealth() {
	h, queue := &n.health, n.log.queue
	h.syncLatencies.AddSample(min(max(queue.lastDuration, queue.getPendingDuration(),
		n.stateWrites.getPendingDuration()-maxSample), maxSample))
	if n.tickCount%idleSyncTicks == 0 && !queue.busy &&
		n.config.Loop.Now()-queue.startTime > idleSyncTicks*tickInterval/2 {
		queue.requestSync(func() {})
	}
	h.SyncLatency = h.syncLatencies.ComputeMean()
	h.RoundTrip = n.findSecondLowest(func(p *peerHealth) time.Duration { return p.roundTrips.ComputeMean() })
}

// findSecondLowest returns the value that two running peers reach, so one peer cannot choose it. It returns zero if
// fewer have a current report.
func (n *Node) findSecondLowest(getValue func(*peerHealth) time.Duration) time.Duration {
	values := listSortedValues(n, getValue)
	if len(values) < 2 {
		return 0
	}
	return values[1]
}

func listSortedValues[T time.Duration | uint32](n *Node, getValue func(*peerHealth) T) (values []T) {
	for _, p := range n.peers {
		if n.hasCurrentReport(p) {
			values = append(values, getValue(&p.health))
		}
	}
	slices.Sort(values)
	return values
}

// computeBaseRoundTrip returns the round trip to a quorum that the replica's location causes.
func (n *Node) computeBaseRoundTrip() time.Duration {
	return n.findSecondLowest(func(p *peerHealth) time.Duration { return p.minRoundTrip })
}

func (n *Node) isSlower(latency, reference time.Duration) bool {
	return latency > 2*reference+n.computeTolerance()
}

// GetRoundTrip returns the lowest recent round trip to a peer, or 0 for the local replica.
func (n *Node) GetRoundTrip(id ReplicaID) time.Duration {
	if p := n.getPeer(id); p != nil {
		return p.health.roundTrips.FindMinimum(windowSize)
	}
	return 0
}

// GetQuorumRoundTrip returns the lowest recent round trip in which a quorum answers.
func (n *Node) GetQuorumRoundTrip() time.Duration {
	return n.findSecondLowest(func(p *peerHealth) time.Duration { return p.roundTrips.FindMinimum(windowSize) })
}

// lacksOperators reports whether the replica reaches too few operators for a session, unlike a peer with peerCount, or
// a quarter fewer. The latter ignores a shortfall that faulty operators can cause at every leader.
func (n *Node) lacksOperators(peerCount uint32) bool {
	count := n.health.OperatorCount
	return count < n.config.Threshold && peerCount >= n.config.Threshold ||
		count < peerCount/4*3 && peerCount-count > n.config.FaultLimit
}

// findCause compares the local measurement with the second best of the peers.
func (n *Node) findCause() Cause {
	h, base := &n.health, n.computeBaseRoundTrip()
	counts := listSortedValues(n, func(p *peerHealth) uint32 { return p.report.OperatorCount })
	latency := n.findSecondLowest(func(p *peerHealth) time.Duration { return p.report.getCommitLatency() })
	syncLatency := n.findSecondLowest(func(p *peerHealth) time.Duration { return p.report.SyncLatency })
	switch {
	case len(counts) < 2:
		return 0
	case h.hasWrongClock:
		return CauseClock
	case n.lacksOperators(counts[len(counts)-2]):
		return CauseOperators
	case !n.isSlower(h.getCommitLatency(), max(latency, base)):
		return 0
	case 4*(h.SyncLatency-syncLatency) > 3*(h.getCommitLatency()-latency): // A starved CPU raises both parts.
		return CauseDisk
	}
	return CauseRoundTrip
}

func (n *Node) judgeHealth() {
	h, cause := &n.health, n.findCause()
	now := n.getUptime()
	step := min(now-h.sampleTime, maxScoreStep)
	latest := h.syncLatencies.FindMinimum(1) +
		n.findSecondLowest(func(p *peerHealth) time.Duration { return p.roundTrips.FindMinimum(1) })
	h.sampleTime = now
	switch {
	case cause == 0:
		step = -step
	case cause == CauseRoundTrip && n.isSaturated():
		step /= saturatedScoreDivisor
	case cause < CauseOperators && latest < h.getCommitLatency()/2: // Only earlier samples raise the mean.
		step /= 2
	case latest > 4*n.computeTolerance():
		step *= 2
	}
	h.score = min(max(h.score+step, 0), maxScore)
	if h.score == 0 {
		h.slowCause = 0
	} else if cause != 0 && (h.score >= slowScore || h.slowCause != 0) {
		h.slowCause = cause
	}
}

// updateImpairment publishes the results of judgeHealth and judgeBacklog.
func (n *Node) updateImpairment() {
	h := &n.health
	previous := h.Cause
	if h.Cause = h.slowCause; h.Cause == 0 && h.backlog.isBehind {
		h.Cause = CauseBacklog
	}
	h.isImpaired.Store(h.Cause != 0)
	switch {
	case h.Cause == previous:
	case h.Cause == 0:
		n.config.Logger.Info("replica is no longer impaired")
	case h.Cause == CauseBacklog: // It follows most restarts.
		n.config.Logger.Info("replica is behind its peers", "applied_index", n.applied.Index)
	case previous == 0 || previous == CauseBacklog:
		n.config.Logger.Warn("replica is impaired", "cause", h.DescribeCause())
	}
}
