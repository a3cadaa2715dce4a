package cli

import (
	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/config"
	"github.com/fuller-keyforge/keyforge/internal/referee"
)

func newRefereeCommand() *cobra.Command {
	return newCommandGroup("referee", "Run and maintain a referee replica", NewRunCommand("referee", config.LoadReferee, referee.Run))
}
