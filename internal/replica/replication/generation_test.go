package replication

import (
	"slices"
	"testing"
	"time"
)

func TestOldDiskLearnsLaterGenerationAfterEmptyDisksStoreItsBoot(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	id, survivor, wiped := ids[0], ids[1], ids[2:]
	oldDisk := c.getReplica(id).disk.clone()
	c.getReplica(id).node.startGeneration()
	generation := c.getReplica(id).node.incarnations[id-1].getGeneration()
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
	if actual := r.node.incarnations[id-1].getGeneration(); actual >= generation {
		t.Fatalf("the old disk has generation %d, expected less than %d", actual, generation)
	}

	c.blocked[id][survivor] = false
	c.waitUntil("all replicas store the boot", 5*time.Second, func() bool {
		return r.failure != nil || !slices.ContainsFunc(ids, lacksBoot)
	})
	if r.failure != nil {
		t.Fatalf("the only process of replica %d has the error %v", id, r.failure)
	}
}
