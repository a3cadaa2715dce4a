package replication

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/replication/health"
)

// modelLinks delivers each link's messages in order, after getDelay. A lost message stalls its link for one
// retransmission timeout, as in TCP.
func (c *testCluster) modelLinks(getLink func(from, to ReplicaID) (delay time.Duration, lossRate float64)) {
	var arrivalTimes [ReplicaCount + 1][ReplicaCount + 1]time.Duration
	c.intercept = func(from, to ReplicaID, _ body, deliver func()) bool {
		delay, lossRate := getLink(from, to)
		if c.random.Float64() < lossRate {
			delay += 200*time.Millisecond + 2*delay
		}
		arrivalTimes[from][to] = max(arrivalTimes[from][to], c.clock.Now()+delay)
		c.clock.Schedule(arrivalTimes[from][to]-c.clock.Now(), deliver)
		return true
	}
}

func TestImpairedLeaderHandsOverOnce(t *testing.T) {
	t.Parallel()
	degradeLink := func(delay time.Duration, lossRate float64) func(*testCluster, *testReplica) {
		return func(c *testCluster, r *testReplica) {
			c.modelLinks(func(from, _ ReplicaID) (time.Duration, float64) {
				if from == r.id {
					return delay, lossRate
				}
				return time.Millisecond, 0
			})
		}
	}
	for name, test := range map[string]struct {
		cause  health.Cause
		impair func(*testCluster, *testReplica)
	}{
		"hung disk":  {health.CauseDisk, func(_ *testCluster, r *testReplica) { r.syncDelay = time.Hour }},
		"slow disk":  {health.CauseDisk, func(_ *testCluster, r *testReplica) { r.syncDelay = 66 * time.Millisecond }},
		"slow link":  {health.CauseRoundTrip, degradeLink(50*time.Millisecond, 0)},
		"lossy link": {health.CauseRoundTrip, degradeLink(150*time.Millisecond, 0.05)},
		"operators":  {health.CauseOperators, func(_ *testCluster, r *testReplica) { r.node.monitor.SetOperatorCount(20) }},
		"starved CPU": {health.CauseRoundTrip, func(c *testCluster, r *testReplica) {
			for step := range 300 {
				c.clock.Schedule(time.Duration(step)*121*time.Millisecond,
					func() { r.pausedUntil = c.clock.Now() + 120*time.Millisecond })
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			var slowest time.Duration
			for seed := range uint64(4) {
				c, ids := startCluster(t, seed, Limits{})
				termCount, impaired := len(c.leaders), c.getReplica(ids[0])
				test.impair(c, impaired)
				slowest = max(slowest, c.waitUntil("a peer leads", 3*time.Second, func() bool {
					return c.findLeader(ids[1:]...) != 0
				}))
				c.runUnderLoad(20 * time.Second)
				health := c.getReplica(ids[1]).node.GetHealth(ids[0])
				if len(c.leaders) != termCount+1 || !impaired.node.monitor.IsImpaired() || health.Cause != test.cause {
					t.Fatalf("seed %d: leaders by term are %v, and the published health is %+v", seed, c.leaders, health)
				}
				for _, id := range ids[1:] {
					if c.getReplica(id).node.monitor.IsImpaired() {
						t.Fatalf("seed %d: healthy replica %d reports an impairment", seed, id)
					}
				}
			}
			t.Logf("slowest handover in virtual time: %v", slowest)
		})
	}
}

func TestImpairmentEnds(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	r := c.getReplica(ids[1])
	r.syncDelay = 300 * time.Millisecond
	c.waitUntil("the follower is impaired", 3*time.Second, r.node.monitor.IsImpaired)
	c.clock.Advance(tickInterval)
	if _, err := c.getReplica(ids[0]).node.TransferLeadership(r.id); err == nil || !strings.Contains(err.Error(), "disk") {
		t.Errorf("a transfer to the impaired follower returned %v", err)
	}
	c.crashReplicas(ids[0])
	if c.waitForLeader(ids...) == r.id {
		t.Error("the impaired follower won the election")
	}
	r.syncDelay = 0
	c.waitUntil("the follower is healthy", 6*time.Second, func() bool { return !r.node.monitor.IsImpaired() })
}

func TestLoadOfLeadingCausesOneHandover(t *testing.T) {
	t.Parallel()
	c, _ := startCluster(t, 1, Limits{})
	termCount := len(c.leaders)
	for range 1200 {
		for _, r := range c.replicas {
			r.syncDelay = 0
			if r.node.isLeader() {
				r.syncDelay = 80 * time.Millisecond
			}
		}
		c.runUnderLoad(100 * time.Millisecond)
	}
	if len(c.leaders) > termCount+1 {
		t.Fatalf("leaders by term are %v, expected at most one change in two minutes", c.leaders)
	}
}

// Whichever replica leads handles its peers' messages 1.2 s late, which exceeds every tolerance.
func TestStarvedClusterKeepsItsLeaderAndCommits(t *testing.T) {
	t.Parallel()
	c, ids := startCluster(t, 1, Limits{})
	for _, r := range c.replicas {
		r.node.config.IsSaturated = func() bool { return true }
	}
	var delay time.Duration
	c.modelLinks(func(_, to ReplicaID) (time.Duration, float64) {
		if c.getReplica(to).node.isLeader() {
			return delay, 0
		}
		return time.Millisecond, 0
	})
	termCount := len(c.leaders)
	for end := c.clock.Now() + 45*time.Second; c.clock.Now() < end && len(c.leaders) == termCount; {
		delay = min(delay+300*time.Millisecond, 1200*time.Millisecond)
		c.commitCommands(ids[0], 1)
	}
	if len(c.leaders) != termCount {
		t.Fatalf("leaders by term are %v at %v, expected no change", c.leaders, c.clock.Now())
	}
	c.waitUntil("a delay that lasts causes a handover", time.Minute, func() bool { return c.findLeader(ids[1:]...) != 0 })
}

// Each replica handles 70 messages a second. Its peers' periodic ones are 100 to 180 at their full rate.
func TestStarvedReplicasKeepUpWithTheirPeers(t *testing.T) {
	t.Parallel()
	const handlingTime, maxBacklog = time.Second / 70, 3 * time.Second
	c, ids := startCluster(t, 1, Limits{})
	for _, r := range c.replicas {
		r.node.config.IsSaturated = func() bool { return true }
	}
	var idleTimes [ReplicaCount + 1]time.Duration
	c.modelLinks(func(_, to ReplicaID) (time.Duration, float64) {
		idleTimes[to] = max(idleTimes[to], c.clock.Now()) + handlingTime
		if backlog := idleTimes[to] - c.clock.Now(); backlog > maxBacklog {
			t.Fatalf("replica %d is %v behind at %v, expected at most %v", to, backlog, c.clock.Now(), maxBacklog)
		}
		return idleTimes[to] - c.clock.Now(), 0
	})
	for range 6 {
		c.clock.Advance(10 * time.Second)
		c.commitCommands(c.waitForLeader(ids...), 1)
	}
}

func TestHungLeaderOfASaturatedClusterHandsOver(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	for _, r := range c.replicas {
		r.node.config.IsSaturated = func() bool { return true }
	}
	c.getReplica(ids[0]).syncDelay = time.Hour
	c.waitUntil("a peer leads", 4*time.Second, func() bool { return c.findLeader(ids[1:]...) != 0 })
}

func TestThreeSitesSeeNoElection(t *testing.T) {
	if testing.Short() {
		t.Skip("runs for 30 virtual minutes")
	}
	t.Parallel()
	siteByID := [ReplicaCount + 1]int{1: 0, 2: 0, 3: 1, 4: 1, 5: 2}
	roundTrips := [3][3]int{{1, 70, 200}, {70, 1, 140}, {200, 140, 1}}
	for _, leader := range []ReplicaID{1, 5} {
		t.Run(testNames[leader-1], func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 1, Limits{})
			c.modelLinks(func(from, to ReplicaID) (time.Duration, float64) {
				return time.Duration(roundTrips[siteByID[from]][siteByID[to]]) * time.Millisecond / 2, 0.001
			})
			c.startReplicas(allReplicas...)
			c.runUnderLoad(5 * time.Second)
			if _, err := c.getReplica(c.waitForLeader(allReplicas...)).node.TransferLeadership(leader); err != nil {
				t.Fatal(err)
			}
			c.waitForLeader(leader)
			termCount := len(c.leaders)
			if siteByID[leader] == 2 { // A quorum is twice as far from this site as from the others.
				c.runUnderLoad(5 * time.Second)
				leader, termCount = c.waitForLeader(1, 2, 3, 4), termCount+1
			}
			for end := c.clock.Now() + 30*time.Minute; c.clock.Now() < end; c.clock.Advance(900 * time.Millisecond) {
				c.proposeCommand(leader)
				for _, r := range c.replicas {
					if r.node.monitor.IsImpaired() || len(c.leaders) != termCount {
						t.Fatalf("at %v, replica %d has %+v, and leaders by term are %v", c.clock.Now(), r.id,
							r.node.GetHealth(r.id), c.leaders)
					}
				}
			}
		})
	}
}

