// Package pruning proposes the records by which replicas drop superseded generations. The ledger decides what may be
// dropped, so losing this machine's state, or its proposals, only delays that.
package pruning

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// listsPerStep allows 1,000 reshares a second.
const listsPerStep = 4

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	PlanPrune() (*record.Prune, error)
	PlanPruneLists(listCount int, includesPartial bool) ([]*record.PruneList, error)
}

type proposer struct {
	*machine.Scope
	machine.Reader[Ledger]
	// pendingCount counts the read and the proposals of the current step.
	pendingCount int
	// partialListTime is when a list that is not full may be proposed next.
	partialListTime time.Duration
}

// Start starts the leader's machine.
func Start(scope *machine.Scope) {
	if scope.Settings.KeepsHistory {
		return
	}
	p := &proposer{Scope: scope, Reader: machine.NewReader(scope, func(view *ledger.View) Ledger { return view }),
		partialListTime: scope.Now() + scope.Settings.PruneListInterval}
	machine.HandleEvent(scope, p.planRecords)
}

func (p *proposer) planRecords(machine.MaintenanceDue) {
	// Without witnesses, a new record would stay uncertified, and so fail the calls that wait for the whole ledger.
	if p.pendingCount > 0 || p.GetWitnessCondition().Shortage != nil {
		return
	}
	view, includesPartial := p.GetView(), p.Now() >= p.partialListTime
	var lists []*record.PruneList
	var prune *record.Prune
	var err error
	p.pendingCount++
	p.Offload(func() {
		if lists, err = view.PlanPruneLists(listsPerStep, includesPartial); err == nil {
			prune, err = view.PlanPrune()
		}
	}, func() {
		if err != nil {
			p.ReportFailure(err)
			p.Schedule(p.Settings.PruneListInterval, func() { p.pendingCount-- })
			return
		}
		p.pendingCount--
		if includesPartial || len(lists) > 0 {
			p.partialListTime = p.Now() + p.Settings.PruneListInterval
		}
		for _, list := range lists {
			p.proposeRecord(list)
		}
		if prune != nil {
			p.proposeRecord(prune)
		}
	})
}

func (p *proposer) proposeRecord(body record.Body) {
	p.pendingCount++
	p.ProposeRecord(body, func(error) { p.pendingCount-- }) // The next step repeats a failed proposal.
}
