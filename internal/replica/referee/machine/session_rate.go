package machine

import "time"

const (
	// HighSessionRate is the result of Host.GetSessionRate from which a replica saves packets at the expense of latency,
	// and gives its work for single operators to a separate worker. See journal/replica-traffic.md.
	HighSessionRate = 100
	// The send delay grows with the rate, up to its limit at 1,000 sessions a second.
	sendDelayPerSession = 15 * time.Microsecond
	maxSendDelay        = 15 * time.Millisecond
)

// ComputeSendDelay returns how long a session's message among replicas and their workers waits for others.
func ComputeSendDelay(sessionRate int) time.Duration {
	if sessionRate < HighSessionRate {
		return 0
	}
	return min(time.Duration(sessionRate)*sendDelayPerSession, maxSendDelay)
}
