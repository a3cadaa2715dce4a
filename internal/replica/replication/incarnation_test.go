package replication

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// replacedProcess is a process that still runs after another one has taken its place in the cluster.
type replacedProcess struct {
	*testReplica
	cluster *testCluster
	// peers exchange messages with this process instead of its replacement.
	peers []ReplicaID
}

// replaceMachine disconnects the process of id, and starts another one with an empty disk.
func (c *testCluster) replaceMachine(id ReplicaID, clockOffset time.Duration) *replacedProcess {
	old := &replacedProcess{testReplica: c.getReplica(id), cluster: c}
	old.node.config.Send = func(to ReplicaID, message []byte) {
		if slices.Contains(old.peers, to) {
			c.clock.Schedule(c.delay, func() { c.getReplica(to).node.HandleMessage(id, message) })
		}
	}
	old.node.config.SendOnAllLinks = old.node.config.Send
	c.replicas[id-1] = &testReplica{id: id, disk: newEmptyDisk(), clockOffset: clockOffset}
	c.startReplicas(id)
	return old
}

// connectPeers routes the messages of peers to the old process, if isDelivered accepts them.
func (old *replacedProcess) connectPeers(peers []ReplicaID, isDelivered func(*envelope) bool) {
	c := old.cluster
	old.peers = peers
	for _, id := range peers {
		config := &c.getReplica(id).node.config
		config.Send = func(to ReplicaID, message []byte) {
			var e envelope
			if to != old.id {
				c.sendMessage(id, to, message)
			} else if wire.Decode(message, &e) == nil && isDelivered(&e) {
				c.clock.Schedule(c.delay, func() { old.node.HandleMessage(id, e.encode()) })
			}
		}
		config.SendOnAllLinks = config.Send
	}
}

// hideSupersession drops each notice, and removes the replacement from each table.
func (old *replacedProcess) hideSupersession(e *envelope) bool {
	if e.incarnations != nil {
		e.incarnations[old.id-1] = incarnation{}
	}
	m, isAnnouncement := e.body.(*announcement)
	return !isAnnouncement || !m.superseded
}

func TestReplacedProcessNeverVotesAgain(t *testing.T) {
	t.Parallel()
	for name, restartPeers := range map[string]func(c *testCluster, ids []ReplicaID, oldDisks []testDisk){
		"one at a time": func(c *testCluster, ids []ReplicaID, _ []testDisk) {
			for _, id := range ids[3:] {
				c.crashReplicas(id)
				c.startReplicas(id)
				c.waitForConvergence(ids...)
			}
		},
		"old and empty disk, cut off from the replacement": func(c *testCluster, ids []ReplicaID, oldDisks []testDisk) {
			for offset, id := range ids[3:] {
				c.blocked[id][ids[2]], c.blocked[ids[2]][id] = true, true
				c.replaceDisk(id, oldDisks[offset])
				c.startReplicas(id)
				c.waitForConvergence(ids...)
			}
		},
		"all four at once": func(c *testCluster, ids []ReplicaID, _ []testDisk) {
			peers := subtractElements(ids, ids[2:3])
			c.crashReplicas(peers...)
			c.startReplicas(peers...)
			c.waitForConvergence(ids...)
		},
	} {
		for _, clockOffset := range []time.Duration{0, -time.Hour} {
			t.Run(fmt.Sprint(name, ",clock=", clockOffset), func(t *testing.T) {
				c, ids := startCluster(t, 1, Limits{})
				oldDisks := []testDisk{c.getReplica(ids[3]).disk.clone(), newEmptyDisk()}
				old := c.replaceMachine(ids[2], clockOffset)
				c.waitForConvergence(ids...)
				restartPeers(c, ids, oldDisks)

				c.partitionNetwork(ids[3:]...)
				old.connectPeers(ids[3:], old.hideSupersession)
				c.commitCommands(c.waitForLeader(ids[:3]...), 3)
				c.runUnderLoad(5 * time.Second)
				if status := old.node.GetStatus(); !status.Running || status.Leader != 0 {
					t.Fatalf("the old process has status %+v, expected it to run without a leader", status)
				}
				for _, id := range ids[3:] {
					c.requireWaiting(id, "waiting for a leader")
				}

				old.connectPeers(ids[3:4], func(*envelope) bool { return true })
				c.waitUntil("the old process stops", time.Second, func() bool { return errors.Is(old.failure, errSuperseded) })
				for _, id := range ids[3:] {
					c.getReplica(id).node.config.Send = func(to ReplicaID, message []byte) { c.sendMessage(id, to, message) }
				}
				c.removePartition()
				c.waitForConvergence(ids...)
			})
		}
	}
}

func TestOnePeerRelaysReplacementToReplicaThatMissedIt(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	informed, uninformed := ids[3], ids[4]
	c.partitionNetwork(uninformed)
	old := c.replaceMachine(ids[2], 0)
	old.connectPeers([]ReplicaID{uninformed}, old.hideSupersession)
	c.waitForConvergence(ids[:4]...)
	receiver := c.getReplica(uninformed).node
	if p := receiver.getPeer(old.id); p.boot != old.node.boot || !receiver.isReachable(p) {
		t.Fatalf("replica %d does not exchange messages with the old process", uninformed)
	}

	c.partitionNetwork(informed, uninformed)
	term := receiver.log.term
	c.injectMessage(informed, uninformed, &raftMessage{messageType: uint8(raftpb.MsgHeartbeat), term: term + 1})
	if receiver.log.term != term {
		t.Fatal("a message was processed before its sender's incarnations")
	}
	c.waitUntil("the old process is dropped", time.Second, func() bool {
		return !receiver.isReachable(receiver.getPeer(old.id))
	})
	c.requireWaiting(uninformed, "waiting for a leader")
}

