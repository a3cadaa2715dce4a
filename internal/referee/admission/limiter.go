package admission

import (
	"cmp"
	"container/list"
	"slices"
	"time"
)

// Bounds of the concurrency limit.
const (
	MinLimit     = 4
	InitialLimit = 16
	MaxLimit     = 2048
)

const (
	// maxQueueingDelay is how much longer than on an idle cluster the median session may take.
	maxQueueingDelay = 200 * time.Millisecond
	// latencyObjective is what the slowest sessions should stay under, where the baseline allows it.
	latencyObjective = 900 * time.Millisecond
	// maxAssumedBaseline bounds a baseline that was not measured at MinLimit.
	maxAssumedBaseline = 500 * time.Millisecond
	maxGrowthFactor    = 2.0
	minGrowthFactor    = 0.25
	// Up to maxDoublingCount sessions without queueing, the limit doubles. With long round trips, the ratio of the
	// latencies would leave no capacity for the variance of arrivals.
	maxDoublingCount = 32
	// A session stalls after stallFactor times its target latency, and at least minStallTimeout.
	stallFactor     = 4
	minStallTimeout = 2 * time.Second
	// maxStalledCount is the most stalled sessions that do not count against the limit.
	maxStalledCount = 64
	// networkDelayPeriod is long enough to include a sample without queueing. A longer delay shows within two periods.
	networkDelayPeriod = 3 * time.Second
)

// Kind separates permits whose latencies differ on an idle cluster.
type Kind uint8

// A permit ends with its work complete, or with its session waiting for members in one of two phases.
const (
	KindComplete Kind = iota
	KindDealing
	KindEndorsing
	// KindVerifying is the second permit of a session that has waited.
	KindVerifying

	kindCount = 4
)

// Limiter adapts the number of working sessions so that the cluster is saturated and little more.
//
// On a saturated cluster, latency is proportional to concurrency (Little's law). After each window
// of sessions, the limit is therefore scaled by the ratio of the target to the median latency. The
// target is a baseline plus a queueing delay. The baseline falls with any faster window. It rises only
// to a latency that is not queueing: one that persists with half as many sessions, or with at most MinLimit.
type Limiter struct {
	limit     int
	baselines [kindCount]time.Duration // 0 until measured.
	// minLatency is the longest wait that a permit may include on an idle cluster.
	minLatency time.Duration
	// networkDelay is the part of a permit's latency that is spent in round trips, without a processor.
	// It is the lowest sample of the previous period and the current one, and periodMinDelay that of the current one.
	networkDelay, periodMinDelay, periodEnd time.Duration
	// references holds, by kind, the window that started the current series of reductions.
	references [kindCount]reference
	// running holds each *Permit that has not stalled, oldest first.
	running      list.List
	stalledCount int
	// roundNumber counts adjustments. Only sessions that started after the last one are sampled.
	roundNumber uint64
	window      window
	// meanLatency is the mean of the last window's medians, weighted by their sample counts.
	meanLatency time.Duration
}

type reference struct {
	median    time.Duration
	peakCount int
}

type window struct {
	latencies [kindCount][]time.Duration
	peakCount int
}

// Permit is one session's share of the limit.
type Permit struct {
	start       time.Duration
	roundNumber uint64
	element     *list.Element // Nil once the session has stalled.
}

// NewLimiter returns a limiter at InitialLimit, which treats all latencies up to minLatency as equal.
func NewLimiter(minLatency time.Duration) *Limiter {
	return &Limiter{limit: InitialLimit, minLatency: minLatency, meanLatency: maxQueueingDelay}
}

// RecordNetworkDelay takes an upper bound of how long a permit waits for the network. The constants of this file
// describe work alone, so latencies grow by the lowest recent sample, and session counts by the sessions in transit.
func (l *Limiter) RecordNetworkDelay(sample, now time.Duration) {
	if now >= l.periodEnd {
		l.networkDelay, l.periodMinDelay, l.periodEnd = cmp.Or(l.periodMinDelay, sample), sample, now+networkDelayPeriod
	}
	l.networkDelay, l.periodMinDelay = min(l.networkDelay, sample), min(l.periodMinDelay, sample)
	if l.roundNumber == 0 {
		l.limit = l.addSessionsInTransit(InitialLimit)
	}
}

// addSessionsInTransit returns the number of permits of which workingCount are not waiting for the network.
func (l *Limiter) addSessionsInTransit(workingCount int) int {
	return workingCount * int(1+l.networkDelay/(l.minLatency+maxQueueingDelay))
}

// GetLimit returns the current limit.
func (l *Limiter) GetLimit() int { return l.limit }

// CountActive returns the number of sessions that count against the limit.
func (l *Limiter) CountActive() int { return l.running.Len() + max(l.stalledCount-maxStalledCount, 0) }

// HasCapacity reports whether another session may start.
func (l *Limiter) HasCapacity() bool { return l.CountActive() < l.limit }

