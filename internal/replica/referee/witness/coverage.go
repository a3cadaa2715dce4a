package witness

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// coverageState is the writer's part that tells whether a restore from the latest backup would succeed.
type coverageState struct{ coveragePollTime time.Duration }

// listRestoreSets returns the index at which a restore from the latest recorded backup or the following archive
// continues, and the sets that it then reads.
func (w *writer) listRestoreSets() (index uint64, sets []*state.WitnessSet) {
	if !w.isReadable() {
		return 0, nil
	}
	view := w.GetView()
	backupSize, err := view.GetBackupSize()
	if err != nil {
		return 0, nil
	}
	index = max(backupSize, w.archiveSize, view.GetWitnessBaseSize())
	return index, view.ListOriginalWitnessSets(index)
}

// pollFormerWitnesses keeps the reports current of the members that a restore needs, and that pollHeads omits.
func (w *writer) pollFormerWitnesses() {
	if w.Now() < w.coveragePollTime {
		return
	}
	w.coveragePollTime = w.Now() + headInterval
	_, sets := w.listRestoreSets()
	for _, set := range sets {
		for _, id := range set.Members {
			key := w.GetView().GetRegistry().Operators[id].SigningKey
			if h := w.heads[id]; (h == nil || w.Now()-h.lastRequestTime >= headInterval) && w.IsConnected(key) {
				w.requestHead(id, key)
			}
		}
	}
}

// lacksIndex reports whether the witness has reported that it no longer retains the entry at index, or is gone.
func (w *writer) lacksIndex(id protocol.OperatorID, index uint64) bool {
	view := w.GetView()
	if operator := view.GetRegistry().Operators[id]; !operator.IsLiveHolder() && !w.IsConnected(operator.SigningKey) {
		return true
	}
	h := w.heads[id]
	if h == nil || h.report == nil || h.report.RetainedPosition == nil {
		return false
	}
	// A recovery without a loss keeps the indices, so only the term of the latest loss matters.
	return h.report.RetainedPosition.Term >= view.GetLatestLoss().RestartTerm && h.report.RetainedPosition.Index > index
}

// countMembersWithoutBackupEnd returns the first index after the latest backup that too few witnesses retain for a
// restore, and how many lack it, or a count of 0. A replaced set below the minimum size lacks its missing members too.
func (w *writer) countMembersWithoutBackupEnd() (index uint64, count int) {
	index, sets := w.listRestoreSets()
	for number, set := range sets {
		index = max(index, set.StartIndex)
		witnessCount := len(set.Members)
		if number < len(sets)-1 {
			witnessCount = max(witnessCount, state.GetMinWitnessCount(w.Genesis))
		}
		count = witnessCount - len(set.Members)
		for _, id := range set.Members {
			if w.lacksIndex(id, index) {
				count++
			}
		}
		quorum := segment.NewQuorum(witnessCount, int(w.Genesis.CommitteeSize-w.Genesis.Threshold))
		if witnessCount-count < quorum.DenialCount {
			return index, count
		}
	}
	return 0, 0
}

func (w *writer) addCoverageProblem(report *status.Replica) {
	if index, count := w.countMembersWithoutBackupEnd(); count > 0 {
		report.AddProblem(status.Degraded, "start `keyforge referee backup --output DIRECTORY --follow`",
			"the latest recorded backup is older than the witnesses' coverage: %s ledger index %d, so a restore after a "+
				"disaster may fail", protocol.FormatCount(count, "witness no longer holds", "witnesses no longer hold"), index)
	}
}
