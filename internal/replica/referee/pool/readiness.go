package pool

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/plan"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	minViableDrawPercent = 50
	// blockingAbortCount is the number of sessions after which a create request fails.
	blockingAbortCount = 5
	// abortReportDuration exceeds the longest delay between two sessions of a vault.
	abortReportDuration = time.Minute
)

// abortStreak describes the aborted sessions of new keys since the term's last issued key.
type abortStreak struct {
	count int
	// The remaining fields describe the last abort that was at least the blockingAbortCount-th of its vault. Earlier ones
	// are common: one operator's crash can abort many sessions at once.
	reason      string
	expiry      time.Duration
	onlineCount int
}

func (p *monitor) recordAborts(event machine.Committed) {
	for _, result := range event.Results {
		if result.ClosedSession == nil {
			continue
		}
		switch body := result.Command.Body.(type) {
		case *record.Issue:
			p.aborts = abortStreak{}
		case *record.Abort:
			if result.Session.Generation > 0 { // A reshare also depends on its key's holders.
				continue
			}
			p.aborts.count++
			if result.Session.Attempt+1 >= blockingAbortCount {
				p.aborts = abortStreak{p.aborts.count, body.Reason, p.Now() + abortReportDuration, p.onlineCount}
			}
		}
	}
}

// addReadinessProblems reports why sessions that can open are unlikely to issue a key.
func (p *monitor) addReadinessProblems(replica *status.Replica) {
	// The sessions machine reports a pool without a committee, or with fewer online operators than the threshold.
	percent, err := plan.EstimateViableDrawPercent(p.registry, int(p.Genesis.Threshold))
	if err == nil && percent < minViableDrawPercent && p.onlineCount >= int(p.Genesis.Threshold) {
		replica.AddProblem(status.Blocking, "bring the offline operators back, or retire them and admit others",
			"about %d%% of the draws have %d online members, which a session needs", percent, p.Genesis.Threshold)
	}
	// Aborts say nothing about a pool to which operators have since returned.
	if p.aborts.count >= blockingAbortCount && p.Now() < p.aborts.expiry && p.onlineCount <= p.aborts.onlineCount {
		replica.AddProblem(status.Blocking, "ask the owners of those operators to run `keyforge operator status`; "+
			"this problem ends with the next issued key, or a minute after the last abort",
			"%d sessions in a row were aborted, because %s", p.aborts.count, p.aborts.reason)
	}
}

// classifyRefusals returns the severity if refusingCount online operators do not sign. It is status.Blocking if an
// average committee then has fewer than a threshold of holders that do.
func (p *monitor) classifyRefusals(refusingCount int) status.Severity {
	spareCount := int(p.Genesis.CommitteeSize - p.Genesis.Threshold)
	if refusingCount > spareCount && refusingCount*int(p.Genesis.CommitteeSize) > spareCount*p.onlineCount {
		return status.Blocking
	}
	return status.Degraded
}
