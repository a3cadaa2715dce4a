package testbed

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/audit"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/history"
	"github.com/fuller-keyforge/keyforge/internal/testbed/load"
	"github.com/fuller-keyforge/keyforge/internal/testbed/report"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
)

const (
	// refereeTimeout is how long the referee may take to answer once no fault is active.
	refereeTimeout = time.Minute
	// auditTimeoutPerKey extends refereeTimeout for reading and verifying every key.
	auditTimeoutPerKey = 20 * time.Millisecond
)

// loadRun is the part of a run that needs only the client API.
type loadRun struct {
	scenario *scenario.Scenario
	options  Options
	clients  *clientSet
	recorder *history.Recorder
	driver   *load.Driver
	report   *report.Report

	administratorProfile string

	result     *load.Result
	departures []departure
	// keys and verdicts are the final state, which readFinalState reads.
	keys []*client.Key
	// owners maps the public key of each of keys to its tenant's auditor.
	owners   map[string]load.Service
	verdicts []client.Verdict
	// auditDeadline limits the latest readFinalState and its check together.
	auditDeadline time.Time
	// observedTimes maps an operator to when its verdict arrived. The observers write it.
	observedTimes map[string]time.Time
}

// newLoadRun starts the clock of the run.
func newLoadRun(
	s *scenario.Scenario, tenantProfiles []string, administratorProfile string, options Options,
) (*loadRun, error) {
	clients, err := openClients(tenantProfiles, administratorProfile, options.isBenchmark())
	if err != nil {
		return nil, err
	}
	for index := range clients.tenants {
		if s.NeedsEnrollment() {
			if err := enrollTenant(&clients.tenants[index], tenantProfiles[index]); err != nil {
				clients.closeAll()
				return nil, err
			}
		}
	}
	recorder := history.NewRecorder()
	return &loadRun{scenario: s, options: options, clients: clients, recorder: recorder,
		administratorProfile: administratorProfile,
		driver:               load.NewDriver(s, clients.tenants, recorder),
		report:               &report.Report{Name: s.Name, Seed: s.Seed, Injected: make(map[string]int)},
		observedTimes:        make(map[string]time.Time)}, nil
}

// startObservers follows the verdicts, and optionally probes each replica, until stop is called.
func (r *loadRun) startObservers(ctx context.Context, probeReplicas bool) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var observers sync.WaitGroup
	observers.Go(func() {
		// An error only ends the latency measurement: the audit reads the verdicts again.
		for verdict, err := range r.clients.administrator.WatchVerdicts(ctx, 0) {
			if err == nil {
				r.observedTimes[verdict.Operator] = time.Now()
				r.options.Logger.Info("operator ejected", "at", r.recorder.GetElapsed().Round(time.Millisecond), "operator",
					verdict.Operator, "offense", verdict.Offense)
			}
		}
	})
	if probeReplicas {
		for _, probe := range r.clients.probes {
			observers.Go(func() { r.driver.ProbeReplica(ctx, probe) })
		}
	}
	return func() {
		cancel()
		observers.Wait()
	}
}

func (r *loadRun) sendLoad(ctx context.Context, onPhasesEnd func()) {
	r.options.Logger.Info("sending load", "duration", r.scenario.GetDuration().ToDuration())
	departureErrs := make(chan error)
	go func() { departureErrs <- r.runDepartures(ctx) }()
	r.result = r.driver.Run(ctx, onPhasesEnd)
	if err := <-departureErrs; err != nil {
		r.report.AddViolations(err.Error())
	}
	r.options.Logger.Info("load drained", "at", r.recorder.GetElapsed().Round(time.Millisecond), "request_count",
		len(r.result.Requests))
}

// auditReferee reads back and verifies every key and verdict, and checks the history. It fails only
// for a local cause: a referee that does not answer is a violation.
func (r *loadRun) auditReferee(ctx context.Context) error {
	r.readFinalState(ctx)
	return r.checkFinalState(ctx)
}

