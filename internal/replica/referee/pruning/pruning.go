// Package pruning proposes the records by which replicas drop superseded generations. The ledger decides what may be
// dropped, so losing this machine's state, or its proposals, only delays that.
package pruning

import (
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// listsPerStep allows 1,000 reshares a second.
	listsPerStep = 4
	// pausePerWithheldEntry separates the passes, so that the leader reads at most 200 such entries a second.
	pausePerWithheldEntry = 5 * time.Millisecond
	// maxCheckDelay is the age of a withheld entry from which the status names the operators that it waits for.
	maxCheckDelay = 10 * time.Minute
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	GetLatestLoss() state.Recovery
	GetRegistry() *state.Registry
	PlanPrune() (*record.Prune, error)
	PlanPruneLists(request query.ListRequest) (query.ListPlan, error)
}

type proposer struct {
	*machine.Scope
	machine.Reader[Ledger]
	// pendingCount counts the read and the proposals of the current step.
	pendingCount int
	// partialListTime is when a list that is not full may be proposed next.
	partialListTime time.Duration
	// checkedIndices holds the largest message.Heartbeat.CheckedIndex of each operator.
	checkedIndices map[protocol.OperatorID]uint64
	// missingChecks holds the earliest known one of each operator. It may have been reported since.
	missingChecks map[protocol.OperatorID]query.MissingCheck
	// cursor is the ledger index at which the pass over the prunable entries continues.
	cursor uint64
	// withheldCount is the number of entries that the pass has withheld.
	withheldCount int
	nextPassTime  time.Duration
}

// Start starts the leader's machine.
func Start(scope *machine.Scope) {
	if scope.Settings.KeepsHistory {
		return
	}
	p := &proposer{Scope: scope, Reader: machine.NewReader(scope, func(view *ledger.View) Ledger { return view }),
		partialListTime: scope.Now() + scope.Settings.PruneListInterval, checkedIndices: make(map[protocol.OperatorID]uint64),
		missingChecks: make(map[protocol.OperatorID]query.MissingCheck)}
	machine.HandleEvent(scope, p.addProblems)
	machine.HandleEvent(scope, p.planRecords)
	machine.HandleEvent(scope, p.discardLostChecks)
	machine.HandleMessage(scope, machine.RoleOperator, p.recordCheck)
}

// recordCheck ignores an index of the lost ledger, which an operator reports until it has the record of a last resort.
func (p *proposer) recordCheck(from machine.Peer, heartbeat *message.Heartbeat) {
	if heartbeat.LossTerm == p.GetView().GetLatestLoss().RestartTerm {
		p.checkedIndices[from.Operator.ID] = max(p.checkedIndices[from.Operator.ID], heartbeat.CheckedIndex)
	}
}

// discardLostChecks covers the indices that have arrived before the commit of a last resort.
func (p *proposer) discardLostChecks(event machine.Committed) {
	for _, result := range event.Results {
		if record.GetLossyRecovery(result.Command.Body) != nil {
			clear(p.checkedIndices)
		}
	}
}

func (p *proposer) planRecords(machine.MaintenanceDue) {
	// Without witnesses, a new record would stay uncertified, and so fail the calls that wait for the whole ledger.
	if p.pendingCount > 0 || p.GetWitnessCondition().Shortage != nil {
		return
	}
	view, checkedIndices, isListDue := p.GetView(), maps.Clone(p.checkedIndices), p.Now() >= p.nextPassTime
	request := query.ListRequest{StartIndex: p.cursor, ListCount: listsPerStep,
		IncludesPartial: p.Now() >= p.partialListTime,
		GetCheckedIndex: func(id protocol.OperatorID) uint64 { return checkedIndices[id] }}
	var plan query.ListPlan
	var prune *record.Prune
	var err error
	p.pendingCount++
	p.Offload(func() {
		if prune, err = view.PlanPrune(); err == nil && isListDue {
			plan, err = view.PlanPruneLists(request)
		}
	}, func() {
		if err != nil {
			p.ReportFailure(err)
			p.Schedule(p.Settings.PruneListInterval, func() { p.pendingCount-- })
			return
		}
		p.pendingCount--
		if isListDue {
			p.proposeLists(plan, request.IncludesPartial)
		}
		if prune != nil {
			p.proposeRecord(prune)
		}
	})
}

func (p *proposer) proposeLists(plan query.ListPlan, includesPartial bool) {
	p.cursor = plan.NextIndex
	p.withheldCount += plan.WithheldCount
	for id, check := range plan.MissingChecks {
		if p.checkedIndices[id] >= p.missingChecks[id].OutcomeIndex {
			p.missingChecks[id] = check
		}
	}
	if p.cursor == 0 {
		p.nextPassTime, p.withheldCount = p.Now()+time.Duration(p.withheldCount)*pausePerWithheldEntry, 0
	}
	if includesPartial && p.cursor == 0 || len(plan.Lists) > 0 {
		p.partialListTime = p.Now() + p.Settings.PruneListInterval
	}
	for _, list := range plan.Lists {
		p.proposeRecord(list)
	}
}

// addProblems reports a notice, because one faulty operator can cause it.
func (p *proposer) addProblems(report *status.Replica) {
	var names []string
	for id, check := range p.missingChecks {
		operator := p.GetView().GetRegistry().Operators[id]
		if p.checkedIndices[id] < check.OutcomeIndex && !operator.IsRemoved() &&
			p.WallClock().Sub(check.EntryTime.ToTime()) >= maxCheckDelay {
			names = append(names, operator.Name)
		}
	}
	if slices.Sort(names); len(names) > 0 {
		report.AddProblem(status.Notice, "bring those operators back or, if the replicas' disks fill up, retire them",
			"pruning waits for %s to check disputed sessions: %s", protocol.FormatCount(len(names), "operator", "operators"),
			protocol.FormatNames(names))
	}
}

func (p *proposer) proposeRecord(body record.Body) {
	p.pendingCount++
	p.ProposeRecord(body, func(error) { p.pendingCount-- }) // The next step repeats a failed proposal.
}
