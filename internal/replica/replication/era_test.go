package replication

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

func TestOldDiskLearnsLaterEraAfterEmptyDisksStoreItsBoot(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	id, survivor, wiped := ids[0], ids[1], ids[2:]
	oldDisk := c.getReplica(id).disk.clone()
	c.getReplica(id).node.startEra()
	era := c.getReplica(id).node.incarnations[id-1].getEra()
	c.runUnderLoad(time.Second)
	c.crashReplicas(ids...)
	c.replaceDisk(id, oldDisk)
	for _, peer := range wiped {
		c.replaceDisk(peer, newEmptyDisk())
	}

	c.blocked[id][survivor] = true // With three challengers, survivor sends challenges, but not its table.
	c.startReplicas(ids...)
	r := c.getReplica(id)
	lacksBoot := func(peer ReplicaID) bool { return c.getReplica(peer).node.incarnations[id-1].boot != r.node.boot }
	c.waitUntil("the empty disks store the boot", 5*time.Second, func() bool {
		return !slices.ContainsFunc(wiped, func(peer ReplicaID) bool { return !r.node.getPeer(peer).hasStoredLocalBoot })
	})
	if actual := r.node.incarnations[id-1].getEra(); actual >= era {
		t.Fatalf("the old disk has era %d, expected less than %d", actual, era)
	}

	c.blocked[id][survivor] = false
	c.waitUntil("all replicas store the boot", 5*time.Second, func() bool {
		return r.failure != nil || !slices.ContainsFunc(ids, lacksBoot)
	})
	if r.failure != nil {
		t.Fatalf("the only process of replica %d has the error %v", id, r.failure)
	}
}

// connectLostMachines upgrades the lost machines only after the recovery, and empties the disks of wiped. They confirm
// each other's boots before replica 1 of each cluster sends an announcement to replica 2 of the other.
func connectLostMachines(t *testing.T, wiped ...ReplicaID) (recovered, lost *testCluster) {
	c, ids := startCluster(t, 1, Limits{})
	lost = newTestCluster(t, 2, Limits{})
	lost.allowsForks = true
	for _, r := range lost.replicas {
		r.disk, r.clockOffset = c.getReplica(r.id).disk.clone(), time.Hour
		deleteIncarnations(t, r.disk)
		if slices.Contains(wiped, r.id) {
			r.disk = newEmptyDisk()
		}
	}
	c.loseAllDisks(ids)
	c.acceptLoss(1000)
	c.waitForConvergence(ids...)
	lost.startReplicas(ids...)
	lost.clock.Advance(3 * time.Second)
	lost.waitForLeader(ids...)

	deliverAnnouncement := func(from, to *testCluster) {
		sender := from.getReplica(1).node
		p := sender.getPeer(2)
		to.getReplica(2).node.HandleMessage(1, sender.newEnvelope(p.boot, sender.newAnnouncement(p)).encode())
	}
	deliverAnnouncement(lost, c)
	deliverAnnouncement(c, lost)
	return c, lost
}

// Beside running survivors, the restored and the empty replicas keep the era of the lost machines until the recovery.
func TestLostMachinesDoNotStopReplicasThatAwaitTheirRecovery(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.commitCommands(ids[0], 5)
	c.clock.Advance(time.Second)
	lost := newTestCluster(t, 2, Limits{})
	lost.allowsForks = true
	for _, r := range lost.replicas {
		r.disk, r.clockOffset = c.getReplica(r.id).disk.clone(), time.Hour
	}
	backup := c.readRows(ids[0])
	c.crashReplicas(ids[2:]...)
	c.restoreRows(ids[2], backup)
	for _, id := range ids[3:] {
		c.replaceDisk(id, newEmptyDisk())
		c.startReplicas(id)
	}
	c.requireWaiting(ids[3], "only 2 of 5")
	lost.startReplicas(ids...)
	lost.clock.Advance(3 * time.Second)
	lost.waitForLeader(ids...)
	for _, id := range ids[2:4] {
		sender, waiting := lost.getReplica(ids[4]).node, c.getReplica(id)
		p, boot := sender.getPeer(id), waiting.node.boot
		waiting.node.HandleMessage(ids[4], sender.newEnvelope(p.boot, sender.newAnnouncement(p)).encode())
		c.clock.Advance(3 * time.Second)
		if waiting.failure != nil || waiting.node.boot == boot {
			t.Fatalf("replica %d has the failure %v, expected none and a boot after the lost machine's", id, waiting.failure)
		}
	}
	c.recoverReplicas(1000, ids...)
	c.commitCommands(c.waitForLeader(ids...), 1)
	c.waitForConvergence(ids...)
}

