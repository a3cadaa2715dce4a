package replication

import (
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 60, "number of fault schedules in TestRandomFaults")
)

// faultSchedule injects random faults into a cluster under load. At most two disks are damaged at once.
type faultSchedule struct {
	*testCluster
	oldDisks [ReplicaCount][]testDisk
}

func runFaultSchedule(t *testing.T, seed uint64, closesLinks bool) *testCluster {
	s := &faultSchedule{testCluster: newTestCluster(t, seed, smallLimits)}
	s.closesLinks = closesLinks
	s.delay, s.jitter = s.drawDuration(20*time.Millisecond), s.drawDuration(30*time.Millisecond)
	s.maxWriteDelay = s.drawDuration(40 * time.Millisecond)
	if seed%2 == 0 {
		s.lossRate, s.duplicationRate, s.lateRate = s.random.Float64()/8, s.random.Float64()/8, s.random.Float64()/8
	}
	for index, r := range s.replicas {
		s.oldDisks[index] = []testDisk{newEmptyDisk(), r.disk.clone()}
	}
	s.startReplicas(allReplicas...)
	faultRate := 0.01 + s.random.Float64()/10
	for s.clock.Now() < 30*time.Second {
		s.clock.Advance(s.drawDuration(40 * time.Millisecond))
		for _, r := range s.replicas {
			s.superviseReplica(r)
		}
		if s.random.Float64() < faultRate {
			s.injectFault()
		}
	}
	s.removePartition()
	s.lossRate, s.lateRate = 0, 0
	for _, r := range s.replicas {
		r.disk.log.FailAfter(1 << 30)
		r.disk.state.FailAfter(1 << 30)
	}
	s.clock.Advance(time.Second)
	for _, r := range s.replicas {
		s.superviseReplica(r)
		if r.node == nil {
			s.startReplicas(r.id)
		}
	}
	s.waitForConvergence(allReplicas...)
	return s.testCluster
}

// superviseReplica offers load to a running replica and restarts one that is down.
func (s *faultSchedule) superviseReplica(r *testReplica) {
	s.updateDamage(r)
	switch {
	case r.node == nil:
		if s.random.IntN(20) == 0 {
			s.startReplicas(r.id)
		}
	case r.failure != nil:
		if !errors.Is(r.failure, kvtest.ErrWriteFailed) {
			s.t.Fatal(r.failure)
		}
		s.crashReplicas(r.id)
	case r.pausedUntil <= s.clock.Now():
		for range s.random.IntN(3) {
			s.proposeCommand(r.id)
		}
		if s.random.IntN(4) == 0 {
			s.readState(r.id)
		}
	}
}

func (s *faultSchedule) injectFault() {
	id := ReplicaID(1 + s.random.IntN(ReplicaCount))
	if leader := s.findLeader(allReplicas...); leader != 0 && s.random.IntN(3) == 0 {
		id = leader
	}
	r, other := s.getReplica(id), ReplicaID(1+s.random.IntN(ReplicaCount))
	switch s.random.IntN(16) {
	case 0:
		s.crashReplicas(id)
		if peer := s.getReplica(other); peer.node != nil {
			peer.node.HandleDisconnect(id)
		}
	case 1:
		r.disk.log.FailAfter(s.random.IntN(12))
	case 2:
		r.disk.state.FailAfter(s.random.IntN(12))
	case 3:
		if s.random.IntN(2) == 0 {
			s.crashReplicas(allReplicas...)
		}
	case 4, 5, 6:
		s.damageDisk(r)
		if s.random.IntN(2) == 0 {
			s.damageDisk(s.getReplica(other))
		}
	case 7, 8:
		s.oldDisks[id-1] = append(s.oldDisks[id-1], r.disk.clone())
	case 9, 10:
		s.partitionNetwork(id, other)
	case 11:
		for range 6 {
			s.blocked[1+s.random.IntN(ReplicaCount)][1+s.random.IntN(ReplicaCount)] = true
		}
	case 12:
		r.pausedUntil = max(r.pausedUntil, s.clock.Now()+s.drawDuration(3*time.Second))
	default:
		s.removePartition()
	}
}

func (s *faultSchedule) damageDisk(target *testReplica) {
	damagedCount := 0
	for _, r := range s.replicas {
		if r.damaged && r != target {
			damagedCount++
		}
	}
	if disks := s.oldDisks[target.id-1]; damagedCount < 2 {
		s.replaceDisk(target.id, disks[s.random.IntN(len(disks))].clone())
		if s.random.IntN(2) == 0 {
			s.startReplicas(target.id)
		}
	}
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if seed%3 == 0 {
				runFaultSchedule(t, seed, true)
			}
			c := runFaultSchedule(t, seed, false)
			t.Logf("%d commands, %d leaders, messages by kind %v", len(c.history), len(c.leaders), c.sentCounts)
		})
	}
}

func TestSeedReplaysIdentically(t *testing.T) {
	if first, second := runFaultSchedule(t, 2, true), runFaultSchedule(t, 2, true); first.trace != second.trace {
		t.Fatal("two runs of seed 2 sent different messages")
	}
}
