package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// olderProcess runs the handshake of a build without incarnations.
type olderProcess struct {
	cluster *testCluster
	id      ReplicaID
	phase   phase
	echoes  [ReplicaCount]nonce
	// notifiers holds the peers that have reported a second process.
	notifiers replicaSet
}

var olderBoot = nonce{7: 1}

// announceBoot exchanges announcements with peers for duration, and returns how many confirm olderBoot meanwhile.
func (o *olderProcess) announceBoot(peers []ReplicaID, duration time.Duration) int {
	c, confirmations := o.cluster, map[ReplicaID]bool{}
	for _, from := range peers {
		config := &c.getReplica(from).node.config
		config.Send = func(to ReplicaID, message []byte) {
			c.sendMessage(from, to, message)
			var e envelope
			if to != o.id || wire.Decode(message, &e) != nil || e.incarnationsVersion != 0 {
				return
			}
			if m, ok := e.body.(*announcement); ok && !m.superseded {
				o.echoes[from-1] = m.challenge
			} else if ok && e.receiverBoot == olderBoot {
				o.notifiers |= 1 << from
			}
		}
		config.SendOnAllLinks = config.Send
	}
	for end := c.clock.Now() + duration; c.clock.Now() < end; c.clock.Advance(10 * time.Millisecond) {
		for _, id := range peers {
			node := c.getReplica(id).node
			node.HandleMessage(o.id, (&envelope{senderBoot: olderBoot, receiverBoot: node.boot, body: &announcement{
				challenge: olderBoot, echo: o.echoes[id-1], phase: o.phase, appliedIndex: genesisEntryID.Index + 1}}).encode())
			if node.getPeer(o.id).boot == olderBoot {
				confirmations[id] = true
			}
		}
	}
	return len(confirmations)
}

func TestOlderBuildDoesNotSupersedeLiveReplacement(t *testing.T) {
	for _, restartsPeers := range []bool{false, true} {
		for _, announced := range []phase{phaseRejoining, phaseRunning} {
			t.Run(fmt.Sprint("restart=", restartsPeers, ",phase=", announced), func(t *testing.T) {
				c, ids := startCluster(t, 1, Limits{})
				old, peers := &olderProcess{cluster: c, id: ids[4], phase: announced}, ids[:4]
				if restartsPeers { // They reach the old machine before the replacement has dialed them.
					c.crashReplicas(peers...)
					c.partitionNetwork(old.id)
					c.startReplicas(peers...)
					c.clock.Schedule(300*time.Millisecond, c.removePartition)
				}
				if count := old.announceBoot(peers, 3*time.Second); count != 0 {
					t.Fatalf("%d peers have confirmed the older build, expected 0", count)
				}
				for _, id := range peers {
					if !old.notifiers.containsReplica(id) {
						t.Fatalf("replica %d has sent the older build no notice", id)
					}
				}
				c.waitForConvergence(ids...)
			})
		}
	}
}

func TestOlderBuildFollowsStoppedProcessUnlessUpgradeIsFinal(t *testing.T) {
	for name, test := range map[string]struct {
		forbidsRollback, wasUpgraded bool
		expectedCount                int
	}{
		"rollback":       {false, true, 4},
		"missed upgrade": {true, false, 4},
		"final upgrade":  {true, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c, ids := startCluster(t, 1, Limits{})
			old, peers := &olderProcess{cluster: c, id: ids[4], phase: phaseRejoining}, ids[:4]
			c.crashReplicas(old.id)
			c.clock.Advance(10 * time.Millisecond)
			for _, id := range peers {
				node := c.getReplica(id).node
				node.config.ForbidsRollback = func() bool { return test.forbidsRollback }
				if !test.wasUpgraded {
					node.incarnations[old.id-1] = incarnation{}
				}
			}
			if count := old.announceBoot(peers, 3*time.Second); count != test.expectedCount || old.notifiers != 0 {
				t.Fatalf("%d peers have confirmed the older build, and the set %b has sent notices; expected %d and none",
					count, old.notifiers, test.expectedCount)
			}
		})
	}
}

func TestDelayedAnnouncementsOfStoppedProcessDoNotStopItsRollback(t *testing.T) {
	for delay := 50 * time.Millisecond; delay < time.Second; delay += 100 * time.Millisecond {
		c, ids := startCluster(t, 1, Limits{})
		old, peers := &olderProcess{cluster: c, id: ids[4], phase: phaseRejoining}, ids[:4]
		stopped := c.getReplica(old.id).node
		c.clock.Advance(time.Second)
		c.crashReplicas(old.id)
		old.announceBoot(peers, delay)
		for _, id := range slices.Concat(peers, peers) {
			p := stopped.getPeer(id)
			c.getReplica(id).node.HandleMessage(old.id, stopped.newEnvelope(p.boot, stopped.newAnnouncement(p)).encode())
		}
		if count := old.announceBoot(peers, 3*time.Second); count != len(peers) || old.notifiers != 0 {
			t.Errorf("with a delay of %v, %d peers have confirmed the older build, and the set %b has sent notices; "+
				"expected %d and none", delay, count, old.notifiers, len(peers))
		}
	}
}