func TestLostMachineWithEmptyDiskDoesNotSupersedeRecoveredReplica(t *testing.T) {
	for _, wiped := range [][]ReplicaID{{2}, {2, 3}} {
		c, lost := connectLostMachines(t, wiped...)
		if recovered, old := c.getReplica(2).failure, lost.getReplica(2).failure; recovered != nil ||
			!errors.Is(old, errSuperseded) {
			t.Fatalf("with the empty disks %v, the recovered replica has the error %v, and the lost machine the error %v",
				wiped, recovered, old)
		}
		c.waitForConvergence(allReplicas...)
	}
}

func TestEmptyDiskThatMissesARecoveryBesideAnUpgradedDiskStartsAnEra(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.commitCommands(ids[0], 5)
	c.clock.Advance(time.Second)
	c.crashReplicas(ids...)
	deleteIncarnations(t, c.getReplica(ids[0]).disk)
	for _, id := range ids[1:] {
		c.replaceDisk(id, newEmptyDisk())
	}
	c.startReplicas(ids...)
	c.requireWaiting(ids[4], "of 5")
	c.recoverReplicas(1000, ids[:4]...)
	c.waitForConvergence(ids...)
	if !c.getReplica(ids[4]).node.hasEra() {
		t.Fatalf("replica %d runs without an era", ids[4])
	}
}

func TestLostDisksOfOlderBuildDoNotSupersedeRecoveredReplicas(t *testing.T) {
	c, lost := connectLostMachines(t)
	if recovered, old := c.getReplica(2).failure, lost.getReplica(2).failure; recovered != nil ||
		!errors.Is(old, errSuperseded) {
		t.Fatalf("the recovered replica has the error %v, and the lost machine the error %v", recovered, old)
	}
	c.waitForConvergence(allReplicas...)
}

// deleteIncarnations converts disk to that of a build without incarnations.
func deleteIncarnations(t *testing.T, disk testDisk) {
	batch := disk.log.NewBatch()
	batch.Delete(incarnationsKey)
	batch.Delete(rejoinNumberKey)
	if err := batch.Commit(kv.Sync); err != nil {
		t.Fatal(err)
	}
}

func TestUpgradedDiskYieldsToReplacementAndRejoinsAfterIt(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.crashReplicas(ids...)
	for _, r := range c.replicas {
		deleteIncarnations(t, r.disk)
	}
	c.startReplicas(ids...)
	c.waitForConvergence(ids...)
	old := c.moveReplica(ids[2], -time.Hour)
	c.waitForConvergence(ids...)
	c.startOldMachine(old)
	c.dialOldMachine(old, ids[:2]...)
	c.requireOldMachineExit(old)

	c.replaceDisk(old.id, old.disk.clone())
	c.startReplicas(old.id)
	c.waitForConvergence(ids...)
}