func TestFailoverOnLANTakesUnder400Milliseconds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		c, ids := startCluster(t, seed, Limits{})
		for _, r := range c.replicas {
			r.pausedUntil = c.clock.Now() + tickInterval + c.drawDuration(tickInterval) // Shifts the replica's ticks.
		}
		c.runUnderLoad(15 * time.Second)
		c.clock.Advance(c.drawDuration(tickInterval))
		c.partitionNetwork(ids[0])
		c.waitUntil("a peer leads", 400*time.Millisecond, func() bool { return c.findLeader(ids[1:]...) != 0 })
	}
}

func TestFailedHandoverKeepsProposals(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	if _, err := c.getReplica(ids[1]).node.TransferLeadership(0); !errors.Is(err, ErrNotLeader) {
		t.Errorf("a follower returned %v", err)
	}
	c.partitionNetwork(ids[1])
	leader := c.getReplica(ids[0]).node
	if _, err := leader.TransferLeadership(ids[1]); err != nil {
		t.Fatal(err)
	}
	c.commitCommands(ids[0], 2)
	c.clock.Advance(time.Second)
	if _, err := leader.TransferLeadership(ids[1]); err == nil || !strings.Contains(err.Error(), "unreachable") {
		t.Errorf("a transfer to an unreachable replica returned %v", err)
	}
}

func TestOutageDoesNotLengthenLeaderTimeout(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.getReplica(ids[1]).pausedUntil = c.clock.Now() + 2*time.Second
	c.runUnderLoad(3 * time.Second)
	if timeout := c.getReplica(ids[2]).node.computeLeaderTimeout(ids[1]); timeout != leaderTimeoutTicks {
		t.Fatalf("the timeout is %d ticks, expected %d", timeout, leaderTimeoutTicks)
	}
}
