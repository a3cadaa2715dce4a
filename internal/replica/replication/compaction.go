package replication

import "slices"

// logRetentionTicks is how long the log is kept for a peer that no longer announces a catch-up or its progress. A
// source keeps its snapshot equally long.
const logRetentionTicks = 2 * sourceTimeoutTicks

// maxFastSegmentTicks is the time in which 1 MiB a second, or about 70 disputed keys, fill a segment.
const maxFastSegmentTicks = 80

// logGrowth measures how fast segments fill.
type logGrowth struct {
	// segmentIndex is the first index of the newest segment, and startTick is when that was first seen.
	segmentIndex, startTick uint64
	// wasFast is set if the segment before it filled within maxFastSegmentTicks.
	wasFast bool
}

// isLogGrowingFast reports whether Limits.MinLogBytes would last for about a minute or less. Those entries help no
// replica with an old disk, and keeping them makes the store write each a second time. See journal/record-copies.md.
func (n *Node) isLogGrowingFast() bool {
	g, segments := &n.logGrowth, n.log.segments
	if len(segments) < 2 {
		return false
	}
	isRecent := n.tickCount-g.startTick <= maxFastSegmentTicks
	if newest, previous := segments[len(segments)-1], segments[len(segments)-2]; newest.first.Index != g.segmentIndex {
		isFull := g.segmentIndex != 0 && previous.first.Term == newest.first.Term
		*g = logGrowth{segmentIndex: newest.first.Index, startTick: n.tickCount, wasFast: isFull && isRecent}
		return g.wasFast
	}
	return g.wasFast && isRecent
}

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
	if n.isLogGrowingFast() {
		limits.MinLogBytes = 0
	}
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
