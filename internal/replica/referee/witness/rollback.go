package witness

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// canSignSegments requires isConfirmed, because witnesses that lack the latest segments could otherwise store a branch
// that starts on rolled-back disks. See journal/bugs/rolled-back-quorum-blocks-the-restore.md. The first segment of a
// term also waits for anchored stores, which every later start and every restore needs.
func (w *writer) canSignSegments() bool {
	return w.isConfirmed() && (w.witnessed.Size > getBaseSize(w.GetView()) || w.hasAnchoredHeads(w.listSets()))
}

// checkRollback returns a refusal if the replica has not passed its check, and a correct member of one of sets has
// stored entries of the replica's term that the ledger lacks. A follower that is catching up gets it briefly.
func (w *writer) checkRollback(sets []*witnessSet) *refusal.Error {
	if w.isCurrent {
		return nil
	}
	for _, set := range sets {
		count := w.countReports(set, func(report *message.HeadReport) bool {
			return report.Term <= w.witnessed.Term && !w.isConsistent(report)
		})
		if count > set.quorum.FaultCount {
			return refusal.NewWithDelay(refusal.NoQuorum, refusal.MinRetryDelay, "%d of the %d witnesses store entries "+
				"that this replica's ledger lacks; if that persists on the leader, the replicas' disks were rolled back, so "+
				"follow disaster-recovery.md", count, len(set.members))
		}
	}
	return nil
}

func (w *writer) isRolledBack() bool { return w.checkRollback(w.listSets()) != nil }
