package simulation

import (
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	pruneListInterval = 1500 * time.Millisecond
	// pruningBackupCount is the number of further attempts to extend the archive in a run with Options.HasPruning.
	pruningBackupCount = 24
	// maxPruningGeneration ends the frequent reshares of such a run.
	maxPruningGeneration = 4
)

func isPruningSeed(seed uint64) bool { return seed%13 == 6 }

// getPruneListInterval returns 0, the default, which no run reaches, unless the run prunes.
func (s *simulation) getPruneListInterval() time.Duration {
	if s.hasPruning {
		return pruneListInterval
	}
	return 0
}

func (s *simulation) getReshareProbability(r request) float64 {
	if s.hasPruning && r.minGeneration < maxPruningGeneration {
		return 0.85
	}
	return 0.2
}

// schedulePruning records backups during the faults. It sometimes starts a new archive, which a pruned replica fills.
func (s *simulation) schedulePruning() {
	for range pruningBackupCount {
		s.clock.Schedule(s.drawDuration(faultDuration), func() {
			if s.drawBool(0.15) {
				s.backups.archive = nil
			}
			s.extendArchive()
		})
	}
}

// checkPrune requires a backup that was really taken of every list, and that no listed generation is needed.
func (s *simulation) checkPrune(view *ledger.View, prune *record.Prune) error {
	for _, listIndex := range prune.ListIndices {
		if recorded := s.backups.latestRecorded; recorded == nil || recorded.size <= listIndex {
			return fmt.Errorf("no recorded backup contains the list at ledger index %d", listIndex)
		}
		for _, stub := range protocoltest.Require(view.GetRecord(listIndex)).Body.(*record.PruneList).Stubs {
			s.result.PrunedEntries++
			if issue, isIssue := stub.Body.(*record.IssueStub); isIssue {
				if err := checkSuperseded(view, issue, listIndex); err != nil {
					return fmt.Errorf("pruned entry %d: %w", stub.Index, err)
				}
			}
		}
	}
	return nil
}

// checkSuperseded requires that issue is a reshare, and that a later one was confirmed before listIndex.
func checkSuperseded(view *ledger.View, issue *record.IssueStub, listIndex uint64) error {
	previous := protocoltest.Require(view.GetSessionOutline(issue.PreviousOpenIndex))
	generations := protocoltest.Require(view.GetVault(previous.VaultHash)).Generations
	for _, later := range generations[min(len(generations), int(previous.Generation)+2):] {
		for index := later.IssueIndex; index < listIndex; index++ {
			body := any(protocoltest.Require(view.GetRecord(index)).Body)
			if pruned, isPruned := body.(*record.PrunedEntry); isPruned {
				body = pruned.Stub.Body
			}
			if confirmShares, isConfirmation := body.(*record.ConfirmShares); isConfirmation {
				for _, confirmation := range confirmShares.Confirmations {
					if confirmation.OpenIndex == later.OpenIndex {
						return nil
					}
				}
			}
		}
	}
	return fmt.Errorf("no generation after %d was confirmed", previous.Generation+1)
}
