package simulation

import (
	"slices"
	"time"
)

// triggers hold the faults that wait for an event, because a random time would rarely coincide with it.
type triggers struct {
	// onAcknowledgement runs when a referee has acknowledged a key, and onAccusation before an honest
	// operator sends new evidence.
	onAcknowledgement, onAccusation trigger
	// onLeadership runs on each replica that starts to lead.
	onLeadership func(*process)
}

type trigger func(source *node)

func (t *trigger) fireOnce(source *node) {
	if fault := *t; fault != nil {
		*t = nil
		fault(source)
	}
}

// limitDuration shortens a fault that starts now, so that it ends by faultDuration.
func (s *simulation) limitDuration(duration time.Duration) time.Duration {
	return max(min(duration, faultDuration-s.clock.Now()), 0)
}

// isolateNode replaces any partition of the node's links.
func (s *simulation) isolateNode(n *node, duration time.Duration) {
	end := s.clock.Now() + s.limitDuration(duration)
	for _, l := range n.links {
		l.blockedUntil = [2]time.Duration{end, end}
	}
}

// crashAtAcknowledgement slows the referees' disks, and cuts their power after the next acknowledgement.
func (s *simulation) crashAtAcknowledgement(_ *node, duration time.Duration) {
	for _, n := range s.referees {
		s.delayOffloads(n, duration)
	}
	s.onAcknowledgement = func(leader *node) {
		s.clock.Schedule(0, func() { s.crashRole(leader, s.limitDuration(duration)) })
	}
}

// rollBackQuorum isolates two referees until the other three have acknowledged a key. It then rolls
// back two of those disks, and isolates the only replica that still has the key.
func (s *simulation) rollBackQuorum(_ *node, duration time.Duration) {
	referees := slices.Clone(s.referees)
	s.random.Shuffle(len(referees), func(i, j int) { referees[i], referees[j] = referees[j], referees[i] })
	stale, rolledBack, survivor := referees[:2], referees[2:4], referees[4]
	oldDisks := []disk{rolledBack[0].disk.cloneStores(), rolledBack[1].disk.cloneStores()}
	for _, n := range stale {
		s.isolateNode(n, attemptTimeout)
	}
	s.onAcknowledgement = func(*node) {
		s.clock.Schedule(0, func() {
			for index, n := range rolledBack {
				s.replaceDisk(n, oldDisks[index], 0)
				s.isolateNode(stale[index], 0)
			}
			s.isolateNode(survivor, duration)
		})
	}
}

// interruptAccuser isolates the next accuser before its evidence leaves, and sometimes crashes it.
func (s *simulation) interruptAccuser(_ *node, duration time.Duration) {
	s.onAccusation = func(accuser *node) {
		s.isolateNode(accuser, duration)
		if s.drawBool(0.7) {
			s.clock.Schedule(s.drawDuration(s.limitDuration(duration)), func() { s.restartNode(accuser, 0) })
		}
	}
}
