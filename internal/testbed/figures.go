package testbed

import (
	"math"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/audit"
	"github.com/fuller-keyforge/keyforge/internal/testbed/load"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/report"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// maxErrorKinds limits Report.Errors, whose messages may name their sessions.
const maxErrorKinds = 20

// The referee's metrics that the report uses.
const (
	accusationsMetric    = "keyforge_referee_accusations_total"
	justificationsMetric = "keyforge_referee_justifications_total"
	padsMetric           = "keyforge_referee_pad_justifications_total"
	encryptionsMetric    = "keyforge_referee_encrypted_justifications_total"
	abortsMetric         = "keyforge_referee_sessions_aborted_total"
	peakSessionsMetric   = "keyforge_referee_open_sessions_peak"
	appliedIndexMetric   = "keyforge_raft_applied_index"
	ledgerBytesMetric    = "keyforge_ledger_bytes"
)

// requestSummary accumulates the requests of a phase or of the whole run.
type requestSummary struct {
	latencies       []time.Duration
	tenantLatencies map[string][]time.Duration
	exclusions      audit.ExclusionCount
}

func (s *requestSummary) addRequest(request *load.Request, exclusions audit.ExclusionCount) {
	if s.tenantLatencies == nil {
		s.tenantLatencies = make(map[string][]time.Duration)
	}
	latency := request.Completed - request.Scheduled
	s.latencies = append(s.latencies, latency)
	s.tenantLatencies[request.Vault.Tenant] = append(s.tenantLatencies[request.Vault.Tenant], latency)
	s.exclusions.DrawnCount += exclusions.DrawnCount
	s.exclusions.ExcludedCount += exclusions.ExcludedCount
}

func (s *requestSummary) computeFigures() report.Phase {
	figures := report.Phase{Latency: report.ComputePercentiles(s.latencies),
		TenantLatencies:         make(map[string]report.Percentiles),
		HonestExclusionFraction: report.ComputeRatio(s.exclusions.ExcludedCount, s.exclusions.DrawnCount)}
	for tenant, latencies := range s.tenantLatencies {
		figures.TenantLatencies[tenant] = report.ComputePercentiles(latencies)
	}
	return figures
}

// reportLoad fills in the figures that follow from the requests. A request counts as issued only if
// the audit verified its key.
func (r *loadRun) reportLoad(isCheater func(operator, sessionID string) bool, outages audit.Outages) {
	var issued []*load.Request
	var total requestSummary
	byPhase := make([]requestSummary, len(r.scenario.Phases))
	for _, request := range r.result.Requests {
		entry := report.Request{Tenant: request.Vault.Tenant, ScheduledSeconds: request.Scheduled.Seconds()}
		switch key := request.Key; {
		case key == nil || r.owners[string(key.PublicKey)] == nil:
			r.report.KeysNotIssued++
			r.reportError(request.Err)
		case request.Completed < r.options.Warmup:
			continue
		default:
			start, end := r.recorder.GetStartTime().Add(request.Scheduled), r.recorder.GetStartTime().Add(request.Completed)
			exclusions := audit.CountExclusions(key, func(name string) bool { return !isCheater(name, key.SessionID) },
				func(name string) bool { return !outages.HasOutage(name, start, end) })
			total.addRequest(request, exclusions)
			byPhase[request.Phase].addRequest(request, exclusions)
			issued, entry.Latency = append(issued, request), new(report.ToMilliseconds(request.Completed-request.Scheduled))
		}
		r.report.Requests = append(r.report.Requests, entry)
	}
	figures := total.computeFigures()
	r.report.Latency, r.report.TenantLatencies, r.report.HonestExclusionFraction = figures.Latency,
		figures.TenantLatencies, figures.HonestExclusionFraction
	r.report.ReadLatency, r.report.ReadCount, r.report.FailedReadCount = report.ComputePercentiles(r.result.ReadLatencies),
		len(r.result.ReadLatencies), r.result.FailedReadCount
	r.report.HonestSeats = total.exclusions.DrawnCount
	r.reportRates(issued, byPhase)
	r.reportDepartures()
	r.reportSignatures(client.Schnorr, &r.report.SignatureFigures)
	r.reportSignatures(client.ECDSA, &r.report.ECDSA)
}

func (r *loadRun) reportError(err error) {
	if r.report.Errors == nil {
		r.report.Errors = make(map[string]int)
	}
	if err != nil && (len(r.report.Errors) < maxErrorKinds || r.report.Errors[err.Error()] > 0) {
		r.report.Errors[err.Error()]++
	}
}

// reportRates counts keys by the time of their arrival. A run's window extends to its last key, and a
// benchmark's ends with its last phase, as its CPU measurement does.
func (r *loadRun) reportRates(issued []*load.Request, byPhase []requestSummary) {
	var start, end time.Duration
	for index, phase := range r.scenario.Phases {
		start, end = max(end, r.options.Warmup), end+phase.Duration.ToDuration()
		figures := byPhase[index].computeFigures()
		figures.KeysPerHour = report.ComputeRatio(load.CountCompleted(issued, start, end), (end - start).Hours())
		figures.SaturationFraction = report.ComputeRatio(figures.KeysPerHour, r.result.SaturationRate*time.Hour.Seconds())
		r.report.Phases = append(r.report.Phases, figures)
	}
	for _, request := range issued {
		switch {
		case request.Completed >= end && r.options.isBenchmark():
			continue
		case request.Key.Disputed:
			r.report.Sessions.Disputed++
		default:
			r.report.Sessions.Unanimous++
		}
		r.report.KeysIssued++
		end = max(end, request.Completed)
	}
	r.report.KeysPerHour = report.ComputeRatio(r.report.KeysIssued, (end - r.options.Warmup).Hours())
}

// reportResources fills in the figures that follow from the samples at both ends of the measurement.
func reportResources(output *report.Report, c *localcluster.Cluster, first, last *localcluster.Sample) {
	getCPUPerKey := func(name string) float64 {
		return report.ComputeRatio(report.ToMilliseconds(last.UsageByNode[name].CPUTime-first.UsageByNode[name].CPUTime),
			output.KeysIssued)
	}
	add := func(a, b float64) float64 { return a + b }
	for _, node := range c.Nodes {
		if node.Role == cluster.RoleReferee {
			output.AddReplica(report.Replica{Name: node.Name, CPUPerKey: getCPUPerKey(node.Name),
				IsLeader: last.MetricsByNode[node.Name][leaderMetric] == 1})
		}
		megabytes := float64(last.UsageByNode[node.Name].PeakRSSBytes) / 1e6
		combineByRole(&output.CPUPerKey, node.Role, getCPUPerKey(node.Name), add)
		cpuTime := report.ToMilliseconds(last.UsageByNode[node.Name].CPUTime - first.UsageByNode[node.Name].CPUTime)
		combineByRole(&output.CPUPerSignature, node.Role,
			report.ComputeRatio(cpuTime, output.SignatureCount+output.ECDSA.SignatureCount), add)
		combineByRole(&output.PeakRSS, node.Role, megabytes, add)
		combineByRole(&output.PeakNodeRSS, node.Role, megabytes, math.Max)
		combineByRole(&output.PrivateNodeRSS, node.Role, float64(last.UsageByNode[node.Name].PrivateRSSBytes)/1e6, math.Max)
	}
	output.TestbedCPUPerKey = getCPUPerKey(localcluster.TestbedName)
	getIncrease := func(metric string) int { return int(last.MetricSums[metric] - first.MetricSums[metric]) }
	getGrowthPerKey := func(metric string) float64 {
		return report.ComputeRatio(last.MetricMaxima[metric]-first.MetricMaxima[metric], output.KeysIssued)
	}
	output.Accusations, output.Justifications = getIncrease(accusationsMetric), getIncrease(justificationsMetric)
	output.EncryptedFraction = report.ComputeRatio(float64(getIncrease(encryptionsMetric)),
		getIncrease(encryptionsMetric)+getIncrease(padsMetric))
	output.Sessions.Aborted, output.Sessions.PeakConcurrent = getIncrease(abortsMetric),
		int(last.MetricMaxima[peakSessionsMetric])
	output.RaftEntriesPerKey, output.LedgerBytesPerKey = getGrowthPerKey(appliedIndexMetric),
		getGrowthPerKey(ledgerBytesMetric)
}

func combineByRole(quantity *report.ByRole, role cluster.Role, value float64, combine func(a, b float64) float64) {
	field := &quantity.Operator
	switch role {
	case cluster.RoleReferee:
		field = &quantity.Referee
	case cluster.RoleCoordinator:
		field = &quantity.Coordinator
	case cluster.RoleWorker:
		field = &quantity.Worker
	}
	*field, quantity.Total = combine(*field, value), combine(quantity.Total, value)
}
