package cli

import (
	"cmp"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/cluster"
	"github.com/fuller-keyforge/keyforge/internal/command"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
)

// Default outstanding creates per core. journal/testbed.md has the measurements.
const (
	honestConcurrencyPerCore = 8
	faultyConcurrencyPerCore = 1
)

var behaviorByFaultMode = map[string]cheat.Behavior{"silent": cheat.Silent, "flood": cheat.AccusationFlood}

type benchFlags struct {
	localFlags
	duration, warmup                                         time.Duration
	curve, faultMode                                         string
	operatorCount, coordinatorCount, concurrency, faultCount int
	readsPerSecond                                           float64
	isReshare                                                bool
}

func newBenchCommand() *cobra.Command {
	var flags benchFlags
	cmd := &cobra.Command{
		Use:   "bench --report FILE",
		Short: "Measure a new cluster at saturation, then verify every key and share",
		Long: `Keeps a fixed number of creates outstanding, for fresh vaults of four unevenly busy tenants.
The last line is: keys_per_hour=N p99_ms=N cpu_ms_per_key=N`,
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
	set.StringVar(&flags.curve, "curve", "ed25519", "ed25519 or secp256k1")
	set.IntVar(&flags.operatorCount, "operators", cluster.DefaultOperatorCount, "number of operators")
	set.IntVar(&flags.coordinatorCount, "coordinators", 0, "number of coordinators (default: as in \"keyforge dev\")")
	set.IntVar(&flags.concurrency, "concurrency", 0, "number of outstanding creates (default: scaled to the cores)")
	set.IntVar(&flags.faultCount, "faulty-per-committee", 0, "number of faulty members in every committee")
	set.StringVar(&flags.faultMode, "fault-mode", "silent", "what faulty members do: silent, or flood (accuse every honest dealer)")
	set.Float64Var(&flags.readsPerSecond, "reads-per-second", 0, "rate of linearizable key reads beside the creates")
	set.BoolVar(&flags.isReshare, "reshare", false, "measure reshares of the keys that the first half of the warmup creates")
	return cmd
}

func (f *benchFlags) buildScenario() (*scenario.Scenario, error) {
	behavior, isKnown := behaviorByFaultMode[f.faultMode]
	switch {
	case !isKnown:
		return nil, command.NewUsageError("--fault-mode is %q, expected silent or flood", f.faultMode)
	case f.duration <= 0 || f.warmup <= 0:
		return nil, command.NewUsageError("--duration is %v and --warmup is %v, expected positive durations", f.duration, f.warmup)
	}
	s := scenario.NewDefault()
	s.Name, s.Curves, s.Tenants = "bench", map[string]float64{f.curve: 1}, scenario.Tenants{Count: 4, Zipf: 1.2}
	s.Cluster.Operators, s.Cluster.Coordinators = f.operatorCount, f.coordinatorCount
	s.Expect = map[string]scenario.Range{"keys_issued": {Min: new(1.0)}, "keys_not_issued": {Max: new(0.0)}, "reads_failed": {Max: new(0.0)}}
	concurrencyPerCore := honestConcurrencyPerCore
	if f.faultCount != 0 {
		concurrencyPerCore, s.Adversaries = faultyConcurrencyPerCore, []scenario.Adversary{{Behavior: behavior, PerCommittee: f.faultCount}}
	}
	s.Phases = []scenario.Phase{{Duration: scenario.Seconds((f.warmup + f.duration).Seconds()),
		Concurrency: cmp.Or(f.concurrency, concurrencyPerCore*runtime.NumCPU()), ReadsPerSecond: f.readsPerSecond, ReadZipf: 1.1}}
	if f.isReshare {
		creates, reshares := s.Phases[0], s.Phases[0]
		creates.Duration = scenario.Seconds(f.warmup.Seconds() / 2)
		reshares.Duration, reshares.Concurrency, reshares.ReshareConcurrency = reshares.Duration-creates.Duration, 0, creates.Concurrency
		s.Phases = []scenario.Phase{creates, reshares}
	}
	return s, command.WithExitStatus(command.ExitUsage, s.Validate())
}
