package replication

import "time"

// Periodic messages become rarer while a peer's answers lag, so that a replica that is short of processor time does not
// fall ever further behind. See journal/bugs/starved-cluster-makes-no-progress.md.
const (
	// A peer lags once the last probe that it has answered is older than maxAnswerAge, plus its least round trip.
	maxAnswerAge = 700 * time.Millisecond
	// lagInterval is half of the time for which a probe or an announcement stays current.
	lagInterval = reachabilityTicks * tickInterval / 2
	// lagHeartbeatInterval is below the least timeout of a leader.
	lagHeartbeatInterval = (leaderTimeoutTicks - 1) * tickInterval
)

// periodicSendTimes holds when each kind of periodic message was last sent to a peer.
type periodicSendTimes struct{ probe, announcement, heartbeat time.Duration }

// takeTurn reports whether a periodic message may be sent to p now, and then updates lastSendTime.
func (n *Node) takeTurn(p *peer, lastSendTime *time.Duration, intervalDuringLag time.Duration) bool {
	now, h := n.config.Loop.Now()-n.startTime, &p.probes
	isLagging := n.isReachable(p) && h.answeredTime != 0 && now-h.answeredTime > maxAnswerAge+h.MinRoundTrip
	if isLagging && now-*lastSendTime < intervalDuringLag {
		return false
	}
	*lastSendTime = now
	return true
}
