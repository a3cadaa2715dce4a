package operator

import (
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// erasureState holds the replicas' statements about the operator's epochs. A restart loses it, and they repeat them.
type erasureState struct {
	statuses [protocol.RefereeCount]message.EpochStatus
	// erasableEpoch is the Epoch of the latest record.EraseEpoch that record.ErasureQuorum replicas have signed, or 0.
	erasableEpoch uint32
	// isSweeping is set while sweepClosedKeys runs.
	isSweeping bool
}

func (n *Node) handleEpochStatus(replica int, status *message.EpochStatus) {
	n.erasure.statuses[replica] = *status
	if status.Erasure != nil {
		certified, err := validity.VerifyCertified[*record.EraseEpoch](n.options.Authority, status.Erasure,
			record.ErasureQuorum)
		if err != nil {
			n.logger.Warn("refused an erasure", "replica", n.options.Genesis.Referees[replica].Name, "error", err)
		} else if erasure := certified.GetBody(); erasure.SigningKey == n.signingKey {
			n.erasure.erasableEpoch = max(n.erasure.erasableEpoch, erasure.Epoch)
			n.sweepClosedKeys()
		}
	}
	n.epochs.reconcileEpochs()
}

// getRequiredEpoch returns the highest epoch that a majority of the replicas require.
func (e *erasureState) getRequiredEpoch() uint32 {
	var required [protocol.RefereeCount]uint32
	for replica := range required {
		required[replica] = e.statuses[replica].RequiredEpoch
	}
	slices.Sort(required[:])
	return required[protocol.RefereeCount/2]
}

// listErasableEpochs returns the epochs that a certified record allows to erase, and for which the outcome stream has
// also shown that no share remains. The latest secret stays while it is needed for unrecorded shares.
func (m *epochManager) listErasableEpochs() (erasable []uint32) {
	n := m.node
	if !n.stream.isCaughtUp || n.shares.IsReconciling() || n.checkBranch() != nil {
		return nil
	}
	for index, e := range m.set {
		if number := e.getNumber(); number <= min(m.registration.RetiredEpoch, n.erasure.erasableEpoch) &&
			!n.hasSharesOfEpoch(number) && (index < len(m.set)-1 || !n.shares.HasUnrecorded()) {
			erasable = append(erasable, number)
		}
	}
	return erasable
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
	oldest, condition := n.epochs.set[0].getNumber(), "four replicas at protocol version 3 or later certify its erasure"
	switch {
	case oldest > registration.RetiredEpoch:
		condition = "the referee has reshared its keys"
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

// isKeyFileNeeded reports whether a key of the ledger or of the latest recorded backup may depend on the key file.
// It does not trust the leader's word: only a certified record erases the last secret.
func (n *Node) isKeyFileNeeded() bool {
	return !n.hasLeftPool() || len(n.epochs.set) > 0 || len(n.epochs.erasing) > 0
}

// describeKeyFileUse tells the owner of an operator that has left the pool what to do with its key file.
func (n *Node) describeKeyFileUse() string {
	if n.isKeyFileNeeded() {
		return "keep the key file and its backups, because a restore of the referee may need them: " +
			n.describeErasureDelay()
	}
	return "the key file holds no epoch secret any more: destroy it and its backups"
}
