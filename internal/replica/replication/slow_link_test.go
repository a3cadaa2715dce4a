package replication

import (
	"fmt"
	"testing"
	"time"
)

// limitLinks lets the running replica id receive bytesPerSecond from each peer, in order.
func (c *testCluster) limitLinks(id ReplicaID, bytesPerSecond int) {
	var idleTimes [ReplicaCount + 1]time.Duration // when each link has delivered its queue
	c.intercept = func(from, to ReplicaID, content body, deliver func()) bool {
		if to != id {
			return false
		}
		size := len(c.getReplica(from).node.newEnvelope(c.getReplica(to).node.boot, content).encode())
		idleTimes[from] = max(idleTimes[from], c.clock.Now()) +
			time.Duration(size)*time.Second/time.Duration(bytesPerSecond)
		c.clock.Schedule(idleTimes[from]-c.clock.Now()+c.delay, deliver)
		return true
	}
	c.getReplica(id).node.config.IsReceiving = func(from ReplicaID) bool { return c.clock.Now() < idleTimes[from] }
}

func (c *testCluster) commitLargeCommands(leader ReplicaID, count, size int) {
	for index := range count {
		isCommitted := false
		command := fmt.Appendf(nil, "%d-%*s", index, size, "")
		err := c.getReplica(leader).node.Propose(command, func(_ any, err error) { isCommitted = err == nil })
		if err != nil {
			c.t.Fatal(err)
		}
		c.waitUntil("a command commits", 5*time.Second, func() bool { return isCommitted })
	}
}

func TestRejoinOverSlowLinkReceivesItsBacklogAboutOnce(t *testing.T) {
	t.Parallel()
	const backlogBytes = 3_000_000
	for _, source := range []string{"log", "state", "rebuild", "Raft"} {
		for _, bytesPerSecond := range []int{375_000, 15_000} {
			t.Run(fmt.Sprintf("%s,rate=%d", source, bytesPerSecond), func(t *testing.T) {
				t.Parallel()
				c, ids := startCluster(t, 1, Limits{})
				c.closesLinks = true
				c.partitionNetwork(ids[1])
				commandSize := 10_000
				if source == "rebuild" { // A response of listMachine holds one command.
					commandSize = 1_000_000
				}
				c.commitLargeCommands(ids[0], backlogBytes/commandSize, commandSize)
				c.removePartition()
				switch source {
				case "log":
					c.crashReplicas(ids[1])
				case "state":
					c.replaceDisk(ids[1], newEmptyDisk())
				case "rebuild":
					c.loseAllDisks(ids)
					c.crashReplicas(ids[1])
				}
				r := c.getReplica(ids[1])
				if r.node == nil {
					c.startReplicas(r.id)
				}
				c.limitLinks(r.id, bytesPerSecond)
				if source == "rebuild" {
					c.acceptLoss(1000)
				}
				transmission := time.Duration(backlogBytes/bytesPerSecond) * time.Second
				elapsed := c.waitUntil("the replica serves", 2*transmission, func() bool {
					if r.node.GetStatus().WaitingFor != "" {
						return false
					}
					succeeded := c.readState(r.id)
					c.clock.Advance(time.Second)
					return *succeeded
				})
				if elapsed < transmission {
					t.Fatalf("the rejoin took %v, expected at least the transmission time of %v", elapsed, transmission)
				}
				c.waitForConvergence(ids...)
			})
		}
	}
}

func TestSourceThatNeverCompletesItsResponseIsReplaced(t *testing.T) {
	t.Parallel()
	c, ids := startCluster(t, 1, Limits{})
	c.crashReplicas(ids[1])
	c.commitCommands(ids[0], 5)
	c.intercept = func(from, _ ReplicaID, content body, _ func()) bool {
		return from == ids[0] && content.getKind() == kindLogResponse
	}
	c.startReplicas(ids[1])
	node := c.getReplica(ids[1]).node
	node.config.IsReceiving = func(from ReplicaID) bool { return from == ids[0] }
	c.requireWaiting(ids[1], "copying the log from "+testNames[ids[0]-1])
	c.clock.Advance((maxReceivingTicks + sourceTimeoutTicks) * tickInterval)
	c.waitForConvergence(ids...)
}
