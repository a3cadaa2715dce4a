package replication

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// moveReplica crashes the machine of id, and starts one with an empty disk.
func (c *testCluster) moveReplica(id ReplicaID, clockOffset time.Duration) (old *testReplica) {
	c.crashReplicas(id)
	old = c.getReplica(id)
	c.replicas[id-1] = &testReplica{id: id, disk: newEmptyDisk(), clockOffset: clockOffset}
	c.startReplicas(id)
	return old
}

// startOldMachine starts a process on old, beside its replacement. Its messages reach all peers.
func (c *testCluster) startOldMachine(old *testReplica) {
	replacement := c.getReplica(old.id)
	c.replicas[old.id-1] = old
	c.startReplicas(old.id)
	c.replicas[old.id-1] = replacement
	old.node.config.Send = func(to ReplicaID, message []byte) {
		c.clock.Schedule(c.delay, func() {
			if receiver := c.getReplica(to).node; receiver != nil {
				receiver.HandleMessage(old.id, message)
			}
		})
	}
	old.node.config.SendOnAllLinks = old.node.config.Send
}

// linkOldMachine delivers the messages that peers send on all links to the process of old and to its replacement.
func (c *testCluster) linkOldMachine(old *testReplica, peers ...ReplicaID) {
	for _, from := range peers {
		c.getReplica(from).node.config.SendOnAllLinks = func(to ReplicaID, message []byte) {
			c.sendMessage(from, to, message)
			if to == old.id {
				c.clock.Schedule(c.delay, func() { old.node.HandleMessage(from, message) })
			}
		}
	}
}

// dialOldMachine also routes the other messages of peers to old instead of its replacement, until old exits.
func (c *testCluster) dialOldMachine(old *testReplica, peers ...ReplicaID) {
	c.linkOldMachine(old, peers...)
	for _, from := range peers {
		config := &c.getReplica(from).node.config
		config.Send = func(to ReplicaID, message []byte) {
			if to != old.id || old.failure != nil {
				c.sendMessage(from, to, message)
				return
			}
			c.clock.Schedule(c.delay, func() { old.node.HandleMessage(from, message) })
		}
	}
}

// expireObjectionTimeout lets the starting process of id answer as soon as it has enough challengers.
func (c *testCluster) expireObjectionTimeout(id ReplicaID) {
	if node := c.getReplica(id).node; node != nil && !node.answersChallenges {
		node.claim.deadlineTick = 0
		node.startAnsweringChallenges(nil)
		c.clock.Schedule(time.Millisecond, func() { c.expireObjectionTimeout(id) })
	}
}

func (c *testCluster) requireOldMachineExit(old *testReplica) {
	c.t.Helper()
	c.clock.Advance(5 * time.Second)
	if failure := c.getReplica(old.id).failure; failure != nil || !errors.Is(old.failure, ErrReplaced) ||
		old.node.hasStartedCatchUp {
		c.t.Fatalf("the replacement has the error %v, and the old machine the error %v and the status %+v", failure,
			old.failure, old.node.GetStatus())
	}
}

// Two peers lose their links to the replacement in both directions, and keep those that the old machine has dialed.
func TestTwoPeersAtOnceDoNotAdmitRestartedOldMachine(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	old := c.moveReplica(ids[2], 0)
	c.waitForConvergence(ids...)
	for _, peer := range ids[:2] {
		c.blocked[peer][old.id], c.blocked[old.id][peer] = true, true
	}
	c.dialOldMachine(old, ids[:2]...)
	c.linkOldMachine(old, ids[3])
	for range 3 { // A supervisor restarts the process.
		c.startOldMachine(old)
		c.requireOldMachineExit(old)
	}
	c.removePartition()
	c.waitForConvergence(ids...)
}

// Only the replacement holds the last command. Its peers reach the old machine before it has dialed them.
func TestPeersThatMissedReplacementDoNotAdmitOldMachine(t *testing.T) {
	t.Parallel()
	for _, clockOffset := range []time.Duration{0, -time.Hour} {
		for _, restartsReplacement := range []bool{false, true} {
			for _, hasOldDisks := range []bool{false, true} {
				t.Run(fmt.Sprint("clock=", clockOffset, ",restart=", restartsReplacement, ",old=", hasOldDisks),
					func(t *testing.T) { testMissedReplacement(t, clockOffset, restartsReplacement, hasOldDisks) })
			}
		}
	}
}

