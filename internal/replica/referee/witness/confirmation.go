package witness

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// confirmationState is the writer's part that decides whether the ledger holds every acknowledged entry. A store
// without an anchor is no evidence of that. See journal/emptied-witness-stores.md.
type confirmationState struct {
	// confirmedSize is the ledger size at which this process first knew that, or 0. It outlasts elections and isolation:
	// the process keeps those entries and all that it signs later, whatever happens to the other replicas' disks.
	confirmedSize uint64
}

// isConfirmed reports whether the witnesses have confirmed the ledger since the latest election, to this replica or to
// the peers that lend it a lease.
func (w *writer) isConfirmed() bool { return w.isCurrent && (w.isRaftTermChecked || w.hasLease()) }

// updateConfirmation must precede each computation of the lease.
func (w *writer) updateConfirmation() {
	if !w.isReadable() {
		return
	}
	if w.isFenced(w.listSets()) { // Witnesses that forget the fence with their stores must not revive the term.
		w.isRaftTermChecked, w.confirmedSize = false, 0
		return
	}
	w.isRaftTermChecked = w.isRaftTermChecked || w.hasConsistentHeads(w.listSets())
	if w.confirmedSize == 0 && (w.isConfirmed() || w.hasConfirmedReplicas()) {
		w.confirmedSize = w.GetView().GetSize()
	}
}

// isConsistent reports whether report shows neither a later term nor an entry that the ledger lacks. The operator's
// pinned checkpoint is examined where the store may know less: without an anchor, or if the ledger names no set.
func (w *writer) isConsistent(report *message.HeadReport) bool {
	if (!report.IsAnchored || !w.isWitnessing()) && report.Pinned.Size > 0 &&
		report.PinnedTerm >= w.GetView().GetLatestLoss().RestartTerm && !w.containsBoundary(report.Pinned) {
		return false
	}
	return report.Term < w.witnessed.Term ||
		report.Term == w.witnessed.Term && (report.Head.Size == 0 || w.containsBoundary(report.Head))
}

// hasConsistentHeads reports whether the witnesses confirm the ledger. Stores without anchors complete their quorum
// only if the replicas' own state rules out a rollback. A ledger that awaits an upgrade also needs the set of that,
// because the disks may be copies from before it.
func (w *writer) hasConsistentHeads(sets []*witnessSet) bool {
	if len(sets) == 0 {
		return false
	}
	sets = slices.Concat(sets, w.listSelectionSets())
	return !slices.ContainsFunc(sets, func(set *witnessSet) bool {
		return w.countReports(set, w.isConsistent) < set.quorum.AcknowledgementCount
	}) && (w.hasAnchoredHeads(sets) || w.hasConfirmedReplicas() || w.hasUnwitnessedReplicas())
}

// hasAnchoredHeads reports whether so many anchored stores are consistent that each acknowledged segment has reached a
// correct one among them.
func (w *writer) hasAnchoredHeads(sets []*witnessSet) bool {
	return !slices.ContainsFunc(sets, func(set *witnessSet) bool {
		return w.countAnchoredHeads(set) < set.quorum.DenialCount
	})
}

func (w *writer) countAnchoredHeads(set *witnessSet) int {
	return w.countReports(set, func(r *message.HeadReport) bool { return r.IsAnchored && w.isConsistent(r) })
}

// hasConfirmedReplicas reports whether a signer of every certified checkpoint still runs, and the ledger contains what
// that has signed.
func (w *writer) hasConfirmedReplicas() bool {
	size := w.GetView().GetSize()
	return w.hasReplicaQuorum(func(prefix *message.WitnessedPrefix) bool {
		return prefix.ConfirmedSize > 0 && prefix.ConfirmedSize <= size
	})
}

// hasUnwitnessedReplicas reports whether no segment of the term has been witnessed yet, as in a new cluster, at an
// upgrade and after a recovery.
func (w *writer) hasUnwitnessedReplicas() bool {
	baseSize := getBaseSize(w.GetView())
	return w.witnessed.Size <= baseSize &&
		w.hasReplicaQuorum(func(prefix *message.WitnessedPrefix) bool { return prefix.End.Size <= baseSize })
}

// hasReplicaQuorum counts this replica, and the prefixes that its peers have announced since the latest election.
func (w *writer) hasReplicaQuorum(isMatch func(*message.WitnessedPrefix) bool) bool {
	count := 0
	if isMatch(&message.WitnessedPrefix{End: w.witnessed.Boundary, ConfirmedSize: w.confirmedSize}) {
		count++
	}
	for index := range w.peers {
		if prefix := &w.peers[index].verified; w.raftTerm > 0 && prefix.RaftTerm == w.raftTerm && isMatch(prefix) {
			count++
		}
	}
	return count >= record.CertificationQuorum
}

// checkAnchors returns a refusal if the ledger is unconfirmed, and too many members of one of sets have no anchor.
func (w *writer) checkAnchors(sets []*witnessSet) *refusal.Error {
	if w.isConfirmed() || w.witnessed.Size <= getBaseSize(w.GetView()) || w.hasConfirmedReplicas() {
		return nil
	}
	for _, set := range sets {
		emptyCount := w.countReports(set, func(report *message.HeadReport) bool { return !report.IsAnchored })
		count := w.countAnchoredHeads(set)
		if count < set.quorum.DenialCount && emptyCount+count >= set.quorum.AcknowledgementCount {
			return refusal.NewWithDelay(refusal.NoQuorum, refusal.MinRetryDelay, "%d of the %d witnesses have lost their "+
				"stores, and %d others confirm this replica's ledger; %d must show that the restarted replicas' disks were not "+
				"rolled back, so start more witnesses or return the stores, or else follow disaster-recovery.md", emptyCount,
				len(set.members), count, set.quorum.DenialCount)
		}
	}
	return nil
}
