package testbed

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/load"
	"github.com/fuller-keyforge/keyforge/internal/testbed/report"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
)

const departurePollInterval = 100 * time.Millisecond

// departure is the retirement of some operators in one action. Times are those of the recorder.
type departure struct {
	// start precedes the submission. At end, no key names one of the operators.
	start, firstReshare, end time.Duration
	reshareCount             uint64
}

// runDepartures retires the operators of each phase. It returns once their keys have moved, or at the drain timeout.
func (r *loadRun) runDepartures(ctx context.Context) error {
	ctx, cancel := context.WithDeadline(ctx,
		r.recorder.GetStartTime().Add((r.scenario.GetDuration() + r.scenario.DrainTimeout).ToDuration()))
	defer cancel()
	random := rand.New(rand.NewPCG(r.scenario.Seed, 0))
	var start, end time.Duration
	for _, phase := range r.scenario.Phases {
		start, end = end, end+phase.Duration.ToDuration()
		if phase.Departures == nil || !r.recorder.SleepUntil(ctx, start) {
			continue
		}
		for count := 0; count == 0 || count < phase.Departures.Count && r.recorder.GetElapsed() < end; count++ {
			finished, err := r.runDeparture(ctx, phase.Departures, random)
			if err != nil {
				return fmt.Errorf("departure %d: %w", len(r.departures)+1, err)
			}
			r.departures = append(r.departures, finished)
			r.options.Logger.Info("full redundancy", "after", (finished.end - finished.start).Round(time.Millisecond),
				"reshare_count", finished.reshareCount)
		}
	}
	return nil
}

func (r *loadRun) runDeparture(
	ctx context.Context, planned *scenario.Departures, random *rand.Rand,
) (d departure, err error) {
	before, err := r.clients.administrator.GetStatus(ctx)
	if err != nil {
		return d, err
	}
	var names []string
	for _, operator := range before.GetOperators() {
		if operator.GetState() == keyforgev1.OperatorState_OPERATOR_STATE_ONLINE {
			names = append(names, operator.GetName())
		}
	}
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names, d.start = names[:min(planned.Operators, len(names))], r.recorder.GetElapsed()
	if err := r.submitAction(ctx, record.NewRetirement(names, planned.IsImmediate)); err != nil {
		return d, err
	}
	var remaining *keyforgev1.RepairProgress
	for r.recorder.SleepUntil(ctx, r.recorder.GetElapsed()+departurePollInterval) {
		status, err := r.clients.administrator.GetStatus(ctx)
		if err != nil || !status.GetServing() { // Only the leader knows the repairs.
			continue
		}
		d.reshareCount, d.end = status.GetReshareCount()-before.GetReshareCount(), r.recorder.GetElapsed()
		if d.firstReshare == 0 && d.reshareCount > 0 {
			d.firstReshare = d.end
		}
		index := slices.IndexFunc(status.GetRepairs(), func(repair *keyforgev1.RepairProgress) bool {
			return slices.Contains(names, repair.GetOperator())
		})
		if index < 0 {
			return d, nil
		}
		remaining = status.GetRepairs()[index]
	}
	return d, fmt.Errorf("%d keys still name operator %q: %w", remaining.GetRemainingKeyCount(), remaining.GetOperator(),
		ctx.Err())
}

// submitAction requires that the administrator's profile holds a quorum.
func (r *loadRun) submitAction(ctx context.Context, action record.Action) error {
	settings, err := config.LoadProfile(r.administratorProfile)
	if err != nil {
		return err
	}
	key, err := identity.KeyReader{}.OpenIdentityKey(settings.PrivateKey)
	if err != nil {
		return err
	}
	signed := &record.SignedAction{Action: action, Expiry: record.NewTimestamp(time.Now().Add(time.Hour))}
	cryptorand.Read(signed.Nonce[:])
	change := administration.NewAction(signed)
	if err := administration.NewProposal(r.clients.genesis, []*administration.Change{change}).Approve(key); err != nil {
		return err
	}
	_, err = r.clients.administrator.SubmitAdminAction(ctx, change.Encode())
	return err
}

// computeReshareRate returns the keys per second in the last two thirds of the last closed loop of reshares, or 0.
func (r *loadRun) computeReshareRate() (rate float64) {
	var end time.Duration
	for _, phase := range r.scenario.Phases {
		window := phase.Duration.ToDuration() * 2 / 3
		if end += phase.Duration.ToDuration(); phase.ReshareConcurrency > 0 {
			rate = float64(load.CountCompleted(r.result.Requests, end-window, end)) / window.Seconds()
		}
	}
	return rate
}

// reportDepartures compares the creates during the departures with the others, after the warmup.
func (r *loadRun) reportDepartures() {
	if len(r.departures) == 0 {
		return
	}
	figures := &report.Repair{DepartureCount: len(r.departures)}
	var duration time.Duration
	for _, d := range r.departures {
		figures.ReshareCount, duration = figures.ReshareCount+d.reshareCount, duration+d.end-d.start
		figures.FullRedundancySeconds = max(figures.FullRedundancySeconds, (d.end - d.start).Seconds())
		figures.FirstReshareSeconds = max(figures.FirstReshareSeconds, (d.firstReshare - d.start).Seconds())
	}
	figures.ResharesPerSecond = report.ComputeRatio(figures.ReshareCount, duration.Seconds())
	figures.SaturationFraction = report.ComputeRatio(figures.ResharesPerSecond, r.computeReshareRate())
	var during, before []time.Duration
	for _, request := range r.result.Requests {
		switch latency, phase := request.Completed-request.Scheduled, &r.scenario.Phases[request.Phase]; {
		case request.Key == nil || phase.Concurrency+phase.ReshareConcurrency > 0:
		case request.Scheduled >= r.options.Warmup && request.Completed < r.departures[0].start:
			before = append(before, latency)
		case slices.ContainsFunc(r.departures, func(d departure) bool {
			return d.start <= request.Scheduled && request.Scheduled < d.end
		}):
			during = append(during, latency)
		}
	}
	figures.CreateCount, figures.Latency = len(during), report.ComputePercentiles(during)
	figures.BaselineLatency, r.report.Repair = report.ComputePercentiles(before), figures
}
