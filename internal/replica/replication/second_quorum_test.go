package replication

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// startBesidePeers starts a process on old that exchanges messages only with peers.
func (old *replacedProcess) startBesidePeers(peers []ReplicaID) {
	old.cluster.startOldMachine(old.testReplica)
	sendToPeer := old.node.config.Send
	old.node.config.Send = func(to ReplicaID, message []byte) {
		if slices.Contains(old.peers, to) {
			sendToPeer(to, message)
		}
	}
	old.node.config.SendOnAllLinks = old.node.config.Send
	old.connectPeers(peers, func(*envelope) bool { return true })
}

// requireNoSecondQuorum requires that minority, whose only other peer is old, elects no leader and serves no read while
// the other replicas commit. No command precedes the wait, so the log of minority lacks no acknowledged one during it.
func (c *testCluster) requireNoSecondQuorum(old *replacedProcess, minority []ReplicaID) {
	c.t.Helper()
	c.clock.Advance(2 * time.Minute)
	for _, id := range minority {
		if node := c.getReplica(id).node; node.getPeer(old.id).boot != old.node.boot || old.failure != nil {
			c.t.Fatalf("replica %d has not confirmed the old process, which has the error %v", id, old.failure)
		}
	}
	if leader := c.findLeader(minority...); leader != 0 || old.node.isLeader() {
		c.t.Fatalf("the replicas %v and the old process have elected a second leader", minority)
	}
	c.commitCommands(c.waitForLeader(subtractElements(allReplicas, minority)...), 3)
	for _, id := range minority {
		succeeded := c.readState(id)
		if c.clock.Advance(5 * time.Second); *succeeded {
			c.t.Fatalf("replica %d has served a read during its partition", id)
		}
	}

	old.node.Stop()
	old.peers = nil
	for _, id := range minority {
		config := &c.getReplica(id).node.config
		config.Send = func(to ReplicaID, message []byte) { c.sendMessage(id, to, message) }
		config.SendOnAllLinks = config.Send
	}
	c.removePartition()
	if c.clock.Advance(5 * time.Second); errors.Is(c.getReplica(old.id).failure, ErrOutdatedBoot) {
		c.crashReplicas(old.id)
		c.startReplicas(old.id)
	}
	c.waitForConvergence(allReplicas...)
}

func TestOldMachineBesideTwoPartitionedReplicasFormsNoQuorum(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	minority := ids[:2]
	old := &replacedProcess{testReplica: c.moveReplica(ids[2], 0), cluster: c}
	c.waitForConvergence(ids...)
	c.clock.Advance(time.Second)
	c.partitionNetwork(minority...)
	old.startBesidePeers(minority)
	c.requireNoSecondQuorum(old, minority)
}

// The holders admit the replacement by the exclusion that the old process has promised, so that must never expire.
func TestReplacedProcessFormsNoQuorumWithTheReplicasThatItHasExcluded(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	minority := ids[3:]
	c.partitionNetwork(minority...)
	c.clock.Advance(time.Minute)
	old := c.replaceMachine(ids[2], 0)
	replacement := c.getReplica(old.id).node
	c.waitUntil("the replacement runs", 20*time.Second, func() bool { return replacement.GetStatus().Running })
	old.connectPeers(minority, func(*envelope) bool { return true })
	c.requireNoSecondQuorum(old, minority)
}
