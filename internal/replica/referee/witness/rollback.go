package witness

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// canSignSegments reports whether the witnesses have confirmed the ledger since the latest election, to this replica or
// to the peers that lend it a lease. Otherwise those that lack the latest segments could store a branch that starts on
// rolled-back disks. See journal/bugs/rolled-back-quorum-blocks-the-restore.md.
func (w *writer) canSignSegments() bool { return w.isCurrent && (w.isRaftTermChecked || w.hasLease()) }

// checkRollback returns a refusal if the replica has not passed its check, and a correct member of set has stored
// entries of the replica's term that the ledger lacks. A follower that is catching up gets it briefly.
func (w *writer) checkRollback(set *witnessSet) *refusal.Error {
	if w.isCurrent {
		return nil
	}
	count := w.countReports(set, func(report *message.HeadReport) bool {
		return report.Term == w.witnessed.Term && report.Head.Size > 0 && !w.containsBoundary(report.Head)
	})
	if count <= set.quorum.FaultCount {
		return nil
	}
	return refusal.NewWithDelay(refusal.NoQuorum, refusal.MinRetryDelay, "%d of the %d witnesses store entries that this "+
		"replica's ledger lacks; if that persists on the leader, the replicas' disks were rolled back, so follow "+
		"disaster-recovery.md", count, len(set.members))
}
