package operator

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

var forkStateKey = []byte("Forks")

// maxForkCount bounds the kept proofs. The oldest ones are dropped.
const maxForkCount = 64

// forkState holds the conflicts of certified checkpoints that the operator has seen.
type forkState struct {
	proofs []record.Fork
	// isUnresolved is set until a branch is chosen after the last proof.
	isUnresolved bool
	// choiceExpiry is that of the last record.ChooseBranch that the operator has followed.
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
	encoded, err := n.options.Database.Get(forkStateKey)
	if err == nil {
		err = wire.Decode(encoded, &n.forks)
	}
	if err != nil && !errors.Is(err, kv.ErrNotFound) {
		return fmt.Errorf("read the proofs of forks: %w", err)
	}
	n.scheduleForkNotice()
	return nil
}

// scheduleForkNotice starts the notices of an unresolved fork. They go to every replica, because the operator may
// refuse the leader.
func (n *Node) scheduleForkNotice() {
	eventloop.StopTimer(n.forks.noticeTimer)
	if !n.forks.isUnresolved {
		return
	}
	n.forks.noticeTimer = n.loop.Schedule(message.ForkNoticeInterval, func() {
		for index, replica := range n.options.Genesis.Referees {
			if n.link.IsConnected(index) {
				n.options.Sender.Send(replica.Key, new(message.ForkNotice))
			}
		}
		n.scheduleForkNotice()
	})
}

func (n *Node) storeForks() {
	n.scheduleForkNotice()
	batch := n.options.Database.NewBatch()
	batch.Set(forkStateKey, wire.Encode(&n.forks))
	if err := batch.Commit(kv.NoSync); err != nil {
		n.stopOnError(fmt.Errorf("write the proofs of forks: %w", err))
		return
	}
	n.syncer.syncNow()
}

// lacksRecovery reports whether replica has not proven the recovery that the operator follows, or a later one. It may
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

// checkBranch returns an error while the ledger has an unresolved fork. Dealing, signing and erasure require nil.
func (n *Node) checkBranch() error {
	if n.forks.isUnresolved {
		return errors.New("the replicas have certified two branches of the ledger, so this operator does not deal, sign " +
			`or erase until the administrators run "keyforge admin choose-branch"`)
	}
	return nil
}

func (n *Node) resolveFork() {
	if n.forks.isUnresolved {
		n.forks.isUnresolved, n.forks.sources = false, 0
		n.storeForks()
	}
}

// followBranch resolves a fork in favor of the ledger that certifies choice. A choice resolves one fork only.
func (n *Node) followBranch(choice *validity.Certified[*record.SignedAction]) {
	if record.GetRecovery(choice.GetBody()) != nil {
		n.followRecovery(choice)
		return
	}
	expiry, isUnresolved := choice.GetBody().Expiry, n.forks.isUnresolved
	// An operator that is behind may yet find the fork.
	isBehind := !n.stream.isCaughtUp || n.shares.GetProgress().Cursor < choice.GetIndex()
	if expiry <= n.forks.choiceExpiry || !isUnresolved && isBehind {
		return
	}
	n.forks.choiceExpiry = expiry
	if !isUnresolved {
		n.storeForks()
		return
	}
	n.logger.Warn("following the branch that the administrators chose", "ledger_index", choice.GetIndex())
	n.switchBranch(choice)
}

// switchBranch replays the ledger that holds action, whatever the operator has pinned before.
func (n *Node) switchBranch(action *validity.Certified[*record.SignedAction]) {
	n.ReplayOutcomes(true)
	n.stream.pinned = action.GetCheckpoint()
	n.stream.rewindStream(func(t *sharestore.Transaction) {
		t.SetBranchIndex(action.GetIndex())
		t.Progress.PinnedSize, t.Progress.PinnedRoot = n.stream.pinned.GetSize(), n.stream.pinned.GetSigned().Root
	})
}
