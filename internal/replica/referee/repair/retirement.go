package repair

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// retirementCompleter ends the retirements of the operators that the reference counts show to be drained.
type retirementCompleter struct {
	*Context
	// pendingCount counts the read and the proposals in flight.
	pendingCount int
}

func (r *retirementCompleter) completeRetirements(machine.MaintenanceDue) {
	view := r.GetView()
	if r.pendingCount > 0 || !slices.ContainsFunc(view.GetRegistry().Operators, func(operator *state.Operator) bool {
		return operator.Status == state.StatusRetiring
	}) {
		return
	}
	var retirements []*record.CompleteRetirement
	var err error
	r.pendingCount++
	r.Offload(func() { retirements, err = view.ListDueRetirements() }, func() {
		if r.pendingCount = len(retirements); err != nil {
			r.ReportFailure(err)
		}
		for _, retirement := range retirements {
			r.ProposeRecord(retirement, func(error) { r.pendingCount-- }) // The next call repeats a rejected one.
		}
	})
}
