package replication

import (
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

var storedFenceKey = []byte{'f'}

// storedFence lists the replicas in any fence that witnesses may hold. It is durable before a probe promises them,
// so an intact disk shows which recoveries would break a promise of an earlier boot.
type storedFence struct {
	replicas replicaSet
	// durable is the part of replicas that the disk holds, whichever pending writes complete.
	durable    replicaSet
	writeCount uint64
}

func (f *storedFence) Transcode(c *wire.Codec) { wire.Uint(c, &f.replicas) }

func (n *Node) storeFence(replicas replicaSet) {
	f := &n.log.fence
	if replicas == f.replicas && f.writeCount > 0 || replicas|f.replicas == 0 {
		return
	}
	f.replicas, f.durable, f.writeCount = replicas, f.durable&replicas, f.writeCount+1
	encoded, writeCount := wire.Encode(f), f.writeCount
	n.log.queue.addMutation(func(writer kv.Writer) { writer.Set(storedFenceKey, encoded) })
	n.log.flushWrites(func() {
		if f.writeCount == writeCount && f.durable != replicas {
			f.durable = replicas
			n.sendProbes()
		}
	})
}

// checkStoredFence refuses a quorum with a fenced replica while witnessCount peers are unreachable. They may only be
// cut off, and would later admit this replica with an old or empty disk, without that quorum's commits.
func (n *Node) checkStoredFence(intact []ReplicaID) error {
	unreachable := slices.DeleteFunc(slices.Clone(n.peers), n.isReachable)
	if len(unreachable) < witnessCount || !slices.ContainsFunc(intact, n.log.fence.replicas.containsReplica) {
		return nil
	}
	return errors.New(n.getName(n.config.ID) + n.describeUnreachable(unreachable,
		" has promised not to form this quorum; first start one of %s, with an empty disk if its machine is lost"))
}
