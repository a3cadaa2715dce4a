package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

const localReadinessTimeout = 3 * time.Minute

func newDevCommand() *cobra.Command {
	var directory string
	var spec cluster.Spec
	cmd := &cobra.Command{
		Use:   "dev --dir DIR",
		Short: "Run a development cluster on this machine",
		Long: `Run every node as its own process on free loopback ports, until SIGINT or SIGTERM.
A node that exits is not restarted; DIR/cluster.json has the command that restarts it.

The first run creates the cluster in DIR, and later runs resume it, and upgrade one of an earlier
release. DIR holds the secrets of every party, so its keys must never protect anything of value.`,
		Example: "  keyforge dev --dir /tmp/cluster --operators 40\n  keyforge key create vault-1 --profile " +
			"/tmp/cluster/client.toml\n" +
			"  keyforge referee backup --output /tmp/archive --follow --profile /tmp/cluster/client.toml",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if directory == "" {
				return command.NewUsageError("--dir is required")
			}
			c, err := openOrCreateCluster(cmd, directory, spec)
			if err != nil {
				return err
			}
			defer c.Close()
			err = runLocalCluster(cmd, c, func(supervisor *cluster.Supervisor) error {
				fmt.Fprintf(cmd.OutOrStdout(), "ready: %s; profile %s\n", describeNodes(c), c.GetProfilePath())
				cmd.PrintErrf("to keep a backup, run: keyforge referee backup --output %s --follow --profile %s\n",
					filepath.Join(c.Directory, "archive"), c.GetProfilePath())
				supervisor.WatchAll(cmd.Context(), false, func(err error) { cmd.PrintErrln(err) })
				return nil
			})
			return ignoreInterrupt(cmd.Context(), err)
		},
	}
	cmd.Flags().StringVar(&directory, "dir", "", "directory of the cluster (required)")
	cmd.Flags().IntVar(&spec.OperatorCount, "operators", cluster.DefaultOperatorCount, "number of operators")
	cmd.Flags().IntVar(&spec.FailureDomainCount, "failure-domains", cluster.DefaultFailureDomainCount,
		"number of failure domains")
	cmd.Flags().IntVar(&spec.CoordinatorCount, "coordinators", 0,
		"number of coordinators (default: at least 2, by pool size and cores)")
	cmd.Flags().IntVar(&spec.FirstPort, "first-port", 0,
		"use the lowest free ports from this one on, 1024 to 10239 (default: random ports from 10240 to 16383)")
	cmd.Flags().IntVar(&spec.TenantCount, "tenants", 0,
		"number of tenants besides the administrator, with profiles in DIR/clients")
	return cmd
}

func openOrCreateCluster(cmd *cobra.Command, directory string, spec cluster.Spec) (*cluster.Cluster, error) {
	if !cluster.ContainsCluster(directory) {
		if spec.OperatorCount < cluster.DefaultCommitteeSize {
			return nil, fmt.Errorf("--operators is %d, and a committee needs %d", spec.OperatorCount,
				cluster.DefaultCommitteeSize)
		}
		if spec.FailureDomainCount < 1 {
			return nil, fmt.Errorf("--failure-domains is %d, expected at least 1", spec.FailureDomainCount)
		}
		c, err := cluster.Create(directory, spec)
		if err == nil && c.Genesis.AcceptFailureDomainRisk {
			cmd.PrintErrf("warning: with --failure-domains %d, losing one domain can make keys unusable\n",
				spec.FailureDomainCount)
		}
		return c, err
	}
	c, err := cluster.Open(directory)
	if err == nil && cmd.Flags().NFlag() > 1 {
		cmd.PrintErrf("resuming the cluster in %s (%s); flags other than --dir apply only to a new cluster\n", directory,
			describeNodes(c))
	}
	return c, err
}

func describeNodes(c *cluster.Cluster) string {
	description := fmt.Sprintf("referees=%d coordinators=%d operators=%d",
		len(c.ListNodes(cluster.RoleReferee)), len(c.ListNodes(cluster.RoleCoordinator)),
		len(c.ListNodes(cluster.RoleOperator)))
	if workerCount := len(c.ListNodes(cluster.RoleWorker)); workerCount > 0 {
		description += fmt.Sprintf(" workers=%d", workerCount)
	}
	for _, node := range c.Nodes {
		if node.IsOperatorWithoutKey() {
			description += "; " + node.Name + " has no key file"
		}
	}
	return description
}

// superviseNodes starts all nodes of c from this executable, calls use, and stops them.
func superviseNodes(ctx context.Context, c *cluster.Cluster, use func(*cluster.Supervisor) error) error {
	executable, err := os.Executable()
	if err != nil {
		return fmt.Errorf("find the keyforge executable: %w", err)
	}
	supervisor := cluster.NewSupervisor(c, executable)
	if err = supervisor.StartAll(ctx); err == nil {
		err = use(supervisor)
	}
	return errors.Join(err, supervisor.StopAll())
}

// runLocalCluster is superviseNodes, except that it calls use only once every node is ready.
func runLocalCluster(cmd *cobra.Command, c *cluster.Cluster, use func(*cluster.Supervisor) error) error {
	return superviseNodes(cmd.Context(), c, func(supervisor *cluster.Supervisor) error {
		readinessContext, cancel := context.WithTimeout(cmd.Context(), localReadinessTimeout)
		defer cancel()
		if err := upgradeLocalCluster(readinessContext, c, supervisor, cmd.ErrOrStderr()); err != nil {
			return fmt.Errorf("upgrade the cluster: %w", cmp.Or(cmd.Context().Err(), err))
		}
		if err := supervisor.WaitUntilReady(readinessContext, c.Nodes); err != nil {
			return fmt.Errorf("the cluster did not become ready: %w", err)
		}
		return use(supervisor)
	})
}

// ignoreInterrupt returns nil if err is the result of SIGINT or SIGTERM, which is how servers stop.
func ignoreInterrupt(ctx context.Context, err error) error {
	if ctx.Err() != nil && (errors.Is(err, ctx.Err()) || errors.Is(err, context.Cause(ctx))) {
		return nil
	}
	return err
}
