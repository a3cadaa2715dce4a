package cli

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/testbed"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/report"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/testbed/sweep"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

type sweepFlags struct {
	axes                   sweep.Axes
	workload               sweep.Workload
	outputPath             string
	shardIndex, shardCount int
}

func newSweepCommand() *cobra.Command {
	var flags sweepFlags
	cmd := &cobra.Command{
		Use:   "sweep --output FILE",
		Short: "Measure rate, latency and recovery over slow or silent operators, round trips and loads",
		Long: `Runs each point on a new cluster: a warm-up, the fault with the point's load, and a recovery.
The first value of each list is its base value. Without --grid, one list varies at a time.
The exit status is 1 if a request received no key or a promise was violated.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := flags.validateFlags(); err != nil {
				return command.WithExitStatus(command.ExitUsage, err)
			}
			output, err := os.Create(flags.outputPath)
			if err != nil {
				return command.NewUsageError("--output: %w", err)
			}
			return errors.Join(flags.runPoints(cmd, io.MultiWriter(output, cmd.OutOrStdout())), output.Close())
		},
	}
	set, axes, workload := cmd.Flags(), &flags.axes, &flags.workload
	set.StringVar(&flags.outputPath, "output", "", "write one tab-separated row per point to `FILE` (required)")
	set.StringSliceVar(&axes.Faults, "faults", []string{"slow", "silent"}, "what faulty operators do")
	set.IntSliceVar(&axes.FaultyCounts, "faulty-operators", []int{30, 0, 10, 60}, "numbers of faulty operators")
	set.IntSliceVar(&axes.Delays, "delays-ms", []int{700, 50, 3000}, "delays of slow operators")
	set.IntSliceVar(&axes.RoundTrips, "round-trips-ms", []int{0, 80, 200}, "round trips of all links")
	set.Float64SliceVar(&axes.Loads, "loads", []float64{0.5, 1, 2},
		"rates during the fault, as multiples of --capacity")
	set.BoolVar(&axes.IsGrid, "grid", false, "run every combination")
	set.IntVar(&flags.shardCount, "shards", 1, "number of runs among which the points are divided")
	set.IntVar(&flags.shardIndex, "shard", 0, "index of this run, from 0")
	set.IntVar(&workload.OperatorCount, "operators", cluster.DefaultOperatorCount, "number of operators")
	set.StringVar(&workload.Curve, "curve", "mixed", curveFlagUsage)
	set.Float64Var(&workload.Capacity, "capacity", 0,
		"keys per second of the healthy cluster (default: measured first)")
	set.DurationVar(&workload.WarmupDuration, "warmup", 2*time.Second, "length of the load before the fault")
	set.DurationVar(&workload.FaultDuration, "duration", 8*time.Second, "length of the fault")
	set.DurationVar(&workload.RecoveryDuration, "recovery", 7*time.Second, "length of the load after the fault")
	return cmd
}

func (f *sweepFlags) validateFlags() error {
	switch axes := &f.axes; {
	case f.outputPath == "":
		return errors.New("--output FILE is required")
	case f.shardIndex < 0 || f.shardIndex >= f.shardCount:
		return fmt.Errorf("--shard is %d, expected an index below --shards, which is %d", f.shardIndex, f.shardCount)
	case min(len(axes.Faults), len(axes.FaultyCounts), len(axes.Delays), len(axes.RoundTrips), len(axes.Loads)) == 0:
		return errors.New("--faults, --faulty-operators, --delays-ms, --round-trips-ms and --loads each need a value")
	}
	for _, point := range f.axes.ListPoints() {
		if point.Fault != sweep.Slow && point.Fault != sweep.Silent {
			return fmt.Errorf("--faults contains %q, expected slow or silent", point.Fault)
		}
		if point.Load <= 0 {
			return fmt.Errorf("--loads contains %v, expected a positive value", point.Load)
		}
		if err := f.workload.BuildScenario(point).Validate(); err != nil {
			return fmt.Errorf("the scenario of point %+v: %w", point, err)
		}
	}
	return nil
}

func (f *sweepFlags) runScenario(cmd *cobra.Command, s *scenario.Scenario) (*report.Report, error) {
	programs, err := localcluster.FindPrograms()
	if err = errors.Join(err, s.Validate()); err != nil {
		return nil, err
	}
	logger := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	options := testbed.Options{Logger: logger, Warmup: f.workload.WarmupDuration}
	return testbed.Run(cmd.Context(), s, localcluster.Options{Programs: programs}, options)
}

func (f *sweepFlags) runPoints(cmd *cobra.Command, output io.Writer) error {
	var violations []string
	if f.workload.Capacity == 0 {
		result, err := f.runScenario(cmd, f.workload.BuildCapacityScenario(honestConcurrencyPerCore*runtime.NumCPU()))
		if err != nil {
			return fmt.Errorf("measure the capacity: %w", err)
		}
		if result.KeysIssued == 0 {
			return fmt.Errorf("the healthy cluster issued no key in --duration %v", f.workload.FaultDuration)
		}
		f.workload.Capacity, violations = result.KeysPerHour/time.Hour.Seconds(), result.Violations
		cmd.PrintErrf("measured --capacity %.1f\n", f.workload.Capacity)
	}
	if _, err := fmt.Fprintln(output, sweep.Header); err != nil {
		return err
	}
	for index, point := range f.axes.ListPoints() {
		if index%f.shardCount != f.shardIndex {
			continue
		}
		s := f.workload.BuildScenario(point)
		result, err := f.runScenario(cmd, s)
		if err == nil {
			_, err = fmt.Fprintln(output, sweep.FormatRow(point, s, result))
		}
		if err != nil {
			return fmt.Errorf("point %+v: %w", point, err)
		}
		if result.KeysNotIssued > 0 {
			result.AddViolations(fmt.Sprint(result.KeysNotIssued, " requests received no key"))
		}
		for _, violation := range result.Violations {
			violations = append(violations, fmt.Sprintf("point %+v: %s", point, violation))
		}
	}
	return reportViolations(cmd, violations)
}
