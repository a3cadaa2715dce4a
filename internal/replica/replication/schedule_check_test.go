package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// checkRejoin requires that a running replica has each commit and each leader's term that its earlier boots had.
func (c *testCluster) checkRejoin(r *testReplica) {
	if r.node == nil || c.allowsForks {
		return
	}
	if next := r.node.catchUp; next != nil && next.cold && next.term <= r.heldTerm {
		c.t.Fatalf("replica %d may vote again in term %d, after it had term %d", r.id, next.term, r.heldTerm)
	}
	if r.node.phase != phaseRunning {
		return
	}
	log := r.node.log
	if !log.coversEntryID(r.heldCommit) || log.term < r.heldTerm {
		c.t.Fatalf("at %v, replica %d runs in term %d with last entry %v, but it had term %d and committed entry %v",
			c.clock.Now(), r.id, log.term, log.getLast(), r.heldTerm, r.heldCommit)
	}
	if r.node.applied.IsAfter(c.lastCommit) {
		c.lastCommit = r.node.applied
	}
	if log.coversEntryID(c.lastCommit) {
		r.heldCommit = c.lastCommit
	}
	if c.leaders[log.term] != 0 {
		r.heldTerm = log.term
	}
}

// reportClosedLinks tells each replica of its blocked or crashed peers, if closesLinks is set.
func (c *testCluster) reportClosedLinks() {
	for _, r := range c.replicas {
		for _, other := range c.replicas {
			if c.closesLinks && r.node != nil && (other.node == nil || c.blocked[other.id][r.id]) {
				r.node.HandleDisconnect(other.id)
			}
		}
	}
}

// runUnderLoad proposes a command to each replica every 100 ms.
func (c *testCluster) runUnderLoad(duration time.Duration) {
	for end := c.clock.Now() + duration; c.clock.Now() < end; c.clock.Advance(100 * time.Millisecond) {
		for _, r := range c.replicas {
			if r.node != nil && r.pausedUntil <= c.clock.Now() {
				c.proposeCommand(r.id)
			}
		}
	}
}

// rollbackSchedule names replicas by their distance from the first leader.
type rollbackSchedule struct {
	// down is isolated first. stale is isolated next, while the other three may commit.
	down, stale []int
	// rolledBack, a part of those three, then loses its writes, while the rest of them is isolated.
	rolledBack []int
	// restartsStale also restarts the stale replicas, and empties the disks that are rolled back.
	restartsStale bool
}

func listSubsets(elements []int, size int) (subsets [][]int) {
	if size == 0 {
		return [][]int{nil}
	}
	for index, element := range elements {
		for _, rest := range listSubsets(elements[index+1:], size-1) {
			subsets = append(subsets, append([]int{element}, rest...))
		}
	}
	return subsets
}

func subtractElements[T comparable](elements, removed []T) []T {
	return slices.DeleteFunc(slices.Clone(elements), func(element T) bool { return slices.Contains(removed, element) })
}

var allDistances = []int{0, 1, 2, 3, 4}

// checkRollbackSchedules runs real replicas through every rollbackSchedule, up to symmetry of the first partition.
func checkRollbackSchedules(t *testing.T) {
	for _, down := range [][]int{nil, {0}, {4}, {0, 4}, {3, 4}} {
		for _, stale := range listSubsets(allDistances, 2) {
			quorum := subtractElements(allDistances, stale)
			for _, rolledBack := range slices.Concat(listSubsets(quorum, 1), listSubsets(quorum, 2)) {
				for _, restartsStale := range slices.Compact([]bool{false, down == nil}) {
					s := rollbackSchedule{down, stale, rolledBack, restartsStale}
					t.Run(fmt.Sprint(s), s.runSchedule)
				}
			}
		}
	}
}

func (s rollbackSchedule) runSchedule(t *testing.T) {
	t.Parallel()
	c, ids := startCluster(t, 1, Limits{})
	selectReplicas := func(distances []int) (selected []ReplicaID) {
		for _, distance := range distances {
			selected = append(selected, ids[distance])
		}
		return selected
	}
	c.closesLinks = true
	oldDisks := make(map[ReplicaID]testDisk)
	for _, id := range ids {
		oldDisks[id] = c.getReplica(id).disk.clone()
		if s.restartsStale {
			oldDisks[id] = newEmptyDisk()
		}
	}
	for _, side := range [][]int{s.down, s.stale} {
		c.partitionNetwork(selectReplicas(side)...)
		c.runUnderLoad(time.Second)
	}
	c.partitionNetwork(selectReplicas(slices.Concat(s.stale, s.rolledBack))...)
	for _, id := range selectReplicas(s.rolledBack) {
		c.replaceDisk(id, oldDisks[id])
		c.startReplicas(id)
	}
	if s.restartsStale {
		c.crashReplicas(selectReplicas(s.stale)...)
		c.startReplicas(selectReplicas(s.stale)...)
	}
	c.runUnderLoad(time.Second)
	c.removePartition()
	c.waitForConvergence(ids...)
}
