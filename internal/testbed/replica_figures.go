package testbed

import (
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/report"
)

const (
	leaderMetric = "keyforge_referee_leader"
	cpuMetric    = "process_cpu_seconds_total"
)

// replicaMetrics maps a telemetry address to the value of each series.
type replicaMetrics map[string]map[string]float64

// scrapeReplicas omits the replicas that do not answer, since a fault may have stopped them.
func scrapeReplicas(options Options) replicaMetrics {
	scraped := make(replicaMetrics)
	for _, address := range options.RefereeTelemetryAddresses {
		if metrics, err := localcluster.ScrapeMetrics(address); err != nil {
			options.Logger.Warn("the report omits a replica", "address", address, "error", err)
		} else {
			scraped[address] = metrics
		}
	}
	return scraped
}

// reportRemoteReplicas covers the replicas that had one process at both ends of the measurement.
func reportRemoteReplicas(output *report.Report, addresses []string, first, last replicaMetrics) {
	const startTimeMetric = "process_start_time_seconds"
	for _, address := range addresses {
		before, after := first[address], last[address]
		if before != nil && before[startTimeMetric] == after[startTimeMetric] {
			output.AddReplica(report.Replica{Name: address, IsLeader: after[leaderMetric] == 1,
				CPUPerKey: report.ComputeRatio(1000*(after[cpuMetric]-before[cpuMetric]), output.KeysIssued)})
		}
	}
}