func TestStoredIncarnationsSurviveRestartOfAllReplicas(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	old, peers := c.replaceMachine(ids[0], 0), ids[1:]
	c.waitForConvergence(ids...)
	c.crashReplicas(ids...)
	c.startReplicas(peers...)
	old.connectPeers(peers, old.hideSupersession)
	c.requireWaiting(ids[1], "waiting for "+testNames[old.id-1])
}

func TestPeerCannotInventIncarnations(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	liar := c.getReplica(ids[1]).node
	for _, id := range subtractElements(ids, ids[1:2]) {
		forged := incarnation{number: math.MaxUint64, boot: nonce{2}}
		forged.signature = liar.config.SigningKey.Sign(liar.computeIncarnationDigest(id, &forged))
		liar.incarnations[id-1] = forged
	}
	c.clock.Advance(time.Second)
	c.waitForConvergence(subtractElements(ids, ids[1:2])...)
}

func TestIncarnationOfReplacedKeyIsVoid(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.replaceMachine(ids[1], 1000*time.Hour)
	c.waitForConvergence(ids...)
	c.replaceMachine(ids[1], 0)
	node, key := c.getReplica(ids[1]).node, signature.NewPrivateKey([32]byte{9})
	node.config.SigningKey = key
	node.startBoot(incarnation{})
	for _, r := range c.replicas {
		r.node.config.GetPublicKey = func(id ReplicaID) signature.PublicKey {
			if id == ids[1] {
				return key.GetPublicKey()
			}
			return getTestPublicKey(id)
		}
	}
	c.waitForConvergence(ids...)
}

// restartReplacedMachine replaces the machine of id, and starts a process on the old one, to which no peer sends.
func (c *testCluster) restartReplacedMachine(id ReplicaID) (old, replacement *testReplica) {
	old = c.replaceMachine(id, 0).testReplica
	c.waitForConvergence(allReplicas...)
	replacement = c.getReplica(id)
	old.node.Stop()
	c.replicas[id-1] = old
	c.startReplicas(id)
	c.replicas[id-1] = replacement
	old.node.config.Send = func(to ReplicaID, message []byte) {
		c.clock.Schedule(c.delay, func() { c.getReplica(to).node.HandleMessage(id, message) })
	}
	return old, replacement
}

// A peer that cannot dial the replacement sends on its accepted links, of which one leads to the old machine.
func TestOnePeerAtATimeDoesNotAdmitRestartedOldMachine(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	id, peers := ids[2], subtractElements(ids, ids[2:3])
	old, replacement := c.restartReplacedMachine(id)
	var undialing []ReplicaID
	receivedCount := 0
	for _, from := range peers {
		c.getReplica(from).node.config.Send = func(to ReplicaID, message []byte) {
			c.sendMessage(from, to, message)
			if to == id && slices.Contains(undialing, from) {
				receivedCount++
				c.clock.Schedule(c.delay, func() { old.node.HandleMessage(from, message) })
			}
		}
	}
	for _, from := range peers {
		undialing, receivedCount = []ReplicaID{from}, 0
		c.clock.Advance(9 * time.Second)
		undialing = nil
		c.clock.Advance(3 * time.Second)
		if receivedCount == 0 || replacement.failure != nil || old.node.GetStatus().Running {
			t.Fatalf("after %d messages of replica %d, the old machine has status %+v and the replacement error %v",
				receivedCount, from, old.node.GetStatus(), replacement.failure)
		}
		c.waitForConvergence(ids...)
	}

	undialing = peers[:2]
	c.waitUntil("the replacement needs a new boot", 5*time.Second, func() bool {
		return errors.Is(replacement.failure, ErrOutdatedBoot)
	})
	c.waitForConvergence(peers...)
}

// A replica with an empty disk dials the configured address until it has learned the recorded one.
func TestTwoEmptyDisksDoNotAdmitRestartedOldMachine(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	id, wiped, stopped := ids[2], ids[:2], ids[3:]
	old, replacement := c.restartReplacedMachine(id)
	c.crashReplicas(stopped...)
	c.commitCommands(c.waitForLeader(ids[:3]...), 1)
	for _, from := range wiped {
		c.replaceDisk(from, newEmptyDisk())
	}
	c.startReplicas(subtractElements(ids, []ReplicaID{id})...)
	receivedCount := 0
	for _, from := range wiped {
		c.getReplica(from).node.config.Send = func(to ReplicaID, message []byte) {
			if to != id || c.getReplica(from).machine.loaded {
				c.sendMessage(from, to, message)
				return
			}
			receivedCount++
			c.clock.Schedule(c.delay, func() { old.node.HandleMessage(from, message) })
		}
	}
	c.clock.Advance(5 * time.Second)
	if receivedCount == 0 || replacement.failure != nil {
		t.Fatalf("after %d messages to the old machine, the replacement has the error %v", receivedCount, replacement.failure)
	}
	c.dialOldMachine(old, wiped...)
	c.requireOldMachineExit(old)
	c.waitForConvergence(ids...)
}

func TestStatusOfTwoReplicasNamesOnlyTheOtherThree(t *testing.T) {
	c, _ := startCluster(t, 1, Limits{})
	c.crashReplicas(2, 3, 4, 5)
	c.startReplicas(2)
	c.requireWaiting(1, "unreachable: referee-3, referee-4, referee-5")
	c.requireWaiting(2, "waiting for referee-3, referee-4, referee-5:")
}