func testMissedReplacement(t *testing.T, clockOffset time.Duration, restartsReplacement, hasOldDisks bool) {
	c, old := startPeersBesideOldMachine(t, clockOffset, restartsReplacement, hasOldDisks)
	c.clock.Advance(500 * time.Millisecond)
	c.removePartition()
	c.requireOldMachineExit(old)
	c.waitForConvergence(allReplicas...)
}

// requireReturnOfReplacement starts the replacement again beside old, which has rejoined meanwhile. The peers reach the
// replacement, and keep the links that old has dialed. Its process must stop, and stay stopped after a restart.
func (c *testCluster) requireReturnOfReplacement(old *testReplica) {
	c.t.Helper()
	c.restartReplacement(old)
	c.waitForConvergence(allReplicas...)
	c.requireSupersession(old)
}

func (c *testCluster) restartReplacement(old *testReplica) {
	c.t.Helper()
	if !old.node.hasStartedCatchUp || old.failure != nil {
		c.t.Fatalf("the old machine has the error %v, expected it to have rejoined", old.failure)
	}
	peers := subtractElements(allReplicas, []ReplicaID{old.id})
	for _, from := range peers {
		c.getReplica(from).node.config.Send = func(to ReplicaID, message []byte) { c.sendMessage(from, to, message) }
	}
	c.linkOldMachine(old, peers...)
	c.removePartition()
	c.crashReplicas(old.id)
	c.startReplicas(old.id)
}

// requireSupersession requires that the process of old stops, and that its next one meets an objection.
func (c *testCluster) requireSupersession(old *testReplica) {
	c.t.Helper()
	if c.clock.Advance(5 * time.Second); !errors.Is(old.failure, errSuperseded) {
		c.t.Fatalf("the old machine has the error %v, expected %v", old.failure, errSuperseded)
	}
	c.startOldMachine(old)
	c.requireOldMachineExit(old)
}

// requireNewBoot requires that the process of id has asked for a restart instead of exiting.
func (c *testCluster) requireNewBoot(id ReplicaID) {
	c.t.Helper()
	if failure := c.getReplica(id).failure; !errors.Is(failure, ErrOutdatedBoot) {
		c.t.Fatalf("the error is %v, expected %v", failure, ErrOutdatedBoot)
	}
}

// The partition outlasts objectionTimeoutTicks.
func TestReplacementBesideTwoOldDisksNeedsANewBootAfterItsPartition(t *testing.T) {
	c, old := startPeersBesideOldMachine(t, 0, false, true)
	c.allowsForks = true
	c.clock.Advance(1400 * time.Millisecond)
	c.removePartition()
	c.clock.Advance(5 * time.Second)
	c.requireNewBoot(old.id)
	c.restartReplacement(old)
	c.requireSupersession(old)
	// The others have started another Raft history, so the replacement keeps its disk for the recovery.
	c.requireWaiting(old.id, "which that replica does not have")
	if r := c.getReplica(old.id); r.failure != nil || r.machine.count != c.acknowledgedCount {
		t.Fatalf("the replacement has the error %v and %d of %d acknowledged commands", r.failure, r.machine.count,
			c.acknowledgedCount)
	}
}

func TestReplacementReturnsAfterItsOutage(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, -time.Hour, time.Hour} {
		for _, isDown := range []bool{true, false} {
			t.Run(fmt.Sprint("clock=", clockOffset, ",down=", isDown), func(t *testing.T) {
				c, ids := startCluster(t, 1, Limits{})
				old := c.moveReplica(ids[2], clockOffset)
				c.waitForConvergence(ids...)
				if c.partitionNetwork(old.id); isDown {
					c.crashReplicas(old.id)
				}
				c.startOldMachine(old)
				c.dialOldMachine(old, subtractElements(ids, ids[2:3])...)
				c.clock.Advance(10 * time.Second)
				c.commitCommands(c.waitForLeader(ids[0], ids[1], ids[3], ids[4]), 3)
				if !isDown {
					c.removePartition()
					c.clock.Advance(time.Second)
					c.requireNewBoot(old.id)
				}
				c.requireReturnOfReplacement(old)
			})
		}
	}
}

