package cli

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/replicabench"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newBenchReplicasCommand() *cobra.Command {
	var options replicabench.Options
	cmd := &cobra.Command{
		Use:   "bench-replicas",
		Short: "Measure what a key costs each replica, with precomputed drafts",
		Long: `Runs five replicas with two threads each, whose workers answer every session with a precomputed draft.
The stores, the links, the witnesses, the outcome streams and the API are real, and the keys are unusable.
The last line is: keys_per_s=N p50_ms=N p99_ms=N failed=N max_cpu_ms_per_key=N max_loop_ms_per_key=N`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if options.Duration <= 0 || options.Concurrency <= 0 || options.CreatesPerSecond < 0 {
				return command.NewUsageError("--duration is %v, --concurrency is %d and --creates-per-second is %v, "+
					"expected positive values", options.Duration, options.Concurrency, options.CreatesPerSecond)
			}
			if options.WorkerCount < protocol.RefereeCount {
				return command.NewUsageError("--workers is %d, expected at least one per replica", options.WorkerCount)
			}
			if options.Cluster.Programs, err = localcluster.FindPrograms(); err != nil {
				return err
			}
			options.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			result, err := replicabench.Run(cmd.Context(), options)
			if err != nil {
				return err
			}
			return printReplicaCosts(cmd.OutOrStdout(), result)
		},
	}
	registerClusterFlags(cmd, &options.Cluster)
	set := cmd.Flags()
	set.DurationVar(&options.Duration, "duration", 15*time.Second, "length of the measurement")
	set.DurationVar(&options.Warmup, "warmup", 5*time.Second, "length of the load before the measurement")
	set.IntVar(&options.OperatorCount, "operators", cluster.DefaultOperatorCount, "number of operators")
	set.IntVar(&options.WorkerCount, "workers", protocol.RefereeCount, "number of workers, which the replicas get in turn")
	set.IntVar(&options.Concurrency, "concurrency", 512, "most outstanding creates")
	set.Float64Var(&options.CreatesPerSecond, "creates-per-second", 0, "mean rate of creates (default: no limit)")
	set.BoolVar(&options.IsDisputed, "disputed", false, "issue the records of committees with ten faulty members")
	set.BoolVar(&options.HasOwnCores, "pin", false, "give each replica two cores of its own, with taskset")
	return cmd
}

func printReplicaCosts(output io.Writer, result *replicabench.Result) error {
	if result.KeysPerSecond == 0 {
		return errors.New("no key was issued during the measurement")
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "per key\tcpu_ms\tloop_ms\tsent_kb\treceived_kb\tmessages\twrites\tallocated_kb\tallocations\t"+
		"peak_rss_mb")
	var maxCPU, maxLoop float64
	for _, cost := range result.Replicas {
		if cost.IsLeader {
			cost.Name += " (leader)"
		}
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.0f\t%.0f\t%.1f\t%.1f\t%.0f\t%.0f\t%.0f\n", cost.Name, cost.CPUMilliseconds,
			cost.LoopMilliseconds, cost.SentKB, cost.ReceivedKB, cost.Messages, cost.Writes, cost.AllocatedKB,
			cost.Allocations, cost.PeakRSSMB)
		maxCPU, maxLoop = max(maxCPU, cost.CPUMilliseconds), max(maxLoop, cost.LoopMilliseconds)
	}
	fmt.Fprintf(table, "keys_per_s=%.0f p50_ms=%.1f p99_ms=%.1f failed=%d max_cpu_ms_per_key=%.2f "+
		"max_loop_ms_per_key=%.2f\n", result.KeysPerSecond, result.Latency.P50, result.Latency.P99, result.FailureCount,
		maxCPU, maxLoop)
	return table.Flush()
}