// rejoinWithoutLatestBoot has only ids[4] store a boot of ids[3], which stops. It returns after a disk without that
// boot has rejoined, while ids[4] is still partitioned.
func rejoinWithoutLatestBoot(t *testing.T) (c *testCluster, ids []ReplicaID) {
	c, ids = startCluster(t, 1, Limits{})
	r, holder := c.getReplica(ids[3]), c.getReplica(ids[4])
	oldDisk := r.disk.clone()
	c.crashReplicas(r.id)
	r.clockOffset = time.Hour
	c.intercept = func(from, to ReplicaID, _ body, _ func()) bool {
		return (from == r.id || from == holder.id) && to != r.id && to != holder.id
	}
	c.startReplicas(r.id)
	c.waitUntil("one peer stores the boot", 5*time.Second, func() bool {
		return holder.node.incarnations[r.id-1].boot == r.node.boot
	})
	c.partitionNetwork(holder.id)
	c.replaceDisk(r.id, oldDisk)
	c.intercept, r.clockOffset = nil, 0
	c.clock.Advance(time.Second)
	c.startReplicas(r.id)
	c.waitForConvergence(ids[:4]...)
	return c, ids
}

// requireFailure lets the process of id learn of the later boot, and requires that its next start rejoins.
func (c *testCluster) requireFailure(id ReplicaID, expected error, running ...ReplicaID) {
	c.t.Helper()
	c.removePartition()
	c.clock.Advance(time.Second)
	if failure := c.getReplica(id).failure; !errors.Is(failure, expected) {
		c.t.Fatalf("the error is %v, expected %v", failure, expected)
	}
	c.crashReplicas(id)
	c.startReplicas(id)
	c.waitForConvergence(running...)
}

func TestOnlyProcessOutlastsIncarnationThatArrivesAfterItsRejoin(t *testing.T) {
	c, ids := rejoinWithoutLatestBoot(t)
	c.requireFailure(ids[3], ErrOutdatedBoot, ids...)
}

func TestProcessThatOnlyTwoPeersStillAddressStartsAgain(t *testing.T) {
	c, ids := rejoinWithoutLatestBoot(t)
	c.crashReplicas(ids[2])
	c.requireFailure(ids[3], ErrOutdatedBoot, subtractElements(ids, ids[2:3])...)
}

// The two other peers have admitted its replacement.
func TestReplacedProcessThatTwoPeersStillAddressExits(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	id := ids[2]
	for _, peer := range ids[:2] {
		c.blocked[peer][id], c.blocked[id][peer] = true, true
	}
	old := c.replaceMachine(id, 0)
	c.clock.Advance(5 * time.Second)
	old.connectPeers(ids[:2], func(e *envelope) bool {
		m, isAnnouncement := e.body.(*announcement)
		return isAnnouncement && !m.superseded
	})
	c.clock.Advance(2 * time.Second)
	if !errors.Is(old.failure, errSuperseded) {
		t.Fatalf("the old process has the error %v, expected %v", old.failure, errSuperseded)
	}
}

// All peers reach the old process again, after each has confirmed its replacement.
func TestSupersededProcessDoesNotStartAgain(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	old := c.replaceMachine(ids[2], 0)
	c.waitForConvergence(ids...)
	old.connectPeers(subtractElements(ids, ids[2:3]), func(*envelope) bool { return true })
	c.clock.Advance(time.Second)
	if !errors.Is(old.failure, errSuperseded) {
		t.Fatalf("the old process has the error %v, expected %v", old.failure, errSuperseded)
	}
}

// A process stores an incarnation without an era if the stored one has the signature of a replaced key.
func TestDiskFromTheFirstBootWithAReplacedKeyIsNotOfAnOlderBuild(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.commitCommands(ids[0], 5)
	c.crashReplicas(ids[4])
	c.startReplicas(ids[4])
	c.waitForConvergence(ids...)
	r := c.getReplica(ids[4])
	c.partitionNetwork(r.id)
	r.node.startBoot(incarnation{})
	r.node.storeIncarnations()
	c.clock.Advance(time.Second)
	c.crashReplicas(r.id)
	c.startReplicas(r.id)
	if r.node.hasEra() || !r.node.needsEra() {
		t.Fatalf("hasEra is %t and needsEra is %t, expected only the latter", r.node.hasEra(), r.node.needsEra())
	}
	c.removePartition()
	c.waitForConvergence(ids...)
	if !r.node.hasEra() {
		t.Fatal("the replica has rejoined without an era")
	}
}
