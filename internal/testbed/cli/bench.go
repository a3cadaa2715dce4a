package cli

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/report"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// Default outstanding creates per core. journal/testbed.md has the measurements.
const (
	honestConcurrencyPerCore = 8
	faultyConcurrencyPerCore = 1
)

// The load of --sign.
const (
	signingKeyCount           = 100
	signatureConcurrency      = 128
	ecdsaSignatureConcurrency = 32
)

// The load of --repair.
const (
	peakCreatesPerSecond = 4000.0 / 3600
	// settlingTime ends the warmup, so that the cluster is idle when the first creates are measured.
	settlingTime = 3 * time.Second
)

const curveFlagUsage = "ed25519, secp256k1, or mixed (70% secp256k1)"

type benchFlags struct {
	localFlags
	roundTrip                                    time.Duration
	departingCount                               int
	duration, warmup                             time.Duration
	curve, scheme                                string
	faultModes                                   []string
	operatorCount, coordinatorCount, concurrency int
	workerCount                                  int
	faultyMemberCount, faultyOperatorCount       int
	createsPerSecond, readsPerSecond             float64
	signaturesPerSecond                          float64
	isSigning                                    bool
	isReshare                                    bool
}

func newBenchCommand() *cobra.Command {
	var flags benchFlags
	cmd := &cobra.Command{
		Use:   "bench --report FILE",
		Short: "Measure a new cluster under load, then verify every key and share",
		Long: `Keeps a fixed number of creates outstanding, or sends them at a fixed rate, for fresh vaults of
four unevenly busy tenants.
The last line is: keys_per_hour=N p99_ms=N cpu_ms_per_key=N
With --sign it is: signatures_per_s=N p99_ms=N cpu_ms_per_signature=N
With --repair it is: reshares_per_s=N saturation_fraction=N full_redundancy_s=N p99_ms=N baseline_p99_ms=N`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			options, err := flags.buildOptions(cmd)
			if err != nil {
				return err
			}
			built, err := flags.buildScenario()
			if err != nil {
				return err
			}
			options.Warmup = flags.warmup
			return flags.runScenario(cmd, built, options)
		},
	}
	flags.registerFlags(cmd)
	set := cmd.Flags()
	set.DurationVar(&flags.duration, "duration", 30*time.Second, "length of the measurement")
	set.DurationVar(&flags.warmup, "warmup", 5*time.Second, "length of the load before the measurement")
	set.StringVar(&flags.curve, "curve", "ed25519", curveFlagUsage)
	set.StringVar(&flags.scheme, "scheme", client.Schnorr, "schnorr, or ecdsa, which makes every key secp256k1")
	set.IntVar(&flags.operatorCount, "operators", cluster.DefaultOperatorCount, "number of operators")
	set.IntVar(&flags.workerCount, "workers", 0, "number of separate workers, which the replicas get in turn")
	set.IntVar(&flags.coordinatorCount, "coordinators", 0, "number of coordinators (default: as in \"keyforge dev\")")
	set.IntVar(&flags.concurrency, "concurrency", 0, "number of outstanding creates (default: scaled to the cores)")
	set.Float64Var(&flags.createsPerSecond, "creates-per-second", 0, "rate of creates, instead of --concurrency")
	set.IntVar(&flags.faultyMemberCount, "faulty-per-committee", 0, "number of faulty members in every committee")
	set.IntVar(&flags.faultyOperatorCount, "faulty-operators", 0, "number of operators that are always faulty")
	set.StringSliceVar(&flags.faultModes, "fault-mode", []string{"silent"},
		fmt.Sprint("behaviors of equal parts of the faulty members: flood or ", cheat.ListUnprovableBehaviors()))
	set.Float64Var(&flags.readsPerSecond, "reads-per-second", 0, "rate of linearizable key reads beside the creates")
	set.BoolVar(&flags.isSigning, "sign", false, "measure only signatures, with keys that the warmup creates")
	set.Float64Var(&flags.signaturesPerSecond, "signatures-per-second", 0,
		"rate of signatures: with --sign instead of --concurrency, and otherwise beside the creates")
	set.BoolVar(&flags.isReshare, "reshare", false,
		"measure reshares of the keys that the first half of the warmup creates")
	set.IntVar(&flags.departingCount, "repair", 0, "after a warmup of creates and reshares, send 4,000 creates an "+
		"hour alone, and then for --duration while `N` operators at a time retire")
	set.DurationVar(&flags.roundTrip, "round-trip", 0, "delay that proxies add to every link's round trip")
	return cmd
}

// buildAdversaries divides the faulty members evenly among the behaviors. The first ones get the remainder.
func (f *benchFlags) buildAdversaries() (adversaries []scenario.Adversary, err error) {
	if f.faultyMemberCount != 0 && f.faultyOperatorCount != 0 {
		return nil, command.NewUsageError("--faulty-per-committee and --faulty-operators are mutually exclusive")
	}
	totalCount, modeCount := f.faultyMemberCount+f.faultyOperatorCount, len(f.faultModes)
	if totalCount != 0 && (modeCount == 0 || totalCount < modeCount) {
		return nil, command.NewUsageError("cannot divide %d faulty members among the %d behaviors of --fault-mode",
			totalCount, modeCount)
	}
	for index, mode := range f.faultModes {
		behavior, count := cheat.Behavior(mode), (totalCount+modeCount-1-index)/modeCount
		if mode == "flood" {
			behavior = cheat.AccusationFlood
		}
		switch choices := cheat.ListUnprovableBehaviors(); {
		case !slices.Contains(choices, behavior):
			return nil, command.NewUsageError("--fault-mode is %q, expected flood or any of %v", mode, choices)
		case count == 0:
		case f.faultyOperatorCount != 0 || !behavior.IsPerSession():
			adversaries = append(adversaries, scenario.Adversary{Behavior: behavior, Operators: count})
		default:
			adversaries = append(adversaries, scenario.Adversary{Behavior: behavior, PerCommittee: count})
		}
	}
	return adversaries, nil
}

