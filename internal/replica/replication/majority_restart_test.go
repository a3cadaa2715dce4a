package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestFourReplicasServeAfterAllFiveHaveStopped(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.commitCommands(ids[0], 5)
	c.crashReplicas(ids...)
	c.startReplicas(ids[:4]...)
	c.clock.Advance(5 * time.Minute)
	knownissue.Bug{Name: "restart-needs-all-five-replicas"}.ExpectFailure(t, func() error {
		succeeded := c.readState(ids[0])
		c.clock.Advance(5 * time.Second)
		if !*succeeded {
			return fmt.Errorf("four intact replicas serve no read, and wait for %q",
				c.getReplica(ids[0]).node.GetStatus().WaitingFor)
		}
		return nil
	})
	c.startReplicas(ids[4])
	c.waitForConvergence(ids...)
}

// loseTwoDisksAfterALongOutage leaves the latest state only to the leader. The two replicas that were down need its log
// to confirm the digest of a copy.
func loseTwoDisksAfterALongOutage(t *testing.T, spareBytes uint64) (*testCluster, []ReplicaID) {
	limits := smallLimits
	limits.MaxDegradedLogBytes = 2 * limits.MaxLogBytes
	c, ids := startCluster(t, 1, limits)
	c.setSpareDiskSpace(spareBytes)
	c.crashReplicas(ids[3:]...)
	c.commitCommands(ids[0], 1000)
	c.clock.Advance(time.Second)
	c.crashReplicas(ids[1:3]...)
	for _, id := range ids[1:3] {
		c.replaceDisk(id, newEmptyDisk())
	}
	c.startReplicas(ids[1:]...)
	return c, ids
}

func TestTwoEmptyDisksRejoinBeyondMaxDegradedLogBytes(t *testing.T) {
	c, ids := loseTwoDisksAfterALongOutage(t, 1<<20)
	c.waitForConvergence(ids...)
}

func TestKnownIssueTwoEmptyDisksRejoinAfterTheLogHasOutgrownTheFreeSpace(t *testing.T) {
	c, ids := loseTwoDisksAfterALongOutage(t, 0)
	c.clock.Advance(5 * time.Minute)
	knownissue.Bug{Name: "copy-stalls-beyond-the-log-limit"}.ExpectFailure(t, func() error {
		succeeded := c.readState(ids[1])
		c.clock.Advance(5 * time.Second)
		if !*succeeded {
			return fmt.Errorf("five replicas serve no read, and wait for %q", c.getReplica(ids[1]).node.GetStatus().WaitingFor)
		}
		return nil
	})
}

// Nothing but a second holder's digest shows that the rows of a state follow from its commands.
func TestStateOfTheOnlyHolderIsNotCopied(t *testing.T) {
	c, ids := loseTwoDisksAfterALongOutage(t, 0)
	forgedKey := []byte("forged")
	batch := c.getReplica(ids[0]).disk.state.NewBatch()
	batch.Set(forgedKey, []byte{1})
	if err := batch.Commit(kv.Sync); err != nil {
		t.Fatal(err)
	}
	c.clock.Advance(time.Minute)
	for _, id := range ids[1:] {
		if _, err := c.getReplica(id).disk.state.Get(forgedKey); err == nil {
			t.Errorf("replica %d has copied the forged row", id)
		}
	}
}