func TestReplacementFromTheReleaseWithoutDiskNumbersReturns(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	old := c.moveReplica(ids[2], 0)
	c.waitForConvergence(ids...)
	c.crashReplicas(old.id)
	for _, r := range []*testReplica{old, c.getReplica(old.id)} {
		batch := r.disk.log.NewBatch()
		batch.Delete(diskNumberKey)
		if err := batch.Commit(kv.Sync); err != nil {
			t.Fatal(err)
		}
	}
	for range 2 { // The second start must not take the rejoin of the first for the disk number.
		if old.node != nil {
			old.node.Stop()
		}
		c.startOldMachine(old)
		c.dialOldMachine(old, subtractElements(ids, ids[2:3])...)
		c.clock.Advance(10 * time.Second)
	}
	c.requireReturnOfReplacement(old)
}

// Both processes have the same key and the same bytes, so nothing shows which one is wanted.
func TestKnownIssueCloneOfARunningDiskDoesNotStopItsReplica(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	original := c.getReplica(ids[2])
	clone := &testReplica{id: original.id, disk: original.disk.clone()}
	c.startOldMachine(clone)
	c.dialOldMachine(clone, subtractElements(ids, ids[2:3])...)
	c.clock.Advance(10 * time.Second)
	if (clone.failure == nil) == (original.failure == nil) {
		t.Fatalf("the errors are %v and %v, expected exactly one", clone.failure, original.failure)
	}
	knownissue.Bug{Name: "clone-supersedes-its-original"}.ExpectFailure(t, func() error { return original.failure })
}

// Only the replacement holds the last command, because two of the three disks that stored it are rolled back. The
// witnesses cover that: see TestOldMachineBesideTwoOldDisksServesNothingAndLosesNoKey.
func TestThreeOldDisksContinueAnEarlierRaftLog(t *testing.T) {
	c, old := startPeersBesideOldMachine(t, 0, false, true)
	c.allowsForks = true
	c.clock.Advance(10 * time.Second)
	hasLeader, count := c.findLeader(1, 2, 4, 5) != 0 || old.node.isLeader(), c.getReplica(1).machine.count
	if !hasLeader || count >= c.acknowledgedCount {
		t.Fatalf("hasLeader is %t with %d of %d acknowledged commands, expected a leader with fewer", hasLeader, count,
			c.acknowledgedCount)
	}
}

// startPeersBesideOldMachine returns with the replacement partitioned from its four peers, which have just started.
func startPeersBesideOldMachine(
	t *testing.T, clockOffset time.Duration, restartsReplacement, hasOldDisks bool,
) (*testCluster, *testReplica) {
	c, _ := startCluster(t, 1, Limits{})
	disks := []testDisk{newEmptyDisk(), newEmptyDisk()}
	if hasOldDisks {
		disks = []testDisk{c.getReplica(1).disk.clone(), c.getReplica(2).disk.clone()}
	}
	c.crashReplicas(4, 5)
	c.clock.Advance(time.Minute)
	old := c.moveReplica(3, clockOffset)
	c.waitForConvergence(1, 2, 3)
	c.replaceDisk(1, disks[0])
	c.replaceDisk(2, disks[1])
	if restartsReplacement {
		c.crashReplicas(3)
		c.startReplicas(3)
	}
	c.clock.Advance(5 * time.Second)
	c.startOldMachine(old)

	c.partitionNetwork(3)
	c.startReplicas(1, 2, 4, 5)
	c.dialOldMachine(old, 1, 2, 4, 5)
	return c, old
}

