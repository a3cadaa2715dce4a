package simulation

import (
	"errors"
	"slices"
	"time"
)

// refusedRejoinDuration exceeds the time after which three replicas rejoin without the others.
const refusedRejoinDuration = 40 * time.Second

// runReplicaOutage cuts the power of all replicas of a converged cluster, and keeps one or two down. The others must
// serve, unless an old disk leaves them without an acknowledged key. None of them may rejoin then.
func (s *simulation) runReplicaOutage() {
	if s.findLyingReplica() != nil { // It would be a third faulty replica.
		return
	}
	replicas := s.drawHonestReplicas(len(s.referees))
	absentCount, hasStaleReplicas, hasOldDisk := 1+s.random.IntN(2), s.drawBool(0.5), s.drawBool(0.5)
	s.logger.Info("replica outage", "absent_count", absentCount, "stale", hasStaleReplicas, "old_disk", hasOldDisk)
	oldDisk := replicas[2].disk.cloneStores()
	if hasStaleReplicas {
		s.stopNodes(replicas[3:]...)
	}
	s.waitForNewKey()
	if hasOldDisk { // The others would drop a commit that is not witnessed yet, which the checks take for a fork.
		s.advanceBy(propagationDelay)
	} else {
		s.requestUnawaitedKey()
		s.advanceBy(s.drawDuration(time.Second))
	}
	s.stopNodes(replicas...)
	if hasOldDisk {
		replicas[2].disk, replicas[2].isDamaged = oldDisk, true
	}
	absent, present := replicas[:absentCount], replicas[absentCount:]
	s.resumeNodes(present...)
	if hasOldDisk && hasStaleReplicas && absentCount == 2 {
		s.advanceBy(refusedRejoinDuration)
		if slices.ContainsFunc(present, func(n *node) bool { return n.process.referee.GetReplica().GetStatus().Running }) {
			s.abortRun(errors.New("a replica has rejoined without an acknowledged key"))
		}
	} else {
		s.requireService("the referee serves without the absent replicas")
	}
	s.resumeNodes(absent...)
	s.requireService("the referee serves after the outage of the replicas")
	s.waitForConvergence()
}