// Acquire counts a session that starts at now. It does not check HasCapacity, because a new leader
// inherits open sessions.
func (l *Limiter) Acquire(now time.Duration) *Permit {
	permit := &Permit{start: now, roundNumber: l.roundNumber}
	permit.element = l.running.PushBack(permit)
	l.window.peakCount = max(l.window.peakCount, l.CountActive())
	return permit
}

// Cancel releases the permit of a session whose duration says nothing about the load.
func (l *Limiter) Cancel(permit *Permit) {
	if permit.element == nil {
		l.stalledCount--
	} else {
		l.running.Remove(permit.element)
	}
}

// Release releases the permit of a session whose work has ended or paused at now.
func (l *Limiter) Release(permit *Permit, kind Kind, now time.Duration) {
	l.Cancel(permit)
	if permit.element != nil {
		l.recordLatency(permit, kind, now)
	}
}

// ExpireStalled stops counting sessions that wait for something other than the processor, such as
// unreachable members, so that they do not block all others. Each one counts as a slow sample.
func (l *Limiter) ExpireStalled(now time.Duration) {
	timeout := max(minStallTimeout, stallFactor*l.computeTarget(slices.Max(l.baselines[:])))
	for l.running.Len() > 0 {
		permit := l.running.Front().Value.(*Permit)
		if now-permit.start < timeout {
			return
		}
		l.running.Remove(permit.element)
		permit.element = nil
		l.stalledCount++
		l.recordLatency(permit, KindComplete, now)
	}
}

// EstimateWait returns how long the cluster needs for requestCount requests at its current rate.
func (l *Limiter) EstimateWait(requestCount int) time.Duration {
	return l.meanLatency * time.Duration(requestCount) / time.Duration(l.limit)
}

func (l *Limiter) recordLatency(permit *Permit, kind Kind, now time.Duration) {
	if permit.roundNumber != l.roundNumber {
		return
	}
	latencies := &l.window.latencies
	// Grace periods vary by several round trips, so a latency below networkDelay is no evidence of queueing.
	latencies[kind] = append(latencies[kind], max(now-permit.start, l.minLatency, l.networkDelay, time.Millisecond))
	count := 0
	for _, samples := range latencies {
		count += len(samples)
	}
	if count >= max(MinLimit, l.window.peakCount/2) {
		l.adjustLimit(count)
	}
}

func (l *Limiter) adjustLimit(sampleCount int) {
	peakCount := l.window.peakCount
	var baselineSum, targetSum, medianSum time.Duration
	for kind, latencies := range l.window.latencies {
		if len(latencies) == 0 {
			continue
		}
		slices.Sort(latencies)
		median := latencies[len(latencies)/2]
		l.updateBaseline(Kind(kind), median)
		baselineSum += time.Duration(len(latencies)) * l.baselines[kind]
		targetSum += time.Duration(len(latencies)) * l.computeTarget(l.baselines[kind])
		medianSum += time.Duration(len(latencies)) * median
	}
	factor := min(max(float64(targetSum)/float64(medianSum), minGrowthFactor), maxGrowthFactor)
	if peakCount <= l.addSessionsInTransit(maxDoublingCount) && 4*(medianSum-baselineSum) < targetSum-baselineSum {
		factor = maxGrowthFactor
	}
	scaled := int(factor * float64(min(peakCount, l.limit)))
	switch {
	case factor < 1:
		l.limit = max(scaled, MinLimit)
	case peakCount >= l.limit:
		l.limit = min(max(scaled, l.limit+1), MaxLimit)
	default: // Growth is limited to what the window has tested.
		l.limit = min(max(scaled, l.limit), MaxLimit)
	}
	l.meanLatency = medianSum / time.Duration(sampleCount)
	l.roundNumber++
	l.window = window{peakCount: min(l.CountActive(), l.limit)}
}

// updateBaseline also undoes the reductions that have not lowered the latency.
func (l *Limiter) updateBaseline(kind Kind, median time.Duration) {
	baseline, earlier, peakCount := &l.baselines[kind], &l.references[kind], l.window.peakCount
	isUnchanged := 10*(median-earlier.median).Abs() < median
	switch {
	case peakCount <= MinLimit:
		*baseline = median
	case *baseline == 0:
		*baseline = min(median, maxAssumedBaseline+l.networkDelay)
	case isUnchanged && 2*peakCount <= earlier.peakCount && median < latencyObjective+l.networkDelay:
		*baseline, l.limit = median, max(l.limit, earlier.peakCount)
	default:
		*baseline = min(median, *baseline)
	}
	if median <= l.computeTarget(*baseline) {
		*earlier = reference{}
	} else if !isUnchanged {
		*earlier = reference{median, peakCount}
	}
}

// computeTarget returns the median latency to aim for. It leaves half of the time between baseline
// and latencyObjective to the slower sessions.
func (l *Limiter) computeTarget(baseline time.Duration) time.Duration {
	return baseline + min(maxQueueingDelay, max((latencyObjective+l.networkDelay-baseline)/2, baseline/10))
}