// readFinalState replaces keys, owners and verdicts.
func (r *loadRun) readFinalState(ctx context.Context) {
	r.auditDeadline = time.Now().Add(refereeTimeout + time.Duration(len(r.result.Requests))*auditTimeoutPerKey)
	ctx, cancel := context.WithDeadline(ctx, r.auditDeadline)
	defer cancel()
	keysByTenant, problems := make([][]*client.Key, len(r.clients.auditors)), make([]error, len(r.clients.auditors))
	var listings sync.WaitGroup
	for index, auditor := range r.clients.auditors {
		listings.Go(func() { keysByTenant[index], problems[index] = r.driver.ReadAllKeys(ctx, auditor) })
	}
	listings.Wait()
	r.keys, r.owners = nil, make(map[string]load.Service)
	for index, keys := range keysByTenant {
		r.keys = append(r.keys, keys...)
		for _, key := range keys {
			r.owners[string(key.PublicKey)] = r.clients.auditors[index].Service
		}
	}
	var err error
	if r.verdicts, err = r.driver.ReadVerdicts(ctx, r.clients.administrator); err != nil {
		problems = append(problems, fmt.Errorf("list the verdicts: %w", err))
	}
	if err := errors.Join(problems...); err != nil {
		r.report.AddViolations("the final read failed: " + err.Error())
	}
}

func (r *loadRun) checkFinalState(parent context.Context) error {
	ctx, cancel := context.WithDeadline(parent, r.auditDeadline)
	defer cancel()
	r.report.AddViolations(history.Check(r.recorder.ListOperations())...)
	r.report.AddViolations(audit.CheckKeys(r.keys, int(r.clients.genesis.CommitteeSize),
		int(r.clients.genesis.Threshold))...)
	r.report.AddViolations(audit.CheckEvidence(ctx, r.clients.administrator, r.clients.checker, r.verdicts)...)
	if !r.options.isBenchmark() {
		r.report.AddViolations(audit.CheckLedger(ctx, r.clients.administrator, r.clients.checker,
			append(r.listFirstGenerations(), r.keys...), r.verdicts)...)
	}
	return errors.Join(parent.Err(), r.writeHistory())
}

// listFirstGenerations returns each key as it was issued, if a create or the final listing returned that.
func (r *loadRun) listFirstGenerations() []*client.Key {
	keys := slices.Clone(r.keys)
	for _, request := range r.result.Requests {
		keys = append(keys, request.Key)
	}
	keys = slices.DeleteFunc(keys, func(key *client.Key) bool { return key == nil || key.Generation > 0 })
	slices.SortFunc(keys, func(a, b *client.Key) int { return cmp.Compare(a.LedgerIndex, b.LedgerIndex) })
	return slices.CompactFunc(keys, func(a, b *client.Key) bool { return a.LedgerIndex == b.LedgerIndex })
}

func (r *loadRun) auditEjections(events []cheat.Event, outages audit.Outages) {
	result := (&audit.EjectionAudit{Keys: r.listFirstGenerations(), Verdicts: r.verdicts, ObservedTimes: r.observedTimes,
		Events: events, Outages: outages}).Run()
	r.report.AddViolations(result.Violations...)
	r.report.EjectedHonest, r.report.EjectedCheaters = result.EjectedHonestCount, result.EjectedCheaterCount
	r.report.CheatersNotEjected, r.report.EjectionLatency = len(result.NotEjected),
		report.ComputePercentiles(result.Latencies)
	r.report.QualifiedPoisonerKeys = result.QualifiedPoisonerKeyCount
}

func (r *loadRun) writeHistory() error {
	if r.options.HistoryPath == "" {
		return nil
	}
	file, err := os.Create(r.options.HistoryPath)
	if err != nil {
		return fmt.Errorf("write the history: %w", err)
	}
	buffer := bufio.NewWriter(file)
	encoder := json.NewEncoder(buffer)
	for _, operation := range r.recorder.ListOperations() {
		_ = encoder.Encode(operation) // Flush returns the first write error.
	}
	return errors.Join(buffer.Flush(), file.Close())
}
