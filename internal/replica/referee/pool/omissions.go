package pool

import (
	"math"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// refusalDelay is how long an operator answers before a replica refuses the sessions whose draws skip it.
const refusalDelay = 3 * time.Second

// refusedRange holds the open indices of sessions that the replica never signs.
type refusedRange struct {
	machine.IndexRange
	// reportTime is when the leader is asked to abort those that other replicas have not signed. It is on observer.clock.
	reportTime time.Duration
}

// trackTransitions starts to probe the operators whose availability has changed since the last call. It compares
// registries, because one batch or state transfer can hold both an absence and its end.
func (o *observer) trackTransitions(view Ledger) {
	if view.GetRegistry() != o.registry {
		for _, operator := range view.GetRegistry().Operators {
			if operator.AvailabilityIndex >= o.trackedSize && operator.AvailabilityIndex > 0 {
				s := o.startProbes(operator.ID)
				s.judgedSize = min(s.judgedSize, o.trackedSize)
			}
		}
	}
	o.registry, o.trackedSize = view.GetRegistry(), view.GetSize()
}

// findUnjudgedRange returns the indices at which draws may have skipped the operator, and that s has not judged.
func (s *subject) findUnjudgedRange(view Ledger, operator *state.Operator) machine.IndexRange {
	if operator.Availability == record.AvailabilityOnline {
		return machine.IndexRange{Start: s.judgedSize, End: operator.AvailabilityIndex}
	}
	return machine.IndexRange{Start: s.judgedSize, End: view.GetSize()}
}

// judgeDraws accepts or refuses the draws that the ledger has gained, by this replica's own knowledge of the operators
// that they skip. The observations in the ledger do not count, because a leader can store them for later.
func (o *observer) judgeDraws() {
	view, previous := o.GetView(), o.registry
	o.trackTransitions(view)
	refused := machine.IndexRange{Start: math.MaxUint64}
	withheld := refused
	for id, s := range o.subjects {
		operator := view.GetRegistry().FindOperator(id)
		// One batch can hold both a draw and the removal of the operator that it skipped.
		if operator == nil || operator.IsRemoved() && !isPoolMember(previous, id) {
			continue
		}
		switch unjudged := s.findUnjudgedRange(view, operator); {
		case unjudged.IsEmpty() || o.clock-o.getAnswerStart(id) <= refusalDelay:
		case !o.hasAnswered(operator, s) || s.isAwaitingProof(operator):
			withheld = withheld.MergeRange(unjudged)
			continue
		default:
			refused = refused.MergeRange(unjudged)
		}
		s.judgedSize = view.GetSize()
	}
	refused = o.judgeFirstEpochs(refused)
	if !refused.IsEmpty() {
		o.refusedRanges = append(o.refusedRanges, refusedRange{refused, o.clock + reportDelay})
	}
	o.publishOmissions(withheld)
}

// isPoolMember reports whether registry, which may be nil, has admitted the operator and has not removed it.
func isPoolMember(registry *state.Registry, id protocol.OperatorID) bool {
	return registry != nil && registry.FindOperator(id) != nil && !registry.FindOperator(id).IsRemoved()
}

// publishOmissions publishes the refused ranges and the one that awaits a probe's result, if they have changed.
func (o *observer) publishOmissions(withheld machine.IndexRange) {
	var omissions machine.OmittedReturns
	for _, refused := range o.refusedRanges {
		omissions = append(omissions, refused.IndexRange)
	}
	if !withheld.IsEmpty() {
		omissions = append(omissions, withheld)
	}
	if !slices.Equal(omissions, o.omissions) {
		o.omissions = omissions
		o.Publish(omissions)
	}
}

// listRefusedSessions returns the open indices of the refused sessions that are due for a report, and drops the ranges
// without an open session.
func (o *observer) listRefusedSessions() (openIndices []uint64) {
	if len(o.refusedRanges) == 0 {
		return nil
	}
	sessions, err := o.GetView().ListOpenSessions()
	if err != nil {
		if o.ReportFailure(err); len(sessions) == 0 {
			return nil
		}
	}
	o.refusedRanges = slices.DeleteFunc(o.refusedRanges, func(refused refusedRange) bool {
		hasOpenSession := false
		for _, session := range sessions {
			if !refused.ContainsIndex(session.OpenIndex) {
				continue
			}
			hasOpenSession = true
			if o.clock >= refused.reportTime {
				openIndices = append(openIndices, session.OpenIndex)
			}
		}
		return !hasOpenSession
	})
	slices.Sort(openIndices)
	openIndices = slices.Compact(openIndices)
	return openIndices[:min(len(openIndices), record.MaxBatchSize)]
}
