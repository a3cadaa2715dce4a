package certification

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// ForkRemedy is the remedy for replicas with different ledgers.
const ForkRemedy = "a replica is compromised or corrupt; keep every data directory, and see Forks in security.md"

// comparisonDelay is how long a replica waits to reach a size that its peers have signed.
const comparisonDelay = time.Second

// ConflictsChanged lists, by index in the genesis, the peers that have signed another root for a size of the local
// ledger. Each has sent that signature itself, since its last disconnection and since the ledger was last replaced.
type ConflictsChanged struct {
	Peers []int
}

// comparison is the result of comparing one peer's signed roots with the local ledger. Raft cannot detect a difference:
// a compromised leader can give followers different entries with one index and term.
type comparison struct {
	// conflictSize is a size whose roots differ, or 0.
	conflictSize uint64
	// pending is the first signature that the local ledger is too short for, or nil.
	pending *message.CheckpointSignature
}

// compareRoot answers the first conflicting signature of a peer with the local one, because the peer may hold no other
// size that this replica signs.
func (c *collector) compareRoot(signer int, signed *message.CheckpointSignature) {
	state := &c.comparisons[signer]
	if signed.Size > c.syncedSize && state.pending == nil {
		state.pending = signed
		c.scheduleComparison()
	}
	if signed.Size > c.syncedSize || signed.Size == 0 {
		return
	}
	own := c.signatures[c.ReplicaIndex].findSignature(signed.Size)
	if own != nil && own.Root == signed.Root && state.conflictSize == 0 {
		return
	}
	checkpoint, err := c.GetView().ComputePrefixCheckpoint(signed.Size)
	switch {
	case err != nil:
		c.ReportFailure(err)
	case checkpoint.Root == signed.Root:
		if signed.Size >= state.conflictSize {
			c.setConflictSize(signer, 0)
		}
	case (state.conflictSize == 0 || signed.IsRepeated) && c.verifySignature(signer, signed):
		c.setConflictSize(signer, signed.Size)
		if _, hasLeader := c.GetLeader(); hasLeader {
			c.Send(c.Genesis.Referees[signer].Key, c.signCheckpoint(checkpoint))
		}
	}
}

func (c *collector) verifySignature(signer int, signed *message.CheckpointSignature) bool {
	checkpoint := record.Checkpoint{Size: signed.Size, Root: signed.Root}
	return signature.Verify(c.GetView().GetAuthority().Referees[signer].Key, checkpoint.ComputeDigest(c.Genesis.ClusterID),
		signed.Signature)
}

func (c *collector) comparePendingRoots() {
	for signer := range c.comparisons {
		if signed := c.comparisons[signer].pending; signed != nil && signed.Size <= c.syncedSize {
			c.comparisons[signer].pending = nil
			c.compareRoot(signer, signed)
		}
	}
}

// scheduleComparison has the peers sign the local size while this replica stays behind two of them: on a shorter
// branch, it may never reach a size that they sign.
func (c *collector) scheduleComparison() {
	if c.isComparisonScheduled {
		return
	}
	c.isComparisonScheduled = true
	earlier := c.comparisons
	c.Schedule(comparisonDelay, func() {
		c.isComparisonScheduled = false
		overdueCount := 0
		for signer, state := range c.comparisons {
			if state.pending != nil && state.conflictSize == 0 {
				c.scheduleComparison()
				if state.pending == earlier[signer].pending {
					overdueCount++
				}
			}
		}
		if overdueCount < 2 {
			return
		}
		c.signSize(c.syncedSize)
		if own := c.signatures[c.ReplicaIndex]; len(own) > 0 {
			sendToPeers(c.Context, own.repeatLargest())
		}
	})
}

func (c *collector) setConflictSize(signer int, size uint64) {
	if c.comparisons[signer].conflictSize == size {
		return
	}
	c.comparisons[signer].conflictSize = size
	var event ConflictsChanged
	for index, state := range c.comparisons {
		if state.conflictSize != 0 {
			event.Peers = append(event.Peers, index)
		}
	}
	c.Publish(event)
}

func (c *collector) resetComparison(signer int) {
	c.comparisons[signer].pending, c.relayed[signer] = nil, nil
	c.setConflictSize(signer, 0)
}

func (c *collector) handleDisconnect(peer machine.Disconnected) {
	if peer.Role == machine.RoleReplica {
		c.resetComparison(peer.Index)
	}
}

func (c *collector) addProblems(report *status.Replica) {
	for signer, state := range c.comparisons {
		if name := c.Genesis.Referees[signer].Name; state.conflictSize != 0 {
			report.AddNodeProblem(name, status.Degraded, ForkRemedy, "%s and %s have different ledgers", name,
				c.Genesis.Referees[c.ReplicaIndex].Name)
		}
	}
}
