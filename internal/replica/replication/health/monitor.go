// Package health decides whether a replica is impaired, and to which peer a leader should hand over. It sends nothing,
// and no decision affects safety. It is deterministic, and its methods must be called inside the event loop.
package health

import (
	"iter"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
)

// A replica is slow while its commit latency exceeds twice that of its peers by a tolerance, or it reaches far fewer
// operators than they do. See journal/leader-health.md.
const (
	// windowSize is the number of samples in a mean.
	windowSize = 10
	// maxSample bounds a latency sample.
	maxSample = 2 * time.Second
	// The score rises while the samples are slow and falls otherwise, by at most maxScoreStep per sample. A replica is
	// impaired from slowScore until 0. slowScore exceeds the time for which one outlier stays in a mean.
	maxScoreStep, slowScore, maxScore = 300 * time.Millisecond, 1400 * time.Millisecond, 3 * time.Second
	// saturatedScoreDivisor slows the rise of the score while the load explains a slow round trip. The next leader would
	// be as slow, so only a lasting one may cause a handover.
	saturatedScoreDivisor = 40
	// minTolerance and maxTolerance bound the excess latency that is not a fault.
	minTolerance, maxTolerance = 25 * time.Millisecond, 500 * time.Millisecond
)

// Config holds a Monitor's dependencies.
type Config struct {
	// Threshold and FaultLimit are those of a committee.
	Threshold, FaultLimit uint32
	// IsSaturated reports whether the cluster lacks idle cores.
	IsSaturated func() bool
	// Peers yields the running peers whose reports are current.
	Peers  iter.Seq[*Peer]
	Logger *slog.Logger
}

// Monitor compares the local replica with its peers.
type Monitor struct {
	Measurement
	config            Config
	syncLatencies     scheduler.Window
	score, sampleTime time.Duration
	// slowCause is the cause of the score's impairment, or zero.
	slowCause  Cause
	isImpaired atomic.Bool
	// hasWrongClock and isDiskLow come from the replica's owner.
	hasWrongClock, isDiskLow bool
	backlog                  backlogState
	handover                 handoverState
	placement                placementState
}

// NewMonitor returns a Monitor without samples.
func NewMonitor(config Config) *Monitor {
	return &Monitor{config: config, syncLatencies: scheduler.NewWindow(windowSize)}
}

// IsImpaired reports whether the local replica serves worse than its peers. It is safe outside the loop.
func (m *Monitor) IsImpaired() bool { return m.isImpaired.Load() }

// SetOperatorCount reports the number of operators that are connected to this replica.
func (m *Monitor) SetOperatorCount(count int) { m.OperatorCount = uint32(count) }

// SetWrongClock reports whether this replica's wall clock is wrong, which impairs it.
func (m *Monitor) SetWrongClock(isWrong bool) { m.hasWrongClock = isWrong }

// SetDiskLow reports whether this replica lacks the disk space to lead. It still serves reads, so it is not impaired.
func (m *Monitor) SetDiskLow(isLow bool) { m.isDiskLow = isLow }

// BuildReport returns the local replica's current Report.
func (m *Monitor) BuildReport() Report {
	return Report{Measurement: m.Measurement, IsSlow: m.score > 0 || m.isDiskLow || m.backlog.isBehind,
		LoadLatency: m.handover.loadLatency, TransitTime: m.placement.transitTime, Demand: m.placement.demand}
}

// Sample is the state of the local replica at one time.
type Sample struct {
	Time time.Duration
	// SyncDuration is that of the log's last or running write, and StateWriteDuration that of the state's running one.
	SyncDuration, StateWriteDuration time.Duration
	Progress                         Progress
}

// AddSample updates the measurement and the impairment. It must be called ten times a second.
func (m *Monitor) AddSample(sample Sample) {
	m.syncLatencies.AddSample(min(max(sample.SyncDuration, sample.StateWriteDuration-maxSample), maxSample))
	m.SyncLatency = m.syncLatencies.ComputeMean()
	m.RoundTrip = m.findSecondLowest(func(p *Peer) time.Duration { return p.roundTrips.ComputeMean() })
	m.judgeHealth(sample.Time)
	m.judgeBacklog(sample.Progress)
	m.updateImpairment(sample.Progress.AppliedIndex)
}

func (m *Monitor) isSlower(latency, reference time.Duration) bool {
	return latency > 2*reference+m.computeTolerance()
}

// lacksOperators reports whether the replica reaches too few operators for a session, unlike a peer with peerCount, or
// a quarter fewer. The latter ignores a shortfall that faulty operators can cause at every leader.
func (m *Monitor) lacksOperators(peerCount uint32) bool {
	count := m.OperatorCount
	return count < m.config.Threshold && peerCount >= m.config.Threshold ||
		count < peerCount/4*3 && peerCount-count > m.config.FaultLimit
}

// findCause compares the local measurement with the second best of the peers.
func (m *Monitor) findCause() Cause {
	base := m.computeBaseRoundTrip()
	counts := listSortedValues(m, func(p *Peer) uint32 { return p.Report.OperatorCount })
	latency := m.findSecondLowest(func(p *Peer) time.Duration { return p.Report.GetCommitLatency() })
	syncLatency := m.findSecondLowest(func(p *Peer) time.Duration { return p.Report.SyncLatency })
	switch {
	case len(counts) < 2:
		return 0
	case m.hasWrongClock:
		return CauseClock
	case m.lacksOperators(counts[len(counts)-2]):
		return CauseOperators
	case !m.isSlower(m.GetCommitLatency(), max(latency, base)):
		return 0
	case 4*(m.SyncLatency-syncLatency) > 3*(m.GetCommitLatency()-latency): // A starved CPU raises both parts.
		return CauseDisk
	}
	return CauseRoundTrip
}

func (m *Monitor) judgeHealth(now time.Duration) {
	cause := m.findCause()
	step := min(now-m.sampleTime, maxScoreStep)
	latest := m.syncLatencies.FindMinimum(1) +
		m.findSecondLowest(func(p *Peer) time.Duration { return p.roundTrips.FindMinimum(1) })
	m.sampleTime = now
	switch {
	case cause == 0:
		step = -step
	case cause == CauseRoundTrip && m.config.IsSaturated():
		step /= saturatedScoreDivisor
	case cause < CauseOperators && latest < m.GetCommitLatency()/2: // Only earlier samples raise the mean.
		step /= 2
	case latest > 4*m.computeTolerance():
		step *= 2
	}
	m.score = min(max(m.score+step, 0), maxScore)
	if m.score == 0 {
		m.slowCause = 0
	} else if cause != 0 && (m.score >= slowScore || m.slowCause != 0) {
		m.slowCause = cause
	}
}

// updateImpairment publishes the results of judgeHealth and judgeBacklog.
func (m *Monitor) updateImpairment(appliedIndex uint64) {
	previous := m.Cause
	if m.Cause = m.slowCause; m.Cause == 0 && m.backlog.isBehind {
		m.Cause = CauseBacklog
	}
	m.isImpaired.Store(m.Cause != 0)
	switch {
	case m.Cause == previous:
	case m.Cause == 0:
		m.config.Logger.Info("replica is no longer impaired")
	case m.Cause == CauseBacklog: // It follows most restarts.
		m.config.Logger.Info("replica is behind its peers", "applied_index", appliedIndex)
	case previous == 0 || previous == CauseBacklog:
		m.config.Logger.Warn("replica is impaired", "cause", m.DescribeCause())
	}
}
