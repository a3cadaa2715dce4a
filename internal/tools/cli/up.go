package cli

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// waitReportInterval is how often "up" says what its nodes are waiting for.
const waitReportInterval = 10 * time.Second

func newUpCommand() *cobra.Command {
	var noRestart bool
	cmd := &cobra.Command{
		Use:   "up BUNDLE",
		Short: "Run all nodes of one machine",
		Long: `Run each node of a bundle from "keyforge init" as its own process, until SIGINT or SIGTERM.
Machines may start in any order. A line starting with "ready" appears once all nodes of this
machine are ready. A node that exits is restarted. Logs are in BUNDLE/ROLEs/NAME/node.log.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			c, err := cluster.OpenBundle(arguments[0])
			if err != nil {
				return err
			}
			defer c.Close()
			ctx := cmd.Context()
			return ignoreInterrupt(ctx, superviseNodes(ctx, c, func(supervisor *cluster.Supervisor) error {
				var reporter sync.WaitGroup
				defer reporter.Wait()
				reporter.Go(func() { reportReadiness(cmd, c, supervisor) })
				supervisor.WatchAll(ctx, !noRestart, func(err error) { cmd.PrintErrln(err) })
				return nil
			}))
		},
	}
	cmd.Flags().BoolVar(&noRestart, "no-restart", false, "do not restart a node that exits")
	return cmd
}

// reportReadiness prints why nodes are not ready until they all are, or until an interrupt.
func reportReadiness(cmd *cobra.Command, c *cluster.Cluster, supervisor *cluster.Supervisor) {
	for {
		ctx, cancel := context.WithTimeout(cmd.Context(), waitReportInterval)
		err := supervisor.WaitUntilReady(ctx, c.Nodes)
		if err != nil {
			<-ctx.Done()
		}
		cancel()
		switch {
		case cmd.Context().Err() != nil:
			return
		case err == nil:
			fmt.Fprintln(cmd.OutOrStdout(), "ready:", describeNodes(c))
			return
		}
		cmd.PrintErrln("waiting:", err)
	}
}
