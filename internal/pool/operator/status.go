package operator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/node/telemetry"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

var membershipNames = map[message.Membership]string{
	0:                          "unknown",
	message.MembershipActive:   "active",
	message.MembershipRetiring: "retiring",
	message.MembershipRetired:  "retired",
	message.MembershipEjected:  "ejected",
}

// checkMembership returns why an operator in this state is not drawn into new committees, or nil.
func checkMembership(membership message.Membership) error {
	switch membership {
	case message.MembershipActive:
		return nil
	case message.MembershipRetiring:
		return errors.New("the administrators are retiring this operator: keep it running until its keys have moved and " +
			"its membership is retired")
	case message.MembershipRetired:
		return errors.New("this operator is retired and may stop")
	case message.MembershipEjected:
		return errors.New(
			`this operator was ejected permanently: "keyforge verdict list" shows ` +
				`the evidence; if it did not cheat, its key file was stolen`)
	}
	return fmt.Errorf("%w: the referee leader has not reported this operator's membership; check the links and that "+
		"the operator was admitted", control.ErrUnavailable)
}

type entryCounts struct{ stored, recovering, lost uint64 }

// countEntries counts stored shares whose epoch secret has left the key file as lost.
func (n *Node) countEntries() (counts entryCounts) {
	for _, usage := range n.shares.ListEpochUsage() {
		if n.isEpochErased(usage.Epoch) {
			continue
		}
		counts.recovering += usage.EntryCounts[sharestore.StateRecovering]
		counts.lost += usage.EntryCounts[sharestore.StateLost]
		if n.epochs.set.findEpoch(usage.Epoch) != nil {
			counts.stored += usage.EntryCounts[sharestore.StateStored]
		} else {
			counts.lost += usage.EntryCounts[sharestore.StateStored]
		}
	}
	return counts
}

// isEpochErased reports whether epoch is retired and absent from the key file. No open vault has a share in such an
// epoch, but a replay recreates the entries of closed ones.
func (n *Node) isEpochErased(epoch uint32) bool {
	return epoch <= n.epochs.registration.RetiredEpoch && n.epochs.set.findEpoch(epoch) == nil
}

func (n *Node) hasSharesOfEpoch(epoch uint32) bool {
	return slices.ContainsFunc(n.shares.ListEpochUsage(), func(usage sharestore.EpochUsage) bool {
		return usage.Epoch == epoch
	})
}

// CheckReadiness returns nil if the operator can take part in sessions, and otherwise the reason.
// A retiring operator is ready, because it deals in the reshares that move its keys.
func (n *Node) CheckReadiness() error {
	membership := n.epochs.registration.Membership
	_, hasLeader := n.link.GetLeader()
	switch {
	case n.failure != nil:
		return n.failure
	case n.hasLeftPool():
		return fmt.Errorf("%w: %w; %s", telemetry.ErrNeverReady, checkMembership(membership), n.describeKeyFileUse())
	case n.checkBranch() != nil:
		return n.checkBranch()
	case !hasLeader:
		return errors.New("no referee leader is reachable")
	case membership == 0:
		return checkMembership(membership)
	case membership == message.MembershipActive && n.transfer.isRequired():
		return n.transfer.describeProgress()
	case membership == message.MembershipActive && !n.epochs.hasRegisteredEpoch():
		return errors.New("no epoch of the key file is the registered one yet")
	case len(n.otherLinks) == 0:
		return errors.New("no coordinator is reachable")
	}
	return nil
}

// GetStatus returns a snapshot of the node.
func (n *Node) GetStatus() *control.Status {
	counts, registration := n.countEntries(), n.epochs.registration
	status := &control.Status{
		Name: n.options.Name, SigningKey: n.signingKey.String(), Membership: membershipNames[registration.Membership],
		Ready: true, MaxProtocolVersion: int(protocol.LatestVersion),
		CurrentEpoch: registration.Epoch, StoredEpochs: []uint32{}, MissingEpochs: n.epochs.listMissingEpochs(),
		LedgerIndex: n.shares.GetProgress().Cursor, CaughtUp: n.stream.isCaughtUp,
		ShareCount: counts.stored, RecoveringShareCount: counts.recovering, LostShareCount: counts.lost,
		OpenSessionCount: n.member.GetSessionCount(), PendingEvidenceCount: len(n.outbox.culprits),
		KeyFileNeeded: n.isKeyFileNeeded(), FinalErasureCertified: n.erasure.isFinal(), Forks: n.forks.proofs,
		HasUnrecordedShares: n.shares.HasUnrecordedShares(), NeedsReset: n.isLossPending(), Witness: n.getWitnessStatus(),
	}
	if err := n.CheckReadiness(); err != nil {
		status.Ready, status.Reason = false, err.Error()
	}
	leader, hasLeader := n.link.GetLeader()
	for replica, referee := range n.options.Genesis.Referees {
		status.Referees = append(status.Referees, control.Link{Name: referee.Name, Connected: n.link.IsConnected(replica)})
		if hasLeader && referee.Key == leader {
			status.Leader = referee.Name
		}
	}
	for _, coordinator := range n.options.Genesis.Coordinators {
		status.Coordinators = append(status.Coordinators, control.Link{Name: coordinator.Name,
			Connected: n.otherLinks[coordinator.Key]})
	}
	status.StoredEpochs = append(status.StoredEpochs, n.epochs.erasing...)
	for _, e := range n.epochs.set {
		status.StoredEpochs = append(status.StoredEpochs, e.getNumber())
	}
	status.Warnings = n.listWarnings(status)
	return status
}

func (n *Node) listWarnings(status *control.Status) (warnings []string) {
	if n.epochs.registration.Membership == message.MembershipRetiring {
		warnings = append(warnings, checkMembership(message.MembershipRetiring).Error())
	}
	if number := n.options.Authority.GetConflictNumber(); number > 0 {
		warnings = append(warnings, fmt.Sprintf("administrators have signed two different authority changes with number "+
			"%d, and this operator may follow the wrong one: tell them", number))
	}
	if err := n.options.AuthorityStore.GetWriteError(); err != nil {
		warnings = append(warnings,
			fmt.Sprintf("this operator may forget a change of keys at its next start, because it %v", err))
	}
	// After the operator has left the pool, the delay is part of the reason.
	if delay := n.describeErasureDelay(); delay != "" && !n.hasLeftPool() {
		warnings = append(warnings, delay)
	}
	if status.Witness.Error != "" {
		warnings = append(warnings, "this operator acknowledges no ledger entries, because it cannot "+status.Witness.Error+
			"; free disk space, or make witness_directory writable")
	}
	if len(status.MissingEpochs) > 0 {
		warnings = append(warnings,
			fmt.Sprintf(`the key file lacks epochs %v: add them from a newer backup with "keyforge operator restore", `+
				"and stop any copy of this operator that uses another key file", status.MissingEpochs))
	}
	if status.LostShareCount > 0 && status.CaughtUp {
		warnings = append(warnings,
			fmt.Sprintf(
				"%s cannot be derived from the key file: each such key has one holder fewer until it is reshared",
				protocol.FormatCount(status.LostShareCount, "share", "shares")))
	}
	const hint = "; tell the administrators"
	if status.Leader != "" && n.stream.failureCount >= protocol.RefereeCount {
		warnings = append(warnings, fmt.Sprintf("no replica serves the ledger after index %d", status.LedgerIndex)+hint)
	}
	for replica := range protocol.RefereeCount {
		if err := n.stream.checkReplica(replica); err != nil {
			warnings = append(warnings, err.Error()+hint)
		}
	}
	return warnings
}
