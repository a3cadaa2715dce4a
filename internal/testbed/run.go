// Package testbed runs a scenario against a cluster, audits the cluster and reports the result.
package testbed

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/fault"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/report"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
)

// Options configures a run.
type Options struct {
	Logger *slog.Logger
	// HistoryPath, if set, receives every client operation as one line of JSON.
	HistoryPath string
	// Warmup, if positive, makes the run a benchmark. The measurement then starts after Warmup and
	// ends with the last phase, clients verify keys afterwards, and the ledger is not exported.
	Warmup time.Duration
	// RefereeTelemetryAddresses lets RunRemote report the CPU time of each replica.
	RefereeTelemetryAddresses []string
}

func (o *Options) isBenchmark() bool { return o.Warmup > 0 }

// Run runs the scenario on a new local cluster. A broken promise is not an error: the report lists it.
func Run(
	ctx context.Context, s *scenario.Scenario, clusterOptions localcluster.Options, options Options,
) (*report.Report, error) {
	options.Logger.Info("starting the cluster", "operator_count", s.Cluster.Operators)
	startTime := time.Now()
	c, err := localcluster.Start(ctx, s, clusterOptions)
	if err != nil {
		return nil, err
	}
	startupSeconds := time.Since(startTime).Seconds()
	result, err := runOnCluster(ctx, s, c, options)
	if err = errors.Join(err, c.Stop()); err != nil {
		return nil, err
	}
	result.StartupSeconds = startupSeconds
	return result, result.CheckExpectations(s.Expect)
}

// runOnCluster runs the load, the cheats and the faults of the scenario from which c was started,
// and audits c.
func runOnCluster(
	ctx context.Context, s *scenario.Scenario, c *localcluster.Cluster, options Options,
) (*report.Report, error) {
	run, err := newLoadRun(s, c.ListTenantProfiles(), c.GetProfilePath(), options)
	if err != nil {
		return nil, err
	}
	defer run.clients.closeAll()
	if err := c.UpdatePlan(func(plan *cheat.Plan) { plan.StartTime = run.recorder.GetStartTime() }); err != nil {
		return nil, err
	}
	injector := fault.Start(ctx, c, s, run.recorder, options.Logger)
	stopObservers := run.startObservers(ctx, len(s.ListFaults()) > 0)
	defer stopObservers()
	firstSample, lastSample := sampleLoad(ctx, run, c.TakeSample, injector.EndTimedFaults)
	faults, err := injector.Finish()
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	audit := localAudit{loadRun: run, cluster: c, faults: faults}
	if err := audit.auditCluster(ctx, stopObservers); err != nil {
		return nil, err
	}
	reportResources(run.report, c, firstSample, lastSample)
	return run.report, nil
}

// sampleLoad sends the load, and calls takeSample at both ends of the measurement.
func sampleLoad[T any](ctx context.Context, run *loadRun, takeSample func() T, onPhasesEnd func()) (first, last T) {
	firstSamples := make(chan T, 1)
	go func() {
		run.recorder.SleepUntil(ctx, run.options.Warmup)
		firstSamples <- takeSample()
	}()
	run.sendLoad(ctx, func() {
		onPhasesEnd()
		if run.options.isBenchmark() {
			last = takeSample()
		}
	})
	if !run.options.isBenchmark() {
		last = takeSample()
	}
	return <-firstSamples, last
}

// RunRemote runs the load of the scenario against a running cluster, as the tenants of the profiles,
// and checks everything that a client can see. The first profile must have administrator rights.
// The scenario's cluster, adversaries and faults do not apply, and any new verdict is a violation.
func RunRemote(ctx context.Context, s *scenario.Scenario, profiles []string, options Options) (*report.Report, error) {
	run, err := newLoadRun(s, profiles, profiles[0], options)
	if err != nil {
		return nil, err
	}
	defer run.clients.closeAll()
	listContext, cancel := context.WithTimeout(ctx, refereeTimeout)
	defer cancel()
	earlierVerdicts, err := run.driver.ReadVerdicts(listContext, run.clients.administrator)
	if err != nil {
		return nil, err
	}
	stopObservers := run.startObservers(ctx, true)
	firstSample, lastSample := sampleLoad(ctx, run, func() replicaMetrics { return scrapeReplicas(options) }, func() {})
	stopObservers()
	if err := run.auditReferee(ctx); err != nil {
		return nil, err
	}
	run.verdicts = run.verdicts[min(len(earlierVerdicts), len(run.verdicts)):]
	run.auditEjections(nil, nil)
	run.reportLoad(func(string, string) bool { return false }, nil)
	reportRemoteReplicas(run.report, options.RefereeTelemetryAddresses, firstSample, lastSample)
	return run.report, run.report.CheckExpectations(s.Expect)
}
