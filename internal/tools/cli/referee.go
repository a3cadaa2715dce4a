package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/telemetry"
	"github.com/fuller-keyforge/keyforge/internal/replica/refereed"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newRefereeCommand() *cobra.Command {
	return newCommandGroup("referee", "Run and maintain a referee replica",
		NewRunCommand("referee", config.LoadReferee, runReferee),
		newBackupCommand(), newVerifyBackupCommand(), newFenceCommand(), newRestoreCommand(), newRecoverCommand(),
		newTransferLeaderCommand(), newNodeKeyCommand(true), newWorkerCommand())
}

func runReferee(ctx context.Context, settings *config.Referee, observability *telemetry.Telemetry) error {
	err := refereed.Run(ctx, settings, observability)
	if errors.Is(err, replication.ErrReplaced) {
		return command.WithExitStatus(command.ExitReplaced, err)
	}
	return err
}
