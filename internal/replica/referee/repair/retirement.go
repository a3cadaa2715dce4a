package repair

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// retirementDelay is the time after a retirement in which no repair starts. One command commits its retirements one
	// by one, and a key that is reshared in between would need another reshare.
	retirementDelay = 2 * time.Second
	// retirementFailoverDelay replaces it on a new leader, which the command has yet to find. It runs from the record's
	// time, so that repeated elections do not postpone repairs further.
	retirementFailoverDelay = 10 * time.Second
)

func isRetirement(body record.Body) (result bool) {
	if signed, isAction := body.(*record.SignedAction); isAction {
		_, result = signed.Action.(*record.Retire)
	}
	return result
}

// resumeRetirementDelay applies if the last record that operators retain is a retirement.
func (p *planner) resumeRetirementDelay(machine.TermStarted) {
	view := p.GetView()
	if view.GetRetentionEndIndex() == 0 {
		return
	}
	last, err := view.GetRecord(view.GetRetentionEndIndex() - 1)
	if err != nil {
		p.ReportFailure(err)
	} else if age := p.WallClock().Sub(last.Time.ToTime()); isRetirement(last.Body) && age >= 0 {
		p.nextStartTime = p.Now() + retirementFailoverDelay - age
	}
}