func TestPeersWithOldOrEmptyDisksDoNotAdmitOldMachine(t *testing.T) {
	for _, restarted := range [][]ReplicaID{nil, {3, 4, 5}} {
		for _, hasOldDisks := range []bool{false, true} {
			t.Run(fmt.Sprint("restarted=", len(restarted), ",old=", hasOldDisks), func(t *testing.T) {
				c, _ := startCluster(t, 1, Limits{})
				disks := []testDisk{newEmptyDisk(), newEmptyDisk()}
				if hasOldDisks {
					disks = []testDisk{c.getReplica(1).disk.clone(), c.getReplica(2).disk.clone()}
				}
				old := c.moveReplica(3, 0)
				c.waitForConvergence(allReplicas...)
				c.clock.Advance(time.Second)
				c.crashReplicas(restarted...)
				c.replaceDisk(1, disks[0])
				c.replaceDisk(2, disks[1])
				c.startOldMachine(old)
				c.startReplicas(slices.Concat([]ReplicaID{1, 2}, restarted)...)
				c.dialOldMachine(old, 1, 2)
				c.requireOldMachineExit(old)
				c.waitForConvergence(allReplicas...)
			})
		}
	}
}

func TestOldMachineThatStartsDuringReplacementExits(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.intercept = func(_, _ ReplicaID, content body, _ func()) bool { return content.getKind() == kindStateChunk }
	old := c.moveReplica(ids[2], 0)
	c.clock.Advance(time.Second)
	c.startOldMachine(old)
	c.dialOldMachine(old, ids[4])
	c.requireOldMachineExit(old)
	c.intercept = nil
	c.waitForConvergence(ids...)
	c.requireOldMachineExit(old)
}

func TestOldMachineReturnsIfReplacementNeverRejoined(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.intercept = func(_, _ ReplicaID, content body, _ func()) bool { return content.getKind() == kindStateChunk }
	old := c.moveReplica(ids[2], 0)
	c.clock.Advance(time.Second)
	c.crashReplicas(old.id)
	c.replicas[old.id-1] = old
	c.startReplicas(old.id)
	c.waitForConvergence(ids...)
}

// requireYieldToLaterDisk starts later beside the running process of its replica, which must stop and stay stopped.
func (c *testCluster) requireYieldToLaterDisk(later *testReplica) {
	c.t.Helper()
	earlier := c.getReplica(later.id)
	c.replicas[later.id-1] = later
	c.requireReturnOfReplacement(earlier)
}

func TestReplicaMovesBackWithEmptyOrOldDisk(t *testing.T) {
	for name, prepareMachine := range map[string]func(*testReplica){
		"empty": func(r *testReplica) { r.disk = newEmptyDisk() },
		"old":   func(*testReplica) {},
	} {
		t.Run(name, func(t *testing.T) {
			c, ids := startCluster(t, 1, Limits{})
			old := c.moveReplica(ids[2], time.Hour)
			c.waitForConvergence(ids...)
			c.clock.Advance(time.Second)
			c.crashReplicas(old.id)
			replacement := c.getReplica(old.id)
			prepareMachine(old)
			c.replicas[old.id-1] = old
			c.startReplicas(old.id)
			c.waitForConvergence(ids...)

			if name == "old" { // It has only stood in, so it yields to the later disk.
				c.requireYieldToLaterDisk(replacement)
				return
			}
			c.startOldMachine(replacement)
			c.dialOldMachine(replacement, ids[:2]...)
			c.requireOldMachineExit(replacement)
		})
	}
}

func TestDiskOfEarlierEraRejoinsOnSameMachine(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	for _, disk := range []testDisk{newEmptyDisk(), c.getReplica(ids[2]).disk.clone()} {
		c.replaceDisk(ids[2], disk)
		c.startReplicas(ids[2])
		c.waitForConvergence(ids...)
	}
}

// No peer has links to both processes, so the old machine cannot tell that it is not the only one.
func TestReplacementReturnsAfterTwoPeersHaveAdmittedOldMachine(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	id, peers := ids[2], subtractElements(ids, ids[2:3])
	old, replacement := c.restartReplacedMachine(id)
	c.clock.Advance(5 * time.Second)
	if replacement.failure != nil || old.node.GetStatus().Running {
		t.Fatalf("with intact links, the old machine has status %+v and the replacement error %v",
			old.node.GetStatus(), replacement.failure)
	}

	for _, peer := range peers[:2] {
		c.blocked[peer][id], c.blocked[id][peer] = true, true
	}
	receivedCount := 0
	(&replacedProcess{testReplica: old, cluster: c}).connectPeers(peers[:2], func(*envelope) bool {
		receivedCount++
		return true
	})
	c.clock.Advance(5 * time.Second)
	if receivedCount == 0 {
		t.Fatal("the old machine has received no message")
	}
	c.requireNewBoot(id)
	c.commitCommands(c.waitForLeader(peers...), 3)
	c.waitForConvergence(peers...)
	c.requireReturnOfReplacement(old)
}

