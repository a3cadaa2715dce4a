package dispatch

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

var (
	sessionsMetric = machine.NewMetric("referee_run_sessions_total", "Sessions that this replica's workers have run.")
	disputesMetric = machine.NewMetric("referee_disputes_total",
		"Those in which a member was sent dealings' bodies, or a dealer was asked to justify.")
	justificationsMetric = machine.NewMetric("referee_justifications_total", "Verified justifications.")
)

func recordStatistics(values machine.MetricValues, statistics message.RunnerStatistics) {
	values.RecordValue(sessionsMetric, statistics.Sessions)
	values.RecordValue(disputesMetric, statistics.Disputes)
	values.RecordValue(machine.AccusationsMetric, statistics.Accusations)
	values.RecordValue(justificationsMetric, statistics.Justifications)
}
