package scheduler

import (
	"math"
	"slices"
	"time"
)

const (
	// A measurement needs minSampleCount completions, and otherwise lasts for one generation within these bounds.
	minSampleCount                                 = 16
	minMeasurementDuration, maxMeasurementDuration = 100 * time.Millisecond, 1200 * time.Millisecond
	// minLateness keeps logarithms finite.
	minLateness = 1e-3
)

// measurement describes about one generation, which is the time that a piece of work takes.
type measurement struct {
	// load is the mean weight of the running work in units of the limit, but at most the limit.
	load float64
	// lateness is the duration of the work, divided by its target. finalLateness is that of the last few samples.
	lateness, finalLateness float64
	// minLateness is that of the fastest sample.
	minLateness float64
	// throughput is the weight that completed per target duration, in units of the limit.
	throughput float64
	// seconds is the weight of the measurement in a mean.
	seconds float64
	// utilizationPercent and poolPercent are means of the controller's.
	utilizationPercent, poolPercent float64
	// isBinding is set if other work waited for the limit.
	isBinding bool
}

func (m measurement) hasIdleCores() bool { return m.utilizationPercent < idleCorePercent }

// getGoodput returns the throughput, but at most the one that Little's law gives for the lateness. That is lower if
// short work, such as signatures, accounts for most completions.
func (m measurement) getGoodput() float64 {
	return min(m.throughput, m.load/max(m.lateness, minLateness))
}

// deriveThroughput replaces the counted throughput, which lags behind a change of the load.
func (m measurement) deriveThroughput() measurement {
	m.throughput = m.load / max(m.lateness, minLateness)
	return m
}

// selectLastLoad returns the measurements since the load was last different.
func selectLastLoad(measurements []measurement) []measurement {
	load := measurements[len(measurements)-1].load
	for index, m := range slices.Backward(measurements) {
		if max(m.load, load) > toleranceFactor*min(m.load, load) {
			return measurements[index+1:]
		}
	}
	return measurements
}

// computeMean weights each of measurements by its length. The other fields are those of the last one.
func computeMean(measurements []measurement) measurement {
	mean := measurements[len(measurements)-1]
	for _, m := range measurements[:len(measurements)-1] {
		mean.seconds += m.seconds
		weight := m.seconds / mean.seconds
		mean.load += weight * (m.load - mean.load)
		mean.lateness += weight * (m.lateness - mean.lateness)
		mean.utilizationPercent += weight * (m.utilizationPercent - mean.utilizationPercent)
		mean.throughput += weight * (m.throughput - mean.throughput)
	}
	return mean
}

// meter collects one measurement. Its lateness is a geometric mean, in which work counts by the time for which it ran.
// So neither many short signatures nor one stalled session dominate it.
type meter struct {
	startTime time.Duration
	// runTime is the sum of the samples' weights, and the other two sums are weighted by those.
	runTime, logLatenessSum, logDurationSum float64
	sampleCount                             int
	minLateness                             float64
	// completedWork is the sum of each sample's weight times its target, in seconds.
	completedWork float64
	// The tick counts are those of all ticks, and of those at which work waited for the limit.
	tickCount, bindingTickCount      int
	loadSum, utilizationSum, poolSum float64
}

// addWork takes work that has run for duration, of which at most maxRunTime counts toward its weight.
func (m *meter) addWork(weight int, lateness float64, duration, maxRunTime time.Duration) {
	duration = max(duration, time.Microsecond)
	runTime := float64(weight) * min(duration, max(maxRunTime, time.Microsecond)).Seconds()
	if m.runTime == 0 || lateness < m.minLateness {
		m.minLateness = lateness
	}
	m.runTime += runTime
	m.logLatenessSum += runTime * math.Log(max(lateness, minLateness))
	m.logDurationSum += runTime * math.Log(float64(duration))
}

func (m *meter) addTick(load, utilizationPercent int, poolPercent float64, isBinding bool) {
	m.tickCount++
	m.loadSum += float64(load)
	m.utilizationSum += float64(utilizationPercent)
	m.poolSum += poolPercent
	if isBinding {
		m.bindingTickCount++
	}
}

// getDuration requires a sample.
func (m *meter) getDuration() time.Duration {
	return time.Duration(math.Exp(m.logDurationSum / m.runTime))
}

func (m *meter) isComplete(now time.Duration) bool {
	return m.sampleCount >= minSampleCount && now-m.startTime >= min(max(m.getDuration(), minMeasurementDuration), maxMeasurementDuration)
}

// getMeasurement takes the limit that was in force, and the weight that it allowed.
func (m *meter) getMeasurement(now time.Duration, limit, capacity float64) measurement {
	usedFraction := m.loadSum / float64(m.tickCount) / capacity
	result := measurement{load: limit * min(max(usedFraction, minLateness), 1),
		lateness: math.Exp(m.logLatenessSum / m.runTime), utilizationPercent: m.utilizationSum / float64(m.tickCount)}
	result.poolPercent = m.poolSum / float64(m.tickCount)
	result.minLateness = m.minLateness
	result.seconds = (now - m.startTime).Seconds()
	result.throughput = m.completedWork / result.seconds * limit / capacity
	result.isBinding = 2*m.bindingTickCount >= m.tickCount
	return result
}
