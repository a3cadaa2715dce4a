package operator

import (
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// An epoch secret is needed to check unused dealings. So an erasure waits up to statusTimeout for each replica to say
// whether it has any, and up to pendingAuditTimeout for those. Neither lets one replica prevent it.
const (
	statusTimeout       = 5 * time.Second
	pendingAuditTimeout = time.Hour
)

// erasureState holds the replicas' statements about the operator's epochs. A restart loses it, and they repeat them.
type erasureState struct {
	statuses [protocol.RefereeCount]message.EpochStatus
	// erasableEpoch is the Epoch of the latest record.EraseEpoch that record.ErasureQuorum replicas have signed, or 0.
	erasableEpoch uint32
	// eraseIndex is the ledger index of that record, and permissionTime is when it arrived.
	eraseIndex     uint64
	permissionTime time.Duration
	// isSweeping is set while sweepClosedKeys runs.
	isSweeping bool
	// sweptEpoch is the erasableEpoch of its last complete run.
	sweptEpoch uint32
	// isReviewing is set while reviewUnrecorded runs.
	isReviewing bool
	// hasReviewedReplay is set once reviewAfterReplay has started its review.
	hasReviewedReplay bool
}

func (n *Node) handleEpochStatus(replica int, status *message.EpochStatus) {
	n.erasure.statuses[replica] = *status
	if status.Erasure != nil && !n.lacksRecovery(replica) {
		certified, err := validity.VerifyCertified[*record.EraseEpoch](n.options.Authority, status.Erasure,
			record.ErasureQuorum)
		if err != nil {
			n.logger.Warn("refused an erasure", "replica", n.options.Genesis.Referees[replica].Name, "error", err)
		} else if erasure := certified.GetBody(); erasure.SigningKey == n.signingKey {
			n.permitErasure(erasure.Epoch, status.Erasure.Index)
			n.sweepClosedKeys()
			n.reviewBeforeLastErasure()
		}
	}
	n.epochs.reconcileEpochs()
}

// permitErasure takes the epoch and the ledger index of a certified record.EraseEpoch.
func (n *Node) permitErasure(epoch uint32, index uint64) {
	if e := &n.erasure; epoch > e.erasableEpoch {
		e.erasableEpoch, e.eraseIndex, e.permissionTime = epoch, index, n.loop.Now()
		n.loop.Schedule(statusTimeout, n.epochs.reconcileEpochs)
		n.loop.Schedule(pendingAuditTimeout, n.epochs.reconcileEpochs)
	}
}

// isAwaitingAudits reports whether a replica may have dealings that the operator can check only before the erasure.
func (n *Node) isAwaitingAudits() bool {
	elapsed := n.loop.Now() - n.erasure.permissionTime
	return !n.hasLeftPool() && slices.ContainsFunc(n.erasure.statuses[:], func(status message.EpochStatus) bool {
		return status.EraseIndex < n.erasure.eraseIndex && elapsed < statusTimeout ||
			status.HasPendingAudits && elapsed < pendingAuditTimeout
	})
}

// isFinal reports whether a certified record allows the erasure of every epoch.
func (e *erasureState) isFinal() bool { return e.erasableEpoch == record.FinalEpoch }

// listErasableEpochs returns the epochs that a certified record allows to erase, and for which the outcome stream has
// also shown that no share remains. The latest secret stays while unrecorded shares need it.
func (m *epochManager) listErasableEpochs() (erasable []uint32) {
	n := m.node
	if !n.isShareStoreCurrent() || n.isAwaitingAudits() {
		return nil
	}
	maxEpoch := min(m.registration.RetiredEpoch, n.erasure.erasableEpoch)
	if n.erasure.sweptEpoch < maxEpoch && n.shares.HasUnrecordedShares() { // Those of closed vaults are not re-encrypted.
		maxEpoch = n.erasure.sweptEpoch
	}
	for index, e := range m.set {
		if number := e.getNumber(); number <= maxEpoch &&
			!n.hasSharesOfEpoch(number) && (index < len(m.set)-1 || !n.shares.HasUnrecordedShares()) {
			erasable = append(erasable, number)
		}
	}
	return erasable
}

// isShareStoreCurrent reports whether the share store reflects the referee's ledger.
func (n *Node) isShareStoreCurrent() bool {
	return n.stream.isCaughtUp && !n.shares.HasPendingShares() && !n.shares.HasDetachedRecoveries() &&
		n.checkBranch() == nil
}

// describeErasureDelay says what the erasure of the oldest secret waits for. It returns "" if that secret is current.
func (n *Node) describeErasureDelay() string {
	registration := n.epochs.registration
	if len(n.epochs.set) == 0 || n.epochs.set[0].getNumber() >= registration.Epoch && !n.hasLeftPool() {
		return ""
	}
	var status message.EpochStatus
	if leader, hasLeader := n.link.GetLeader(); hasLeader {
		status = n.erasure.statuses[n.link.FindReplica(leader)]
	}
	oldest, condition := n.epochs.set[0].getNumber(), "four replicas certify its erasure"
	switch {
	case oldest > registration.RetiredEpoch:
		condition = "the referee has reshared its keys"
	case oldest <= n.erasure.erasableEpoch && n.isAwaitingAudits():
		condition = "the daemon has checked the replicas' unused dealings, for at most an hour"
	case oldest <= n.erasure.erasableEpoch:
		condition = "the outcome stream has replaced its shares"
	case status.UnconfirmedKeyCount > 0:
		condition = fmt.Sprintf("the new members of %s confirm their shares",
			protocol.FormatCount(status.UnconfirmedKeyCount, "key", "keys"))
	case status.NeedsBackup:
		condition = `a recorded backup covers its reshares ("keyforge referee backup --output")`
	}
	return fmt.Sprintf("the secret of epoch %d is kept until %s", oldest, condition)
}

func (n *Node) hasLeftPool() bool {
	membership := n.epochs.registration.Membership
	return membership == message.MembershipRetired || membership == message.MembershipEjected
}

// findKeyFileUse says why the key file of an operator that has left the pool is still needed, or returns "". An empty
// epoch set proves nothing, because the file may have been restored from an old backup.
func (n *Node) findKeyFileUse() string {
	switch {
	case n.shares.HasUnrecordedShares():
		return "the data directory holds shares that the ledger lacks, so keep that too"
	case len(n.epochs.set) > 0:
		return n.describeErasureDelay()
	case !n.erasure.isFinal():
		return "the referee has not certified that a recorded backup covers the reshares of all its epochs, which needs " +
			"four replicas"
	case len(n.epochs.erasing) > 0 || !n.isShareStoreCurrent():
		return "the daemon is still checking its shares against the ledger"
	}
	return ""
}

// isKeyFileNeeded reports whether a key may depend on the key file or on a backup of it.
func (n *Node) isKeyFileNeeded() bool { return !n.hasLeftPool() || n.findKeyFileUse() != "" }

// describeKeyFileUse tells the owner of an operator that has left the pool what to do with its key file.
func (n *Node) describeKeyFileUse() string {
	if use := n.findKeyFileUse(); use != "" {
		return "keep the key file and its backups, because a restore of the referee may need them: " + use
	}
	return "the referee has certified that no key needs the key file: destroy it and its backups"
}
