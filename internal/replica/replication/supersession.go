package replication

import (
	"errors"
	"math"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// A process whose boot is final can learn of a later incarnation in two ways: another process has started, or its disk
// lacks a boot that had ended before it started. In the second case the peers still address its own boot, because they
// have confirmed no other since. See journal/bugs/old-disk-exits-once.md.

// supersessionTicks exceeds the time in which the peers confirm the boot of a live process, and announce that.
const supersessionTicks = 3 * announcementTicks

var (
	// disputedRejoinKey holds the rejoinNumber of the last boot that has restarted although only two peers addressed it.
	disputedRejoinKey = []byte{'r'}
	errSuperseded     = errors.New("the replicas know a later boot with this replica's key: a second process has " +
		"superseded this one, or else its disk is old; run exactly one")
	// ErrOutdatedBoot tells the caller to start a new Node on the same storage, which may then meet an objection.
	ErrOutdatedBoot = errors.New("its disk lacked an earlier boot, or a machine that it has replaced has started, so it " +
		"needs a new boot")
)

// supersession is the wait that follows a later incarnation. The peers that know that drop the process's messages.
type supersession struct {
	// deadlineTick is zero unless the wait has started.
	deadlineTick uint64
	// expiryTicks is indexed by ReplicaID-1. Until that tick, a peer that knows the later incarnation counts as having
	// confirmed no boot after the local one.
	expiryTicks [ReplicaCount]uint64
	// refuters holds the peers that have confirmed another boot.
	refuters replicaSet
	// hasLaterDisk is set if a peer reports that the later incarnation has a later disk.
	hasLaterDisk bool
}

// recordSupersession takes an announcement with a later incarnation of the local boot's era.
func (n *Node) recordSupersession(from *peer, e *envelope, m *announcement) {
	s, laterDisk := &n.supersession, e.diskNumbers[n.config.ID-1]
	if laterDisk != 0 && laterDisk < n.diskNumber {
		n.stopOnError(ErrOutdatedBoot)
		return
	}
	s.hasLaterDisk = s.hasLaterDisk || laterDisk > n.diskNumber
	if s.deadlineTick == 0 {
		s.deadlineTick = n.tickCount + supersessionTicks
	}
	switch {
	case m.superseded: // A notice addresses the boot that it answers.
	case e.receiverBoot == n.boot:
		s.expiryTicks[from.id-1] = n.tickCount + 2*announcementTicks
	case e.receiverBoot != nonce{}:
		s.expiryTicks[from.id-1] = 0
		if s.refuters&^(1<<from.id) != 0 { // Fewer than QuorumSize peers remain.
			n.stopOnError(errSuperseded)
		}
		s.refuters |= 1 << from.id
	}
}

// tickSupersession ends the boot after the wait. A rejoin needs two peers, so QuorumSize others rule it out.
// With fewer, a new boot may supersede a process that only the others reach. That one returns if it is a replacement.
// A clone would return too, so two consecutive boots of a disk never both restart for that reason.
func (n *Node) tickSupersession() {
	s := &n.supersession
	if s.deadlineTick == 0 || n.tickCount < s.deadlineTick {
		return
	}
	unchangedCount := 0
	for _, expiryTick := range s.expiryTicks {
		if n.tickCount < expiryTick {
			unchangedCount++
		}
	}
	switch {
	case unchangedCount >= QuorumSize:
		n.stopOnError(ErrOutdatedBoot)
	case unchangedCount >= minChallengerCount && !s.hasLaterDisk && !n.followsDisputedBoot:
		s.deadlineTick = math.MaxUint64
		encoded := wire.Encode(&n.rejoinNumber)
		n.log.queue.addMutation(func(writer kv.Writer) { writer.Set(disputedRejoinKey, encoded) })
		n.log.flushWrites(func() { n.stopOnError(ErrOutdatedBoot) })
	default:
		n.stopOnError(errSuperseded)
	}
}
