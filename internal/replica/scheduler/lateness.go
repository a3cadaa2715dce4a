package scheduler

const (
	// minSampleCount is the least number of samples that an estimate averages.
	minSampleCount = 16
	// At least minQueueLength running permits beyond queuedFactor times the goal count as a queue. A fleet always has
	// stragglers below that.
	minQueueLength, queuedFactor = 5, 3
	// minLateness keeps the estimate positive.
	minLateness = 1e-3
)

// latenessMoments holds sums or means of lateness, which is a duration divided by its target, and of its square.
type latenessMoments struct{ first, second float64 }

// latenessEstimator computes the recent mean lateness, in which each sample is weighted by itself. That is the lateness
// of the work that runs at a random instant, so it follows the few sessions that queue at one saturated machine.
type latenessEstimator struct {
	// completed holds the means of the last samples.
	completed   latenessMoments
	sampleCount int
	// late holds the sums of the running permits that are late, divided by the number of the others.
	late latenessMoments
	// queuedCount is the number of those beyond queuedFactor times the goal.
	queuedCount int
}

func (e *latenessEstimator) addSample(lateness, windowSize float64) {
	e.sampleCount++
	lateness = max(lateness, minLateness)
	weight := max(1/max(windowSize, minSampleCount), 1/float64(e.sampleCount))
	e.completed.first += weight * (lateness - e.completed.first)
	e.completed.second += weight * (lateness*lateness - e.completed.second)
}

func (e *latenessEstimator) isSettled() bool { return e.sampleCount >= minSampleCount }

// getLateness counts late work as if it ended now, because only work that avoids a growing queue gives samples.
func (e *latenessEstimator) getLateness() float64 {
	if e.completed.first == 0 {
		return minLateness
	}
	return max(e.completed.second/e.completed.first,
		(e.completed.second+e.late.second)/(e.completed.first+e.late.first))
}

// isOvertaking reports whether work that has taken lateness has passed a queue that keeps the estimate above goal.
func (e *latenessEstimator) isOvertaking(lateness, goal float64) bool {
	return lateness < goal && e.queuedCount >= minQueueLength &&
		(lateness*lateness+e.late.second)/(lateness+e.late.first) > goal
}