func TestOldMachineWithAnyDiskYieldsOnlyToLiveReplacement(t *testing.T) {
	for _, diskName := range []string{"old", "empty", "copied"} {
		t.Run(diskName, func(t *testing.T) {
			c, ids := startCluster(t, 1, Limits{})
			old := c.moveReplica(ids[2], 0)
			switch diskName {
			case "empty":
				old.disk = newEmptyDisk()
			case "copied":
				c.replaceDisk(old.id, old.disk.clone())
				c.startReplicas(old.id)
			}
			for round := range 3 { // The two machines exchange their roles.
				c.waitForConvergence(ids...)
				c.clock.Advance(time.Second)
				c.startOldMachine(old)
				c.dialOldMachine(old, ids[:2]...)
				c.requireOldMachineExit(old)

				c.crashReplicas(old.id)
				c.replicas[old.id-1], old = &testReplica{id: old.id, disk: old.disk.clone()}, c.getReplica(old.id)
				c.startReplicas(old.id)
				if diskName == "old" || diskName == "empty" && round > 0 { // That disk is the earlier one, and only stands in.
					c.waitForConvergence(ids...)
					standIn := c.getReplica(old.id)
					c.requireYieldToLaterDisk(old)
					old = standIn
				}
			}
			c.waitForConvergence(ids...)
		})
	}
}

func TestPeerCannotForgeOrReplayObjection(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	id, liar := ids[1], ids[2]
	earlierBoot := c.getReplica(id).node.boot
	c.crashReplicas(id)
	c.startReplicas(id)
	r := c.getReplica(id)
	disk := r.node.diskNumber
	sendObjection := func(signer ReplicaID, boot nonce, number rejoinNumber, disk diskNumber) {
		claim := &bootClaim{replica: id, boot: boot, rejoinNumber: number, diskNumber: disk}
		claim.objection = testKeys[signer-1].Sign(r.node.computeObjectionDigest(claim))
		r.node.HandleMessage(liar, (&envelope{body: claim}).encode())
		claim.boot, claim.rejoinNumber, claim.diskNumber = r.node.boot, r.node.rejoinNumber, r.node.diskNumber
		r.node.HandleMessage(liar, (&envelope{body: claim}).encode())
	}
	sendObjection(liar, r.node.boot, r.node.rejoinNumber, disk)
	sendObjection(id, earlierBoot, r.node.rejoinNumber, disk)
	sendObjection(id, r.node.boot, 0, disk)
	sendObjection(id, r.node.boot, r.node.rejoinNumber, 0)
	if r.failure != nil {
		t.Fatalf("an invalid objection caused the error %v", r.failure)
	}
	sendObjection(id, r.node.boot, r.node.rejoinNumber, disk)
	if !errors.Is(r.failure, ErrReplaced) {
		t.Fatalf("a valid objection caused the error %v, expected %v", r.failure, ErrReplaced)
	}
}

func TestLaterBootOfSameDiskCopyHasHigherNumberInSameEra(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	r := c.getReplica(ids[0])
	stored := r.node.incarnations[r.id-1]
	previous := stored
	const year = 365 * 24 * time.Hour
	for _, r.clockOffset = range []time.Duration{time.Second, time.Second + time.Millisecond, year, year + time.Second,
		50 * year} {
		next := incarnation{number: r.node.computeBootNumber(stored)}
		if next.number <= previous.number || next.getEra() != stored.getEra() {
			t.Fatalf("after %v, the number is %#x, and the one before %#x", r.clockOffset, next.number, previous.number)
		}
		previous = next
	}
}

