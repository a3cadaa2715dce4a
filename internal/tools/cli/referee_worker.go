package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/replica/workerd"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newWorkerCommand() *cobra.Command {
	return newCommandGroup("worker", "Run, add and remove a replica's workers on other machines",
		NewRunCommand("worker", config.LoadWorker, workerd.Run), newWorkerAddCommand(), newWorkerRemoveCommand())
}

func newWorkerAddCommand() *cobra.Command {
	var path string
	var spec cluster.WorkerSpec
	cmd := &cobra.Command{
		Use:   "add NAME --config FILE --address HOST:PORT --output DIRECTORY",
		Short: "Create a worker's bundle, and list it for a replica",
		Long: `Create a worker's bundle, and list it for a replica.

Run it on the replica's machine. A running replica lists the worker within a second.
Move the bundle, which holds the worker's key, to its machine and start it with "keyforge up".`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if path == "" || spec.Address == "" || spec.OutputDirectory == "" {
				return command.NewUsageError("--config, --address and --output are required")
			}
			settings, err := config.LoadReferee(path, nil)
			if err != nil {
				return err
			}
			spec.Name = arguments[0]
			if err := cluster.AddWorker(settings, spec); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s lists %s. Its bundle is %s.\n", settings.Name, spec.Name,
				spec.OutputDirectory)
			return err
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "configuration file of the replica (required)")
	cmd.Flags().StringVar(&spec.Address, "address", "", "`HOST:PORT` at which other nodes reach the worker (required)")
	cmd.Flags().StringVar(&spec.OutputDirectory, "output", "", "new directory for the worker's bundle (required)")
	cmd.Flags().StringVar(&spec.TelemetryAddress, "telemetry-listen", "",
		"`HOST:PORT` of the worker's metrics and health endpoints (default: none)")
	return cmd
}

func newWorkerRemoveCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "remove NAME --config FILE",
		Short: "Revoke a replica's worker",
		Long: `Revoke a replica's worker.

Run it on the replica's machine. Within a second, a running replica refuses the worker, and
gives its sessions to others.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if path == "" {
				return command.NewUsageError("--config is required")
			}
			settings, err := config.LoadReferee(path, nil)
			if err == nil {
				err = cluster.RemoveWorker(settings, arguments[0])
			}
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s no longer lists %s.\n", settings.Name, arguments[0])
			}
			return err
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "configuration file of the replica (required)")
	return cmd
}
