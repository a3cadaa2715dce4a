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

// ConflictsChanged lists, by index in the genesis, the peers that have sent another root for a size of the local
// ledger. Each has sent it itself, since its last disconnection and since the ledger was last replaced.
type ConflictsChanged struct {
	Peers []int
}

// comparison is the result of comparing one peer's roots with the local ledger. Raft cannot detect a difference:
// a compromised leader can give followers different entries with one index and term.
type comparison struct {
	// conflictSize is a size whose roots differ, or 0.
	conflictSize uint64
	// pending is the first root that the local ledger is too short for, or nil.
	pending *claimedRoot
}

// claimedRoot is a root that a peer has sent.
type claimedRoot struct {
	message.RootComparison
	// signed is nil unless the root came in a checkpoint signature.
	signed *message.CheckpointSignature
}

func (c *collector) compareSignedRoot(signer int, signed *message.CheckpointSignature) {
	c.compareRoot(signer, &claimedRoot{message.RootComparison{Size: signed.Size, Root: signed.Root}, signed})
}

func (c *collector) handleComparison(from machine.Peer, received *message.RootComparison) {
	if from.Index != c.ReplicaIndex {
		c.compareRoot(from.Index, &claimedRoot{RootComparison: *received})
	}
}

// compareRoot answers a conflicting root of a peer with the local one, because the peer may hold no other size that
// this replica signs. Of the signatures that are not repeated, it answers only the first.
func (c *collector) compareRoot(signer int, claimed *claimedRoot) {
	state, signed := &c.comparisons[signer], claimed.signed
	if claimed.Size > c.syncedSize && state.pending == nil {
		state.pending = claimed
		c.scheduleComparison()
	}
	if claimed.Size > c.syncedSize || claimed.Size == 0 {
		return
	}
	own := c.signatures[c.ReplicaIndex].findSignature(claimed.Size)
	if own != nil && own.Root == claimed.Root && state.conflictSize == 0 {
		return
	}
	checkpoint, err := c.GetView().ComputePrefixCheckpoint(claimed.Size)
	switch {
	case err != nil:
		c.ReportFailure(err)
	case checkpoint.Root == claimed.Root:
		if claimed.Size >= state.conflictSize {
			c.setConflictSize(signer, 0)
		}
	case signed == nil || (state.conflictSize == 0 || signed.IsRepeated) && c.verifySignature(signer, signed):
		c.setConflictSize(signer, claimed.Size)
		if c.hasSynced(claimed.Size) && !claimed.IsResponse {
			c.Send(c.Genesis.Referees[signer].Key,
				&message.RootComparison{Size: checkpoint.Size, Root: checkpoint.Root, IsResponse: true})
		}
	}
}

// repeatRoots asks the peers for their signatures of the largest signed size, and for a comparison of the rest.
func (c *collector) repeatRoots() {
	if own := c.signatures[c.ReplicaIndex]; len(own) > 0 {
		sendToPeers(c.Context, own.repeatLargest())
	}
	c.sendUnsignedRoot()
}

// sendUnsignedRoot has the peers compare the synced entries, which no replica signs on a branch without witnesses.
func (c *collector) sendUnsignedRoot() {
	if !c.hasSynced(c.syncedSize) || c.signatures[c.ReplicaIndex].findSignature(c.syncedSize) != nil {
		return
	}
	checkpoint, err := c.GetView().ComputePrefixCheckpoint(c.syncedSize)
	if err != nil {
		c.ReportFailure(err)
		return
	}
	sendToPeers(c.Context, &message.RootComparison{Size: checkpoint.Size, Root: checkpoint.Root})
}

func (c *collector) verifySignature(signer int, signed *message.CheckpointSignature) bool {
	checkpoint := record.Checkpoint{Size: signed.Size, Root: signed.Root}
	return signature.Verify(c.GetView().GetAuthority().Referees[signer].Key, checkpoint.ComputeDigest(c.Genesis.ClusterID),
		signed.Signature)
}

func (c *collector) comparePendingRoots() {
	for signer := range c.comparisons {
		if claimed := c.comparisons[signer].pending; claimed != nil && claimed.Size <= c.syncedSize {
			c.comparisons[signer].pending = nil
			c.compareRoot(signer, claimed)
		}
	}
}

// scheduleComparison has the peers compare the local root while this replica stays behind two of them: on a shorter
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
		if overdueCount >= 2 {
			c.repeatRoots()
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
