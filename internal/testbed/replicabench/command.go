package replicabench

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/telemetry"
	operatordaemon "github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/replica/workerd"
	"github.com/fuller-keyforge/keyforge/internal/tools/cli"
)

const stubCommandName = "stub"

// NewStubCommand returns the hidden command with which Run starts operators and workers.
func NewStubCommand() *cobra.Command {
	operatorCommand := cli.NewRunCommand("operator without shares", config.LoadOperator,
		func(ctx context.Context, settings *config.Operator, t *telemetry.Telemetry) error {
			return operatordaemon.RunWithMiddleware(ctx, settings, t, new(outcomeFilter))
		})
	operatorCommand.Use = "operator --config FILE"
	var isDisputed bool
	workerCommand := cli.NewRunCommand("worker with precomputed drafts", config.LoadWorker,
		func(ctx context.Context, settings *config.Worker, t *telemetry.Telemetry) error {
			return workerd.RunWithMiddleware(ctx, settings, t,
				&draftSource{replicaName: settings.Replica, isDisputed: isDisputed})
		})
	workerCommand.Use = "worker --config FILE"
	workerCommand.Flags().BoolVar(&isDisputed, "disputed", false, "answer with the record of a dispute")
	parent := &cobra.Command{Use: stubCommandName, Short: "Run a node of bench-replicas", Hidden: true}
	parent.AddCommand(operatorCommand, workerCommand)
	return parent
}
