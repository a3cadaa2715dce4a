package operator

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const forkStateKey = "Forks"

// maxForkCount bounds the kept proofs. The oldest ones are dropped.
const maxForkCount = 64

// forkState holds the conflicts of certified checkpoints that the operator has seen.
type forkState struct {
	proofs []record.Fork
	// isUnresolved is set from the last proof until a last resort or a reset.
	isUnresolved bool
	// choiceExpiry is nonzero if the operator has followed a record.ChooseBranch, before protocol version 6.
	choiceExpiry record.Timestamp
	// sources holds the replicas that have served another branch since the last resolution. It is not stored.
	sources     protocol.IndexSet
	noticeTimer eventloop.Timer
}

// Transcode implements wire.Value.
func (s *forkState) Transcode(c *wire.Codec) {
	c.Version(record.FormatVersion)
	wire.List(c, &s.proofs, maxForkCount)
	c.Bool(&s.isUnresolved)
	wire.Uint(c, &s.choiceExpiry)
}

func (n *Node) loadForks() error {
	_, err := n.readRow(forkStateKey, &n.forks)
	n.scheduleForkNotice()
	return err
}

// scheduleForkNotice starts the notices of a halted operator. They go to every replica, because the operator may refuse
// the leader. The first one is delayed, so a halt that ends by itself is not reported.
func (n *Node) scheduleForkNotice() {
	eventloop.StopTimer(n.forks.noticeTimer)
	n.forks.noticeTimer = n.loop.Schedule(message.ForkNoticeInterval, func() {
		if n.checkBranch() != nil {
			n.sendToReplicas(new(message.ForkNotice))
			n.scheduleForkNotice()
		}
	})
}

func (n *Node) storeForks() {
	n.scheduleForkNotice()
	n.writeRow(forkStateKey, &n.forks)
}

// lacksRecovery reports whether replica has not proven the loss that the operator follows, or a later recovery. It may
// then be a lost machine on the abandoned branch.
func (n *Node) lacksRecovery(replica int) bool {
	return n.link.GetRestartTerm(replica) < n.retention.restartTerm
}

// recordFork stops the operator. An abandoned branch stays certified, so after the first resolution that needs two
// sources. Each branch of a new fork has two honest replicas.
func (n *Node) recordFork(fork *validity.ForkError, source int) {
	hasAbandonedBranch := n.forks.choiceExpiry > 0 || len(n.forks.proofs) > 0 || n.retention.restartTerm > 0
	n.forks.sources.Add(protocol.Index(source + 1))
	if n.forks.isUnresolved ||
		hasAbandonedBranch && n.forks.sources.Count() < 2 {
		return
	}
	kept := n.forks.proofs[max(len(n.forks.proofs)+1-maxForkCount, 0):]
	n.forks.proofs, n.forks.isUnresolved = append(kept, *fork.GetProof()), true
	n.logger.Error("the ledger has forked", "error", fork)
	n.storeForks()
}

// checkBranch returns an error while the operator has halted. Dealing, signing and erasure require nil.
func (n *Node) checkBranch() error {
	switch {
	case n.isLossPending():
		return errors.New("the administrators have accepted a loss, and no replica has proven that the restored ledger " +
			`extends this operator's checkpoint, so it does not deal, sign or erase; once they confirm the loss, run ` +
			`"keyforge operator reset"`)
	case n.forks.isUnresolved:
		return errors.New("the replicas have certified two branches of the ledger, so this operator does not deal, sign " +
			`or erase until the administrators run "keyforge referee recover --accept-loss"`)
	}
	return nil
}

func (n *Node) resolveFork() {
	n.forks.sources = 0
	if n.forks.isUnresolved {
		n.forks.isUnresolved = false
		n.storeForks()
	}
}
