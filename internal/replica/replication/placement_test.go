package replication

import (
	"math"
	"testing"
	"time"
)

// startThreeSites returns a cluster that leader leads. Replicas 1 and 2 are at one site, and 3 and 4 are 70 ms from it.
func startThreeSites(t *testing.T, leader ReplicaID) *testCluster {
	t.Parallel()
	siteByID := [ReplicaCount + 1]int{1: 0, 2: 0, 3: 1, 4: 1, 5: 2}
	roundTrips := [3][3]int{{1, 70, 200}, {70, 1, 140}, {200, 140, 1}}
	c := newTestCluster(t, 1, Limits{})
	c.modelLinks(func(from, to ReplicaID) (time.Duration, float64) {
		return time.Duration(roundTrips[siteByID[from]][siteByID[to]]) * time.Millisecond / 2, 0.001
	})
	c.startReplicas(allReplicas...)
	for _, r := range c.replicas {
		r.node.monitor.SetPoolRoundTrip(70 * time.Millisecond)
	}
	c.runUnderLoad(5 * time.Second)
	if _, err := c.getReplica(c.waitForLeader(allReplicas...)).node.TransferLeadership(leader); err != nil {
		t.Fatal(err)
	}
	c.waitForLeader(leader)
	return c
}

// countHandovers calls step once a second for duration.
func (c *testCluster) countHandovers(duration time.Duration, step func()) int {
	termCount := len(c.leaders)
	for end := c.clock.Now() + duration; c.clock.Now() < end; c.clock.Advance(time.Second) {
		step()
	}
	return len(c.leaders) - termCount
}

func TestLeaderMovesOnceToTheSiteOfItsClients(t *testing.T) {
	c := startThreeSites(t, 3)
	for _, site := range [][]ReplicaID{{1, 2}, {3, 4}} {
		count := c.countHandovers(3*time.Minute, c.getReplica(site[0]).node.monitor.RecordClientRequest)
		if count != 1 || c.findLeader(site...) == 0 {
			t.Fatalf("leaders by term are %v after %d handovers, expected one to one of %v", c.leaders, count, site)
		}
	}
}

func TestLeaderStaysWithClientsAtTwoSitesOrOneRequest(t *testing.T) {
	c := startThreeSites(t, 3)
	c.getReplica(1).node.monitor.RecordClientRequest()
	count := c.countHandovers(time.Minute, func() {})
	count += c.countHandovers(90*time.Second, func() {
		c.getReplica(ReplicaID(1 + c.random.IntN(4))).node.monitor.RecordClientRequest()
	})
	if count != 0 {
		t.Fatalf("leaders by term are %v, expected no handover", c.leaders)
	}
}

func TestOneReplicaCannotAttractTheLead(t *testing.T) {
	c := startThreeSites(t, 3)
	liar := c.getReplica(1).node
	liar.monitor.SetPoolRoundTrip(0)
	saturateDemand := func() {
		for monitor := c.getReplica(5).node.monitor; monitor.BuildReport().Demand < math.MaxUint32-1024; {
			monitor.RecordClientRequest()
		}
	}
	if c.countHandovers(time.Minute, saturateDemand) != 0 {
		t.Fatalf("leaders by term are %v, expected no handover", c.leaders)
	}
}

func TestPoolThatDelaysEveryLeaderCausesEverFewerHandovers(t *testing.T) {
	if testing.Short() {
		t.Skip("runs for ten virtual minutes")
	}
	t.Parallel()
	c, _ := startCluster(t, 1, Limits{})
	delayLeader := func() {
		for _, r := range c.replicas {
			r.node.monitor.SetPoolRoundTrip(0)
			if r.node.isLeader() {
				r.node.monitor.SetPoolRoundTrip(time.Second)
			}
		}
	}
	first, second := c.countHandovers(5*time.Minute, delayLeader), c.countHandovers(5*time.Minute, delayLeader)
	if first == 0 || first > 15 || 2*second > first {
		t.Fatalf("two periods of 5 minutes have %d and %d handovers, expected 1 to 15, and then at most half", first, second)
	}
}
