package cli

import (
	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/replica/refereed"
)

func newRefereeCommand() *cobra.Command {
	return newCommandGroup("referee", "Run and maintain a referee replica",
		NewRunCommand("referee", config.LoadReferee, refereed.Run),
		newBackupCommand(), newVerifyBackupCommand(), newRestoreCommand(), newRecoverCommand(), newTransferLeaderCommand(),
		newNodeKeyCommand(true))
}
