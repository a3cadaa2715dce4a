package referee

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// The leader has the most work, so a utilization above its followers' would follow the lead. Steal time, which its host
// gives to other guests, does not. See journal/leader-placement.md.
const (
	// A leader hands over at a mean utilization of minHandoverPercent, if two followers within maxSameSiteRoundTrip lose
	// minStealDifference points less. One replica therefore cannot cause that.
	minHandoverPercent, minStealDifference = 85, 20
	maxSameSiteRoundTrip                   = 20 * time.Millisecond
	// stealReportCount is the number of reports in those means.
	stealReportCount = 10
	// That must last for minStealDelay, which doubles with each such handover of this replica within stealMemory.
	minStealDelay, maxStealDelay, stealMemory = 5 * time.Second, 20 * time.Minute, 6 * time.Hour
)

// stealHandover describes this replica's last handover for steal time. It outlasts the term.
type stealHandover struct{ delay, time time.Duration }

// stealComparison holds the means of one term.
type stealComparison struct {
	leaderPercent float64
	// stealPercents is indexed like the replicas of the genesis.
	stealPercents [protocol.RefereeCount]float64
	// equalTime is the last time at which the leader had no reason to hand over.
	equalTime time.Duration
}

// compareSteal follows each round of reports. leaderPercent is the leader's utilization.
func (m *loadMonitor) compareSteal(leaderPercent int) {
	s, n, now := &m.steal, m.node, m.Now()
	s.leaderPercent += (float64(leaderPercent) - s.leaderPercent) / stealReportCount
	for index, replica := range m.Genesis.Referees {
		if report, found := m.reports[replica.Key]; found {
			s.stealPercents[index] += (float64(report.stealPercent) - s.stealPercents[index]) / stealReportCount
		}
	}
	successor, betterCount := 0, 0
	for index, replica := range m.Genesis.Referees {
		_, isCurrent := m.reports[replica.Key]
		link := m.GetReplicaLink(index)
		if isCurrent && !link.IsImpaired && link.RoundTrip < maxSameSiteRoundTrip &&
			s.stealPercents[index]+minStealDifference <= s.stealPercents[m.ReplicaIndex] {
			if betterCount++; betterCount == 1 || s.stealPercents[index] < s.stealPercents[successor] {
				successor = index
			}
		}
	}
	if betterCount < 2 || s.leaderPercent < minHandoverPercent {
		s.equalTime = now
		return
	}
	if now >= n.stealHandover.time+stealMemory {
		n.stealHandover = stealHandover{}
	}
	if delay := eventloop.ComputeBackoff(n.stealHandover.delay, minStealDelay, maxStealDelay); now >= s.equalTime+delay {
		n.stealHandover, s.equalTime = stealHandover{delay, now}, now
		m.Logger.Info("two replicas lose less processor time to their hosts", "steal_percent",
			int(s.stealPercents[m.ReplicaIndex]), "best_steal_percent", int(s.stealPercents[successor]))
		m.Defer(func() {
			if _, err := n.replica.TransferLeadership(getReplicaID(successor)); err != nil {
				m.Logger.Warn("cannot hand over the leadership", "error", err)
			}
		})
	}
}