// Isolated holders admit a process to which none objects. They hold every commit, so it loses none.
func TestOldMachineThatIsolatedHoldersAdmitLosesNoCommand(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.crashReplicas(ids[3:]...)
	c.clock.Advance(time.Minute)
	old := c.moveReplica(ids[2], 0)
	c.waitForConvergence(ids[:3]...)
	c.commitCommands(c.findLeader(ids[:3]...), 5)
	c.startOldMachine(old)
	c.dialOldMachine(old, ids[:2]...)
	c.requireOldMachineExit(old)

	c.crashReplicas(old.id)
	c.clock.Advance(time.Second)
	c.replicas[old.id-1] = &testReplica{id: old.id, disk: old.disk.clone()}
	c.startReplicas(old.id)
	c.waitForConvergence(ids[:3]...)
}

// Two peers lose their links for one redial delay, as they do when they dial lost machines.
func TestBrieflyIsolatedPeersDoNotAdmitOldMachine(t *testing.T) {
	for _, hasDownPeer := range []bool{false, true} {
		t.Run(fmt.Sprint("down=", hasDownPeer), func(t *testing.T) {
			c, ids := startCluster(t, 1, Limits{})
			old := c.moveReplica(ids[2], 0)
			c.waitForConvergence(ids...)
			isolated, challengers := ids[3:], ids[3:]
			if hasDownPeer {
				c.crashReplicas(ids[1])
				challengers = subtractElements(ids, ids[1:3])
			}
			c.clock.Advance(time.Second)
			c.startOldMachine(old)
			c.closesLinks = true
			c.partitionNetwork(isolated...)
			c.dialOldMachine(old, challengers...)
			for _, id := range challengers {
				c.getReplica(id).node.HandleConnect(old.id)
			}
			c.clock.Schedule(150*time.Millisecond, c.removePartition)
			c.requireOldMachineExit(old)
		})
	}
}

// Only the two peers that redial reach the old machine, so no other peer can relay an objection earlier.
func TestRedialingPeersDoNotAdmitOldMachineWhileReplicasAreDown(t *testing.T) {
	for _, downCount := range []int{1, 2} {
		t.Run(fmt.Sprint("down=", downCount), func(t *testing.T) {
			c, ids := startCluster(t, 1, Limits{})
			old := c.moveReplica(ids[2], 0)
			c.waitForConvergence(ids...)
			c.closesLinks = true
			c.crashReplicas(ids[:downCount]...)
			c.waitForConvergence(ids[downCount:]...)
			c.clock.Advance(time.Second)
			c.startOldMachine(old)
			c.partitionNetwork(ids[3:]...)
			c.dialOldMachine(old, ids[3:]...)
			for _, id := range ids[3:] {
				c.getReplica(id).node.HandleConnect(old.id)
			}
			c.clock.Schedule(150*time.Millisecond, c.removePartition)
			c.requireOldMachineExit(old)
		})
	}
}

// Each process reaches two peers, which relay no claim to the other one. Both restart when they ask for it.
func TestTwoClonesDoNotRestartEachOtherForever(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	id := ids[2]
	original := c.getReplica(id)
	clone := &replacedProcess{testReplica: &testReplica{id: id, disk: original.disk.clone()}, cluster: c}
	for _, peer := range ids[:2] {
		c.blocked[peer][id], c.blocked[id][peer] = true, true
	}
	clone.startBesidePeers(ids[:2])
	restartCount := 0
	for range 600 {
		c.clock.Advance(100 * time.Millisecond)
		if errors.Is(original.failure, ErrOutdatedBoot) {
			restartCount++
			c.crashReplicas(id)
			c.startReplicas(id)
		}
		if errors.Is(clone.failure, ErrOutdatedBoot) {
			restartCount++
			clone.startBesidePeers(ids[:2])
		}
	}
	if restartCount == 0 || restartCount > 2 || (original.failure == nil) == (clone.failure == nil) ||
		!errors.Is(errors.Join(original.failure, clone.failure), errSuperseded) {
		t.Fatalf("after %d restarts, the original has the error %v and the clone %v, expected one or two restarts and "+
			"one exit", restartCount, original.failure, clone.failure)
	}
	c.waitForConvergence(subtractElements(ids, ids[2:3])...)
}
