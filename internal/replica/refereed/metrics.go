package refereed

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
)

// collector exports ListMetrics. It describes nothing in advance, because the leader has more series.
type collector struct {
	node *referee.Node
	loop *eventloop.Real
}

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(output chan<- prometheus.Metric) {
	var metrics []machine.Sample
	var replica *status.Replica
	var busyTime time.Duration
	c.loop.Do(func() { metrics, replica, busyTime = c.node.ListMetrics(), c.node.GetStatus(), c.loop.GetBusyTime() })
	output <- prometheus.MustNewConstMetric(prometheus.NewDesc("keyforge_referee_loop_busy_seconds_total",
		"Time for which the replica's event loop has run callbacks.", nil, nil), prometheus.CounterValue, busyTime.Seconds())
	if replica != nil {
		collectProblems(output, replica.Problems)
	}
	for _, m := range metrics {
		valueType := prometheus.GaugeValue
		if machine.IsCounter(m.Name) {
			valueType = prometheus.CounterValue
		}
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("keyforge_"+m.Name, m.Help, nil, m.Labels), valueType,
			float64(m.Value))
	}
}

// collectProblems labels problems with their remedies, which are constants and so bound the number of series.
func collectProblems(output chan<- prometheus.Metric, problems []status.Problem) {
	levels := [...]string{status.Blocking: "blocking", status.Degraded: "degraded", status.Notice: "notice"}
	countByLabels := make(map[[2]string]float64)
	for _, level := range levels {
		countByLabels[[2]string{level}] = 0
	}
	for _, problem := range problems {
		countByLabels[[2]string{levels[problem.Severity], problem.Remedy}]++
	}
	description := prometheus.NewDesc("keyforge_referee_problems", "Problems in this replica's status.",
		[]string{"level", "remedy"}, nil)
	for labels, count := range countByLabels {
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, count, labels[:]...)
	}
}
