package closing

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/quorum"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// collector turns the replicas' reports into records.
type collector struct {
	*Context
	// reports holds, by public key, each replica's latest report of the next step.
	reports map[string]*quorum.SignatureCollector
}

// StartCollector starts the leader's machine.
func StartCollector(context *Context) {
	c := &collector{context, make(map[string]*quorum.SignatureCollector)}
	machine.HandleEvent(context, func(due reopeningDue) {
		c.CheckAndPropose(c.NewCommand(due.request), func(uint64, error) {})
	})
	machine.HandleMessage(context, machine.RoleReplica, c.handleReport)
	machine.HandleEvent(context, func(event machine.Committed) {
		for index := range event.Results {
			if closing := event.Results[index].Closing; closing != nil {
				delete(c.reports, string(closing.Request.PublicKey))
			}
		}
	})
}

// findClosing returns the zero value for an unknown key.
func findClosing(c *Context, publicKey []byte) state.Closing {
	vault, err := c.GetView().FindVaultByPublicKey(publicKey)
	if err == nil {
		return vault.Closing
	}
	if !errors.Is(err, ledger.ErrNotFound) {
		c.ReportFailure(err)
	}
	return state.Closing{}
}

func (c *collector) handleReport(_ machine.Peer, report *message.ClosingReport) {
	view, step, publicKey := c.GetView(), report.Step, string(report.Step.PublicKey)
	closing := findClosing(c.Context, step.PublicKey)
	if !closing.IsNextStep(&step) || closing.ChangeIndex >= view.GetSize() {
		return
	}
	if c.reports[publicKey] == nil {
		c.reports[publicKey] = new(quorum.SignatureCollector)
	}
	reports, digest := c.reports[publicKey], step.ComputeDigest(view.GetStatementScope())
	isValid := reports.AddSignature(view.GetAuthority(), struct{}{}, digest, report.Approval)
	advance := &record.AdvanceClosing{ClosingStep: step, Approvals: reports.ListApprovals(digest),
		IsRevoked: view.GetRegistry().FindTenantByKey(closing.Request.TenantKey).IsRevoked}
	if isValid && len(advance.Approvals) == record.ClockQuorum {
		delete(c.reports, publicKey)
		// The reopening deadline is derived from the step's time. Until the step is committed, the replicas report again.
		if stepTime, isKnown := c.EstimateMedianTime(); isKnown {
			c.CheckAndPropose(state.NewCommand(stepTime, advance), func(uint64, error) {})
		}
	}
}