// addSignatures sets the signatures of the only phase of s, and the keys that they need.
func (f *benchFlags) addSignatures(s *scenario.Scenario) {
	phase := &s.Phases[0]
	rate, concurrency := &phase.SignaturesPerSecond, &phase.SignatureConcurrency
	defaultConcurrency, countField := signatureConcurrency, "signatures"
	if f.scheme == client.ECDSA {
		s.Curves = map[string]float64{scenario.ECDSAKeys: 1}
		rate, concurrency = &phase.ECDSASignaturesPerSecond, &phase.ECDSASignatureConcurrency
		defaultConcurrency, countField = ecdsaSignatureConcurrency, "ecdsa.signatures"
	}
	*rate = f.signaturesPerSecond
	if !f.isSigning {
		return
	}
	if f.signaturesPerSecond == 0 {
		*concurrency = cmp.Or(f.concurrency, defaultConcurrency)
	}
	s.Name, phase.Concurrency, phase.Burst = report.SigningBenchmarkName, 0, signingKeyCount
	s.Expect[countField] = s.Expect["keys_issued"]
	delete(s.Expect, "keys_issued")
}

// addDepartures turns the only phase of s into the warmup. At most a third of the pool retires.
func (f *benchFlags) addDepartures(s *scenario.Scenario) {
	creates := s.Phases[0]
	creates.Duration = scenario.Seconds((f.warmup - settlingTime).Seconds() / 2)
	reshares := scenario.Phase{Duration: creates.Duration, ReshareConcurrency: creates.Concurrency}
	baseline := scenario.Phase{Duration: scenario.Seconds(f.duration.Seconds() / 2),
		CreatesPerSecond: cmp.Or(f.createsPerSecond, peakCreatesPerSecond)}
	repair := baseline
	repair.Duration *= 2
	repair.Departures = &scenario.Departures{Operators: f.departingCount, Count: f.operatorCount / 3 / f.departingCount}
	s.Phases = []scenario.Phase{creates, reshares, {Duration: scenario.Seconds(settlingTime.Seconds())}, baseline, repair}
}

func (f *benchFlags) buildScenario() (*scenario.Scenario, error) {
	adversaries, err := f.buildAdversaries()
	switch {
	case err != nil:
		return nil, err
	case f.departingCount != 0 && (f.isSigning || f.isReshare || f.warmup <= settlingTime):
		return nil, command.NewUsageError("--repair excludes --sign and --reshare, and needs a --warmup above %v",
			settlingTime)
	case f.createsPerSecond != 0 && f.departingCount == 0 && (f.concurrency != 0 || f.isReshare):
		return nil, command.NewUsageError("--creates-per-second excludes --concurrency and --reshare")
	case f.isSigning && (f.isReshare || f.createsPerSecond != 0):
		return nil, command.NewUsageError("--sign excludes --reshare and --creates-per-second")
	case f.scheme != client.Schnorr && f.scheme != client.ECDSA:
		return nil, command.NewUsageError("--scheme is %q, expected schnorr or ecdsa", f.scheme)
	case f.duration <= 0 || f.warmup <= 0:
		return nil, command.NewUsageError("--duration is %v and --warmup is %v, expected positive durations", f.duration,
			f.warmup)
	}
	s := scenario.NewBenchmark("bench", f.curve)
	s.Cluster.Operators, s.Cluster.Coordinators = f.operatorCount, f.coordinatorCount
	s.Cluster.Workers, s.Cluster.RoundTrip = f.workerCount, scenario.Milliseconds(report.ToMilliseconds(f.roundTrip))
	s.Expect = map[string]scenario.Range{"keys_issued": {Min: new(1.0)}, "keys_not_issued": {Max: new(0.0)},
		"reads_failed": {Max: new(0.0)}, "signatures_failed": {Max: new(0.0)}, "ecdsa.signatures_failed": {Max: new(0.0)}}
	concurrencyPerCore := honestConcurrencyPerCore
	if len(adversaries) > 0 {
		concurrencyPerCore, s.Adversaries = faultyConcurrencyPerCore, adversaries
	}
	s.Phases = []scenario.Phase{{Duration: scenario.Seconds((f.warmup + f.duration).Seconds()),
		Concurrency: cmp.Or(f.concurrency, concurrencyPerCore*runtime.NumCPU()), ReadsPerSecond: f.readsPerSecond,
		ReadZipf: 1.1}}
	if f.departingCount != 0 {
		f.addDepartures(s)
	} else if f.createsPerSecond != 0 {
		s.Phases[0].Concurrency, s.Phases[0].CreatesPerSecond = 0, f.createsPerSecond
	}
	f.addSignatures(s)
	if f.isReshare {
		creates, reshares := s.Phases[0], s.Phases[0]
		creates.Duration = scenario.Seconds(f.warmup.Seconds() / 2)
		reshares.Duration, reshares.Concurrency, reshares.ReshareConcurrency = reshares.Duration-creates.Duration, 0,
			creates.Concurrency
		s.Phases = []scenario.Phase{creates, reshares}
	}
	return s, command.WithExitStatus(command.ExitUsage, s.Validate())
}
