package replication

import (
	"cmp"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// A machine is replaced with an empty disk, so of two live processes the one with the later disk is the replacement,
// even if the other has rejoined since. See journal/bugs/old-machine-displaces-its-replacement.md.

// initialDiskNumber is that of a disk from the bundle.
const initialDiskNumber = 1

var diskNumberKey = []byte{'d'}

// diskNumber is the number of the incarnation that first rejoined on a disk while that had no log. Zero means unknown.
type diskNumber uint64

func (d *diskNumber) Transcode(c *wire.Codec) { wire.Uint(c, d) }

// diskNumberTable accompanies an incarnationTable. It is not signed, because it only decides whether a superseded
// process exits or sends a new claim.
type diskNumberTable [ReplicaCount]diskNumber

// computeDiskNumber returns the number that the local disk has, or gets if this boot rejoins.
func (n *Node) computeDiskNumber() diskNumber {
	if n.rejoinNumber == 0 && !n.log.initialized {
		return diskNumber(n.incarnations[n.config.ID-1].number)
	}
	return n.diskNumber
}

// recordDiskNumber precedes the change of rejoinNumber.
func (n *Node) recordDiskNumber() {
	number := n.computeDiskNumber()
	n.diskNumber = number
	n.log.queue.addMutation(func(writer kv.Writer) { writer.Set(diskNumberKey, wire.Encode(&number)) })
}

// outranksClaim reports whether the local disk is of a later era than the claimant's, or else is later, or else has
// rejoined later.
func (n *Node) outranksClaim(m *bootClaim) bool {
	return cmp.Or(cmp.Compare(n.rejoinNumber.getRank(), m.rejoinNumber.getRank()),
		cmp.Compare(n.diskNumber, m.diskNumber), cmp.Compare(n.rejoinNumber, m.rejoinNumber)) > 0
}

// getRank returns the era, and one value for all numbers without an era.
func (r rejoinNumber) getRank() uint64 { return max(uint64(r)>>eraShift, minEra-1) }
