package dispatch

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

var (
	sessionsMetric = machine.NewMetric("referee_run_sessions_total", "Sessions that this replica's workers have run.")
	disputesMetric = machine.NewMetric("referee_disputes_total",
		"Those in which a member was sent dealings' bodies, or a dealer was asked to justify.")
	restartsMetric = machine.NewMetric("referee_restarted_sessions_total",
		"Sessions that a lost worker did not finish.")
	justificationsMetric = machine.NewMetric("referee_justifications_total", "Verified justifications.")
)

func recordStatistics(recordValue func(*machine.Metric, uint64), statistics message.RunnerStatistics) {
	recordValue(sessionsMetric, statistics.Sessions)
	recordValue(disputesMetric, statistics.Disputes)
	recordValue(machine.AccusationsMetric, statistics.Accusations)
	recordValue(justificationsMetric, statistics.Justifications)
}
