package witness

import (
	"cmp"
	"math"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// listSelectionSets returns the sets that must confirm the ledger after a pending upgrade: those of listSets that its
// selection does not replace, and the one that it starts. It returns nil if no upgrade is pending.
func (w *writer) listSelectionSets() []*witnessSet {
	view := w.GetView()
	if view.GetProtocolVersion() >= protocol.LatestVersion {
		return nil
	}
	sets := slices.DeleteFunc(w.listSets(), w.isSmallSet)
	if members := view.SelectFullWitnessSet(); len(members) > 0 {
		sets = append(sets, w.newSet(members, math.MaxUint64))
	}
	return sets
}

func (w *writer) isSmallSet(set *witnessSet) bool {
	return len(set.members) < state.GetMinWitnessCount(w.GetView().GetAuthority().Genesis)
}

// checkSelection returns a refusal if the replica would serve nothing after a pending upgrade. The previous release can
// still resume before the selection, and only a recovery can afterwards.
func (w *writer) checkSelection() *refusal.Error {
	sets := w.listSelectionSets()
	switch {
	case len(sets) == 0:
		return nil
	case w.isFenced(sets):
		return errFenced
	case w.isConfirmed() || w.hasConsistentHeads(sets):
		return w.checkAdmissions(sets[len(sets)-1])
	}
	cause := cmp.Or(w.checkRollback(sets), w.checkAnchors(sets), errUnchecked)
	return refusal.New(refusal.NoQuorum, "the witnesses do not confirm the ledger (%s); if they have lost their stores "+
		"during the upgrade, roll back as in upgrading.md, which refills those, and then upgrade again", cause.Message)
}

// checkAdmissions returns a refusal if a member of replacement might witness its own admission in place of a small
// set. A restore that ends before that entry would not ask it. Operator IDs follow the order of the admissions.
func (w *writer) checkAdmissions(replacement *witnessSet) *refusal.Error {
	view := w.GetView()
	if w.witnessed.Size == view.GetSize() || !slices.ContainsFunc(w.listSets(), w.isSmallSet) {
		return nil
	}
	admissionCount, err := view.CountAdmissionsFrom(max(w.witnessed.Size, view.GetWitnessBaseSize()))
	if err != nil {
		w.ReportFailure(err)
		return errUnchecked
	}
	witnessedCount := len(view.GetRegistry().Operators) - admissionCount
	for _, id := range replacement.members {
		if operator := view.GetRegistry().Operators[id]; int(id) >= witnessedCount && !operator.IsRemoved() {
			return refusal.New(refusal.NoQuorum, "the admission of %s is not witnessed, so start the "+
				"witnesses that `keyforge status` lists, or else follow disaster-recovery.md", operator.Name)
		}
	}
	return nil
}
