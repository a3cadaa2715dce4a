package replication

import "slices"

// logRetentionTicks is how long the log is kept for a peer that no longer announces a catch-up or its progress. A
// source keeps its snapshot equally long.
const logRetentionTicks = 2 * sourceTimeoutTicks

// SetSpareDiskSpace reports the free bytes that the log may take beyond its Limits.
func (n *Node) SetSpareDiskSpace(spareBytes uint64) { n.spareBytes = spareBytes }

// compactLog drops the entries that are durable in the state and that no peer needs, and syncs the state for the next
// call. An entry stays:
//
//   - for a peer that is down, up to Limits.MaxLogBytes;
//   - for a peer that catches up, which would otherwise copy the state again and again;
//   - until four replicas have applied it, so that two can confirm a state transfer after two disks are lost.
//
// The last two end once the log is larger than the spare disk space, so no peer can fill the disk.
// See journal/log-retention.md.
func (n *Node) compactLog() {
	if n.phase != phaseRunning {
		return
	}
	limits := n.config.Limits
	var indices []uint64
	activeIndex := n.syncedIndex
	for _, p := range n.peers {
		indices = append(indices, p.appliedIndex)
		if n.tickCount < p.logRetentionEndTick {
			activeIndex = min(activeIndex, p.appliedIndex)
		}
	}
	slices.Sort(indices)
	n.log.compactSegments(limits.MinLogBytes, func(lastIndex, logBytes uint64) (isKept bool) {
		switch {
		case lastIndex > n.syncedIndex:
			return true
		case lastIndex > indices[1]:
			return logBytes <= max(limits.MaxDegradedLogBytes, n.spareBytes)
		case lastIndex > activeIndex:
			return logBytes <= max(limits.MaxLogBytes, n.spareBytes)
		}
		return lastIndex > indices[0] && logBytes <= limits.MaxLogBytes
	})
	if index := n.applied.Index; index > n.syncedIndex && !n.stateWrites.busy {
		n.stateWrites.requestSync(func() { n.syncedIndex = index })
	}
}
