package repair

import (
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/referee/status"
)

func (p *planner) addStatus(replica *status.Replica) {
	if count := p.report.BelowThresholdCount; count > 0 {
		replica.AddProblem(status.Degraded, "bring lost operators back with their key files",
			"%d keys have fewer than %d holders and cannot be reshared", count, p.Genesis.Threshold)
	}
	if count := p.report.RepairableCount; count > 0 {
		replica.AddProblem(status.Degraded, "repair is running; admit operators if it does not progress",
			"%d keys have fewer than %d live holders", count, p.Settings.MinLiveHolders)
	}
}

func (p *planner) addMetrics(query *machine.MetricsQuery) {
	query.AddSample("referee_keys_below_margin", "Keys below the repair margin that can be reshared.",
		p.report.RepairableCount)
	query.AddSample("referee_keys_below_threshold", "Keys with fewer holders than the threshold.",
		p.report.BelowThresholdCount)
}
