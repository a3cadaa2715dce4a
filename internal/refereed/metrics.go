package refereed

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/referee"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
)

// collector exports ListMetrics. It describes nothing in advance, because the leader has more series.
type collector struct {
	node *referee.Node
	loop *eventloop.Real
}

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(output chan<- prometheus.Metric) {
	var metrics []machine.Sample
	c.loop.Do(func() { metrics = c.node.ListMetrics() })
	for _, m := range metrics {
		valueType := prometheus.GaugeValue
		if machine.IsCounter(m.Name) {
			valueType = prometheus.CounterValue
		}
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("keyforge_"+m.Name, m.Help, nil, nil), valueType,
			float64(m.Value))
	}
}
