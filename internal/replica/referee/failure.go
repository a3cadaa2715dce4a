package referee

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
)

var rowErrorsMetric = machine.NewMetric("referee_row_errors_total",
	"Requests and tasks that failed because a row of the ledger is absent or invalid.")

// handleFailure executes machine.Fail.
func (n *Node) handleFailure(err error) {
	switch {
	case errors.Is(err, ledger.ErrStorage):
		n.stopOnError(err)
	case !errors.Is(err, errStateTransfer):
		if errors.Is(err, ledger.ErrRow) {
			n.RecordRowError()
		}
		n.config.Logger.Error("abandoned a task", "error", err)
	}
}

// RecordRowError makes the status report that something failed with ledger.ErrRow, until the replica restarts.
func (n *Node) RecordRowError() { n.metrics.RecordValue(rowErrorsMetric, 1) }

// addRowErrors names no row, because every tenant reads the status.
func (n *Node) addRowErrors(replica *status.Replica) {
	if n.metrics[rowErrorsMetric] > 0 {
		replica.AddProblem(status.Degraded, "see its log; if no other replica has the error, empty its data directory",
			"%s found a row of its ledger absent or invalid", replica.Name)
	}
}
