package eventloop

import "time"

// ComputeBackoff returns the delay that follows previous in an exponential backoff. The first one follows zero.
func ComputeBackoff(previous, minDelay, maxDelay time.Duration) time.Duration {
	return min(max(2*previous, minDelay), maxDelay)
}
