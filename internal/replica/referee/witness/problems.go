package witness

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// memberProblems omits disconnected and unresponsive witnesses, which the status reports as offline operators.
var memberProblems = []struct {
	health            status.WitnessHealth
	predicate, remedy string
}{
	{status.WitnessFailing, "cannot write to the witness store",
		"ask their owners to free disk space; `keyforge operator status` gives the cause"},
	{status.WitnessFenced, "accepted the fence of a later term",
		"if the administrators have signed one, complete that recovery; otherwise these operators are faulty"},
	{status.WitnessConflicting, "stored a ledger that contradicts this one",
		"a replica or these operators are compromised; see Forks in security.md"},
}

func (w *writer) addMemberProblems(report *status.Replica) {
	for _, problem := range memberProblems {
		var names []string
		for _, member := range report.Witnessing.Members {
			if member.Health == problem.health {
				names = append(names, w.GetView().GetRegistry().Operators[member.Operator].Name)
			}
		}
		if len(names) > 0 {
			report.AddProblem(status.Degraded, problem.remedy, "%s "+problem.predicate+": %s",
				protocol.FormatCount(len(names), "witness", "witnesses"), protocol.FormatNames(names))
		}
	}
}

// countMembersWithoutBackupEnd returns the index at which a restore from the latest recorded backup or the following
// archive continues, and how many of its witnesses report that they no longer retain it. The count is 0 if enough
// others remain for a restore.
func (w *writer) countMembersWithoutBackupEnd() (index uint64, count int) {
	if !w.isReadable() {
		return 0, 0
	}
	view := w.GetView()
	backupSize, err := view.GetBackupSize()
	index = max(backupSize, w.archiveSize, view.GetWitnessBaseSize())
	set := w.findSet(index)
	if set == nil || err != nil {
		return index, 0
	}
	// A recovery without a loss keeps the indices, so only the term of the latest loss matters.
	isLater := func(retained *segment.Position) bool {
		return retained != nil && retained.Term >= view.GetLatestLoss().RestartTerm && retained.Index > index
	}
	count = w.countReports(set, func(report *message.HeadReport) bool { return isLater(report.RetainedPosition) })
	if set.quorum.WitnessCount-count >= set.quorum.DenialCount {
		return index, 0
	}
	return index, count
}

func (w *writer) addCoverageProblem(report *status.Replica) {
	if index, count := w.countMembersWithoutBackupEnd(); count > 0 {
		report.AddProblem(status.Degraded, "start `keyforge referee backup --output DIRECTORY --follow`",
			"the latest recorded backup is older than the witnesses' coverage: %s ledger index %d, so a restore after a "+
				"disaster may fail", protocol.FormatCount(count, "witness no longer holds", "witnesses no longer hold"), index)
	}
}
