package cli

import (
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/internal/testbed/simulation"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newSimulateCommand() *cobra.Command {
	var seedCount, firstSeed uint64
	var isVerbose bool
	var options simulation.Options
	cmd := &cobra.Command{
		Use:   "simulate [--seeds N] [--first-seed K] [--lying-replica] [--disaster | --fork] [--verbose]",
		Short: "Run seeded simulations of a whole cluster under faults, one per core",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if seedCount == 0 {
				return command.NewUsageError("--seeds is 0, expected at least 1")
			}
			if isVerbose && seedCount != 1 {
				return command.NewUsageError("--verbose needs --seeds 1, not %d", seedCount)
			}
			if isVerbose {
				options.LogOutput = cmd.ErrOrStderr()
			}
			return runSimulations(cmd, firstSeed, seedCount, options)
		},
	}
	cmd.Flags().Uint64Var(&seedCount, "seeds", 100, "run `N` consecutive seeds")
	cmd.Flags().Uint64Var(&firstSeed, "first-seed", 1, "start at seed `K`")
	cmd.Flags().BoolVar(&isVerbose, "verbose", false, "print the faults and the logs of all nodes (needs --seeds 1)")
	cmd.Flags().BoolVar(&options.HasLyingReplica, "lying-replica", false, "give every seed a lying replica")
	cmd.Flags().BoolVar(&options.HasDisaster, "disaster", false, "give every seed a loss of the replicas' disks")
	cmd.Flags().BoolVar(&options.HasFork, "fork", false, "end every seed with a fork by a lying replica")
	cmd.Flags().BoolVar(&options.HasPruning, "pruning", false, "prune superseded generations in every seed")
	cmd.Flags().BoolVar(&options.HasWorkers, "separate-workers", false, "give replicas separate workers in every seed")
	cmd.Flags().BoolVar(&options.HasPoolChange, "pool-change", false,
		"give every seed a long outage, a growth or a replacement of the pool")
	cmd.MarkFlagsMutuallyExclusive("disaster", "fork")
	return cmd
}

// runSimulations prints each violation as it occurs, and the totals also after an interrupt.
func runSimulations(cmd *cobra.Command, firstSeed, seedCount uint64, options simulation.Options) error {
	var mutex sync.Mutex
	var summary simulation.Summary
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for offset := uint64(0); offset < seedCount && cmd.Context().Err() == nil; offset++ {
		workers.Go(func() error {
			result := simulation.RunSeed(firstSeed+offset, options)
			mutex.Lock()
			defer mutex.Unlock()
			summary.AddResult(result)
			if result.Violation == nil {
				return nil
			}
			cmd.PrintErrf("violation: seed %d: %v\n", result.Seed, result.Violation)
			return fmt.Errorf("a promise was violated; replay it with the same flags and --first-seed %d --seeds 1 --verbose",
				result.Seed)
		})
	}
	err := workers.Wait()
	fmt.Fprintf(cmd.OutOrStdout(), "seeds=%d violations=%d faults=%d messages=%d reads=%d keys=%d reshares=%d "+
		"disputed=%d aborted=%d ejected=%d shares_verified=%d signatures=%d ecdsa=%d partials=%d "+
		"pads=%d relayed=%d delegated=%d abbreviated=%d recoveries=%d erasures=%d authority_changes=%d attacks=%d "+
		"actions=%d retirements=%d outputs=%d lying_replicas=%d lying_witnesses=%d disasters=%d repeated_disasters=%d "+
		"restores=%d refusals=%d forged_markers=%d returns=%d rollbacks=%d detachments=%d last_resorts=%d "+
		"rescued_keys=%d forks=%d relayed_outcomes=%d relayed_segments=%d pruned=%d pool_changes=%d "+
		"emptied_rollbacks=%d upgrade_rollbacks=%d store_returns=%d max_convergence=%v\n",
		summary.SeedCount, summary.ViolationCount, summary.Faults, summary.Messages, summary.Reads, summary.Keys,
		summary.Reshares,
		summary.Disputed, summary.Aborted, summary.Verdicts, summary.Shares, summary.Signatures,
		summary.ECDSASignatures, summary.Partials,
		summary.Pads, summary.Relayed, summary.Delegated,
		summary.Abbreviated, summary.Recoveries, summary.Erasures, summary.AuthorityChanges, summary.Attacks,
		summary.Actions, summary.Retirements, summary.Outputs, summary.LyingReplicas, summary.LyingWitnesses,
		summary.Disasters, summary.RepeatedDisasters, summary.Restores, summary.Refusals, summary.ForgedMarkers,
		summary.Returns, summary.Rollbacks, summary.Detachments, summary.LastResorts, summary.RescuedKeys, summary.Forks,
		summary.RelayedOutcomes, summary.RelayedSegments, summary.PrunedEntries, summary.PoolChanges,
		summary.EmptiedRollbacks, summary.UpgradeRollbacks, summary.StoreReturns,
		summary.MaxConvergenceTime.Round(time.Millisecond))
	if err != nil {
		return err
	}
	return cmd.Context().Err()
}
