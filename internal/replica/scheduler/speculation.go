package scheduler

import (
	"math"
	"time"
)

const (
	// The last reservedSpeculationCount speculations are for the flows with at most maxSmallPermitCount permits, or at
	// most 1/smallFlowDivisor of all. The limit never falls below them.
	reservedSpeculationCount = 4
	maxSmallPermitCount      = 12
	smallFlowDivisor         = 16
	// initialSpeculationLimit is also how far an unused limit rises.
	initialSpeculationLimit = 24
	// While other work queues, speculation fills the cores only to backlogPercent. The cluster then stays idle, so that
	// the limit for that work rises quickly.
	backlogPercent = 50
	// maxSpeculationDelay is about the duration of a speculation.
	maxSpeculationDelay = 300 * time.Millisecond
)

// speculationLimit bounds the number of running speculations, so that they use idle cores and no others.
type speculationLimit struct {
	limit        float64
	runningCount int
}

// adjustLimit takes the CPU utilization in percent. The limit changes by the square root of the ratio to the target,
// because a measurement is about two intervals old, and larger steps oscillate.
func (s *speculationLimit) adjustLimit(percent int, hasBacklog bool) {
	targetPercent, maxLimit := busyPercent, max(initialSpeculationLimit, 3*s.runningCount)
	if hasBacklog {
		targetPercent = backlogPercent
	}
	if percent > targetPercent {
		maxLimit = 2*s.runningCount + reservedSpeculationCount
	}
	s.limit *= math.Sqrt(float64(targetPercent) / float64(max(percent, 1)))
	s.limit = max(min(s.limit, float64(maxLimit)), reservedSpeculationCount)
}

// ComputeSpeculationDelay returns how long late work should get before a speculation is queued. It grows as the mean
// utilization rises from backlogPercent to busyPercent, because the work is then probably queued for a processor.
// With a backlog, only small flows and idle cores get speculations anyway.
func (l *Limiter) ComputeSpeculationDelay() time.Duration {
	if l.queue.countBacklog() > 0 {
		return 0
	}
	return l.scaleByUtilization(maxSpeculationDelay, backlogPercent, busyPercent)
}

func (l *Limiter) canSpeculate(flow usage) bool {
	freeCount := int(l.speculation.limit) - l.speculation.runningCount
	isSmall := flow.permitCount <= max(maxSmallPermitCount, l.total.permitCount/smallFlowDivisor)
	return freeCount > reservedSpeculationCount || isSmall && freeCount > 0
}
