package refereetest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
)

func startReplicasAt(c *Cluster, indices ...int) {
	for _, index := range indices {
		c.startReplicaOn(index, c.storages[index])
	}
}

// requireKeyCount requires that the replicas at indices serve keyCount keys within 45 s.
func requireKeyCount(c *Cluster, keyCount int, indices ...int) {
	c.Helper()
	c.WaitUntil("a replica leads", 45*time.Second, func() bool {
		return slices.ContainsFunc(c.Replicas, (*referee.Node).IsLeading)
	})
	c.Loop.Advance(5 * time.Second)
	c.WaitForLeader()
	for _, index := range indices {
		n := c.Replicas[index]
		c.RequireSuccess(waitForReadBarrier(c, n))
		c.RequireSuccess(n.CheckReadLease())
		c.RequireEqual("the key count", int(n.GetView().Counters.Keys), keyCount)
	}
}

func requireRejoinWait(c *Cluster, expectedCause string, indices ...int) {
	c.Helper()
	c.Loop.Advance(time.Minute)
	for _, index := range indices {
		if status := c.Replicas[index].GetReplica().GetStatus(); status.Running ||
			!strings.Contains(status.WaitingFor, expectedCause) {
			c.Fatalf("replica %d has the status %+v, expected it to wait for %q", index, status, expectedCause)
		}
	}
}

// As after a power failure, the witnessed key is in the Raft logs and in no replica's state.
func TestThreeReplicasServeAfterAllFiveHaveStopped(t *testing.T) {
	c := StartCluster(t, sevenWitnesses)
	disks := cloneReplicaDisks(c)
	c.CreateKeys(c.Leader, 1)
	c.Loop.Advance(time.Second)
	for index, disk := range cloneReplicaDisks(c) {
		disks[index].Log = disk.Log
	}
	c.DestroyReplicas()
	copy(c.storages[:], disks)
	isolateOperators(c, 2)
	startReplicasAt(c, 1, 2, 4)
	c.RequireEqual("the key count of the state", int(c.Replicas[1].GetView().Counters.Keys), 0)
	requireKeyCount(c, 1, 1, 2, 4)
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "second"), time.Minute))
	startReplicasAt(c, 0, 3)
	requireKeyCount(c, 2, 0, 1, 2, 3, 4)
}

func TestOldDisksBesideAbsentReplicasDoNotRejoin(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault   func(*Cluster)
		expectedCause string
	}{
		"intact stores":    {func(*Cluster) {}, "the reachable replicas lack"},
		"emptied stores":   {func(c *Cluster) { emptyWitnessStores(c, 0, 7, true) }, "witnesses must confirm"},
		"absent witnesses": {func(c *Cluster) { isolateOperators(c, 7) }, "witnesses must confirm"},
	} {
		t.Run(name, func(t *testing.T) {
			c := StartCluster(t, sevenWitnesses)
			c.Loop.Advance(5 * time.Second)
			disks := cloneReplicaDisks(c)
			c.CreateKeys(c.Leader, 1)
			c.Loop.Advance(time.Second)
			copy(disks[3:], cloneReplicaDisks(c)[3:])
			c.DestroyReplicas()
			copy(c.storages[:], disks)
			test.injectFault(c)
			startReplicasAt(c, 0, 1, 2)
			requireRejoinWait(c, test.expectedCause, 0, 1, 2)

			startReplicasAt(c, 3, 4)
			c.WaitForLeader()
			c.RequireEqual("the key count", int(c.Leader.GetView().Counters.Keys), 1)
		})
	}
}

// Two running replicas hold no exclusion of the one that has returned.
func TestReplicaReturnsToTwoRunningOnes(t *testing.T) {
	c := StartCluster(t, sevenWitnesses)
	c.CreateKeys(c.Leader, 1)
	for index := range 3 {
		c.stopReplica(index)
	}
	c.Loop.Advance(10 * time.Second)
	startReplicasAt(c, 0)
	requireKeyCount(c, 1, 0, 3, 4)
}

// The disks are complete, but administrators have started a recovery on other machines.
func TestThreeFencedReplicasDoNotRejoin(t *testing.T) {
	c := StartCluster(t, sevenWitnesses)
	c.CreateKeys(c.Leader, 1)
	disks := c.DestroyReplicas()
	_, err := c.RestoreFromWitnesses(0, RestoreSource{}, c.SignFence())
	c.RequireSuccess(err)
	copy(c.storages[:], disks[:])
	startReplicasAt(c, 2, 3, 4)
	requireRejoinWait(c, "witnesses must confirm", 2, 3, 4)
}
