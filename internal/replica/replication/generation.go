package replication

import (
	"slices"
	"time"
)

// Generations order the processes of a recovered cluster after those of the lost machines, which can confirm each
// other's boots without reaching a process that objects. See journal/machine-generations.md.

const (
	// An incarnation's number is its generation, followed by generationShift bits that start at encodeAge.
	generationShift = 28
	// generationInterval is the wall-clock time per generation.
	generationInterval = 64 * time.Millisecond
	// minGeneration exceeds the numbers without a generation, which are times in milliseconds.
	minGeneration = 1 << 20
)

// computeBootNumber returns the number of the incarnation after previous, which is zero if there is none. The wall
// clock usually also places it after the incarnations of its generation that an old disk lacks.
func (n *Node) computeBootNumber(previous incarnation) uint64 {
	now, generation := n.getTimeSinceEpoch(), previous.getGeneration()
	if generation < minGeneration {
		return max(uint64(now/time.Millisecond), previous.number+1)
	}
	age := max(now-time.Duration(generation)*generationInterval, 0)
	return max(generation<<generationShift+encodeAge(age), previous.number+1)
}

func (i *incarnation) getGeneration() uint64 { return i.number >> generationShift }

func (i *incarnation) hasGeneration() bool { return i.getGeneration() >= minGeneration }

func (n *Node) hasGeneration() bool { return n.incarnations[n.config.ID-1].hasGeneration() }

// needsGeneration is false for an upgraded disk, which may belong to a lost machine and start after the recovery.
// So may any disk beside such a peer, unless a replica has a generation.
func (n *Node) needsGeneration() bool {
	return !n.hasGeneration() && !n.hasUpgradedDisk && (!n.claim.hasUpgradedPeer ||
		slices.ContainsFunc(n.peers, func(p *peer) bool { return n.incarnations[p.id-1].hasGeneration() }))
}

// precedesGenerations reports whether from, which has sent m, has a disk without a generation, or has rejoined beside
// such a disk.
func precedesGenerations(from ReplicaID, e *envelope, m *announcement) bool {
	return m.hasUpgradedDisk || m.phase == phaseRunning && e.incarnations != nil && !e.incarnations[from-1].hasGeneration()
}

func (n *Node) getTimeSinceEpoch() time.Duration {
	return time.Duration(max(n.config.WallClock().UnixNano(), 0))
}

// encodeAge counts milliseconds for 37 hours and seconds for four years, and leaves 2^20 numbers for later boots.
func encodeAge(age time.Duration) uint64 {
	const halfRange = 1 << (generationShift - 1)
	return uint64(min(age/time.Millisecond, halfRange) + min(age/time.Second, halfRange-1<<20))
}

// startGeneration moves the local boot to a new generation.
func (n *Node) startGeneration() {
	current := n.incarnations[n.config.ID-1].getGeneration()
	n.signIncarnation(max(uint64(n.getTimeSinceEpoch()/generationInterval), current+1, minGeneration) << generationShift)
	n.storeIncarnations()
}
