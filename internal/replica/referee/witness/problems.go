package witness

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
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
	w.addSetProblems(report)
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

// addSetProblems reports a pool that is too small to fill the latest set.
func (w *writer) addSetProblems(report *status.Replica) {
	view := w.GetView()
	set, _ := view.GetWitnessSetAt(view.GetSize())
	if set == nil || !state.GetRules(view.GetProtocolVersion()).FillsWitnessSets {
		return
	}
	var names []string
	for _, id := range set.Members {
		if operator := view.GetRegistry().Operators[id]; operator.IsRemoved() {
			names = append(names, operator.Name)
		}
	}
	if len(names) > 0 {
		report.AddProblem(status.Degraded, "admit other operators, and keep retired ones running until then",
			"the pool is too small to replace %s: %s",
			protocol.FormatCount(len(names), "removed witness", "removed witnesses"), protocol.FormatNames(names))
	}
	if minCount := state.GetMinWitnessCount(w.Genesis); len(set.Members) < minCount {
		report.AddProblem(status.Degraded, "admit operators", "the ledger has %s, expected at least %d",
			protocol.FormatCount(len(set.Members), "witness", "witnesses"), minCount)
	}
}
