package cli

import (
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/internal/command"
	"github.com/fuller-keyforge/keyforge/internal/testbed/simulation"
)

func newSimulateCommand() *cobra.Command {
	var seedCount, firstSeed uint64
	var isVerbose bool
	cmd := &cobra.Command{
		Use:   "simulate [--seeds N] [--first-seed K] [--verbose]",
		Short: "Run seeded simulations of a whole cluster under faults, one per core",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if seedCount == 0 {
				return command.NewUsageError("--seeds is 0, expected at least 1")
			}
			if !isVerbose {
				return runSimulations(cmd, firstSeed, seedCount, nil)
			}
			if seedCount != 1 {
				return command.NewUsageError("--verbose needs --seeds 1, not %d", seedCount)
			}
			return runSimulations(cmd, firstSeed, seedCount, cmd.ErrOrStderr())
		},
	}
	cmd.Flags().Uint64Var(&seedCount, "seeds", 100, "run `N` consecutive seeds")
	cmd.Flags().Uint64Var(&firstSeed, "first-seed", 1, "start at seed `K`")
	cmd.Flags().BoolVar(&isVerbose, "verbose", false, "print the faults and the logs of all nodes (needs --seeds 1)")
	return cmd
}

// runSimulations prints each violation as it occurs, and the totals also after an interrupt.
func runSimulations(cmd *cobra.Command, firstSeed, seedCount uint64, logOutput io.Writer) error {
	var mutex sync.Mutex
	var summary simulation.Summary
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for offset := uint64(0); offset < seedCount && cmd.Context().Err() == nil; offset++ {
		workers.Go(func() error {
			result := simulation.RunSeed(firstSeed+offset, logOutput)
			mutex.Lock()
			defer mutex.Unlock()
			summary.AddResult(result)
			if result.Violation == nil {
				return nil
			}
			cmd.PrintErrf("violation: seed %d: %v\n", result.Seed, result.Violation)
			return fmt.Errorf("a promise was violated; replay it with --first-seed %d --seeds 1 --verbose", result.Seed)
		})
	}
	err := workers.Wait()
	fmt.Fprintf(cmd.OutOrStdout(), "seeds=%d violations=%d faults=%d messages=%d reads=%d keys=%d reshares=%d "+
		"disputed=%d aborted=%d ejected=%d shares_verified=%d signatures=%d partials=%d "+
		"relayed=%d delegated=%d abbreviated=%d max_convergence=%v\n",
		summary.SeedCount, summary.ViolationCount, summary.Faults, summary.Messages, summary.Reads, summary.Keys,
		summary.Reshares,
		summary.Disputed, summary.Aborted, summary.Verdicts, summary.Shares, summary.Signatures, summary.Partials,
		summary.Relayed, summary.Delegated,
		summary.Abbreviated,
		summary.MaxConvergenceTime.Round(time.Millisecond))
	if err != nil {
		return err
	}
	return cmd.Context().Err()
}
