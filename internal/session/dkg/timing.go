package dkg

import "time"

const (
	// MinGracePeriod is the least time that a round waits for the remaining answers once it has t.
	MinGracePeriod = 25 * time.Millisecond
	// MaxMemberWait is the longest grace period.
	MaxMemberWait = 3 * time.Second
	// MinComplaintWindow is the least time that a member has to complain about a dealing before it can qualify without
	// that member.
	MinComplaintWindow = 250 * time.Millisecond
)

// DelayEstimator tracks a delay's mean and deviation, like TCP's retransmission timer (RFC 6298).
type DelayEstimator struct {
	mean, deviation time.Duration
}

// AddSample updates the estimate with one observed delay.
func (e *DelayEstimator) AddSample(sample time.Duration) {
	if e.mean == 0 {
		e.mean, e.deviation = sample, sample/8
		return
	}
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 16
	e.mean += (sample - e.mean) / 16
}

// GetMean returns the moving average.
func (e *DelayEstimator) GetMean() time.Duration { return e.mean }

// GetUpperBound returns a delay that few samples exceed.
func (e *DelayEstimator) GetUpperBound() time.Duration { return e.mean + 4*e.deviation }

// ClampDuration limits value to the range from floor to ceiling.
func ClampDuration(value, floor, ceiling time.Duration) time.Duration {
	return min(max(value, floor), ceiling)
}
