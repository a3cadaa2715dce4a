package scheduler

import "math"

const (
	// The last reservedSpeculationCount speculations are for the flows with at most maxSmallPermitCount permits, or at
	// most 1/smallFlowDivisor of all. The limit never falls below them.
	reservedSpeculationCount = 4
	maxSmallPermitCount      = 12
	smallFlowDivisor         = 16
	// initialSpeculationLimit is also how far an unused limit rises.
	initialSpeculationLimit = 24
)

// speculationLimit bounds the number of running speculations, so that they use idle cores and no others.
type speculationLimit struct {
	limit        float64
	runningCount int
}

// RecordUtilization must be called with each measurement of the CPU utilization of the cluster's busiest role, in
// percent. The limit on speculations settles where that is busyPercent. It changes by the square root of the ratio,
// because a measurement is about two intervals old, and larger steps oscillate.
func (l *Limiter) RecordUtilization(percent int) {
	s := &l.speculation
	maxLimit := max(initialSpeculationLimit, 3*s.runningCount)
	if percent > busyPercent {
		maxLimit = s.runningCount + reservedSpeculationCount
	}
	s.limit *= math.Sqrt(busyPercent / float64(max(percent, 1)))
	s.limit = max(min(s.limit, float64(maxLimit)), reservedSpeculationCount)
	l.scheduleDispatch()
}

func (l *Limiter) canSpeculate(flow usage) bool {
	freeCount := int(l.speculation.limit) - l.speculation.runningCount
	isSmall := flow.permitCount <= max(maxSmallPermitCount, l.total.permitCount/smallFlowDivisor)
	return freeCount > reservedSpeculationCount || isSmall && freeCount > 0
}
