package simulation

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
)

func (d disk) countWrites() (count int) {
	for _, store := range d {
		count += store.CountWrites()
	}
	return count
}

// getSyncDelay returns the extra duration of a disk write that starts at now.
func (n *node) getSyncDelay(now time.Duration) time.Duration {
	return max(min(n.syncDelay, n.slowDiskUntil-now), 0)
}

func (s *simulation) slowDisk(target *node, duration time.Duration) {
	target.syncDelay, target.slowDiskUntil = s.drawDuration(time.Second), s.clock.Now()+duration
	target.markImpaired(target.slowDiskUntil)
}

func (s *simulation) hangDisk(target *node, duration time.Duration) {
	target.syncDelay, target.slowDiskUntil = duration, s.clock.Now()+duration
	target.markImpaired(target.slowDiskUntil)
}

func (s *simulation) transferLeadership(*node, time.Duration) {
	if p := s.findLeader().process; p != nil {
		target := replication.ReplicaID(s.random.IntN(replication.ReplicaCount + 1))
		p.Schedule(0, func() {
			if _, err := p.referee.GetReplica().TransferLeadership(target); err != nil {
				s.logger.Info("transfer refused", "node", p.node.name, "error", err)
			}
		})
	}
}

// restartQuorum stops one or two referees, and later rolls back so many others that only two keep running.
func (s *simulation) restartQuorum(_ *node, duration time.Duration) {
	referees := slices.Clone(s.referees)
	s.random.Shuffle(len(referees), func(i, j int) { referees[i], referees[j] = referees[j], referees[i] })
	downCount := 1 + s.random.IntN(2)
	for _, n := range referees[:downCount] {
		s.restartNode(n, duration)
	}
	s.clock.Schedule(duration/4, func() {
		for _, n := range referees[downCount:replication.QuorumSize] {
			s.restoreOldDisk(n, s.drawDuration(duration/4))
		}
	})
}
