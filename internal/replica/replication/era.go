package replication

import (
	"slices"
	"time"
)

// Eras order the processes of a recovered cluster after those of the lost machines, which can confirm each
// other's boots without reaching a process that objects. See journal/machine-generations.md.

const (
	// An incarnation's number is its era, followed by eraShift bits that start at encodeAge.
	eraShift = 28
	// eraInterval is the wall-clock time per era.
	eraInterval = 64 * time.Millisecond
	// minEra exceeds the numbers without an era, which are times in milliseconds.
	minEra = 1 << 20
)

// computeBootNumber returns the number of the incarnation after previous, which is zero if there is none. The wall
// clock usually also places it after the incarnations of its era that an old disk lacks.
func (n *Node) computeBootNumber(previous incarnation) uint64 {
	now, era := n.getTimeSinceEpoch(), previous.getEra()
	if era < minEra {
		return max(uint64(now/time.Millisecond), previous.number+1)
	}
	age := max(now-time.Duration(era)*eraInterval, 0)
	return max(era<<eraShift+encodeAge(age), previous.number+1)
}

func (i *incarnation) getEra() uint64 { return i.number >> eraShift }

func (i *incarnation) hasEra() bool { return i.getEra() >= minEra }

func (n *Node) hasEra() bool { return n.incarnations[n.config.ID-1].hasEra() }

// needsEra is false for an upgraded disk, which may belong to a lost machine and start after the recovery.
// So may any disk beside such a peer, unless a replica has an era.
func (n *Node) needsEra() bool {
	return !n.hasEra() && !n.hasUpgradedDisk && (!n.claim.hasUpgradedPeer ||
		slices.ContainsFunc(n.peers, func(p *peer) bool { return n.incarnations[p.id-1].hasEra() }))
}

// precedesEras reports whether from, which has sent m, has a disk without an era, or has rejoined beside
// such a disk.
func precedesEras(from ReplicaID, e *envelope, m *announcement) bool {
	return m.hasUpgradedDisk || m.phase == phaseRunning && e.incarnations != nil && !e.incarnations[from-1].hasEra()
}

func (n *Node) getTimeSinceEpoch() time.Duration {
	return time.Duration(max(n.config.WallClock().UnixNano(), 0))
}

// encodeAge counts milliseconds for 37 hours and seconds for four years, and leaves 2^20 numbers for later boots.
func encodeAge(age time.Duration) uint64 {
	const halfRange = 1 << (eraShift - 1)
	return uint64(min(age/time.Millisecond, halfRange) + min(age/time.Second, halfRange-1<<20))
}

// startEra moves the local boot to a new era.
func (n *Node) startEra() {
	current := n.incarnations[n.config.ID-1].getEra()
	n.signIncarnation(max(uint64(n.getTimeSinceEpoch()/eraInterval), current+1, minEra) << eraShift)
	n.storeIncarnations()
}
