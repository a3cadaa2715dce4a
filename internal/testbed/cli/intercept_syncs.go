package cli

import (
	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/slowdisk"
)

func newInterceptSyncsCommand() *cobra.Command {
	return &cobra.Command{
		Use:                localcluster.SyncLauncherCommand + " PROGRAM [ARGUMENT...]",
		Short:              "Run a node whose syncs the parent process can delay",
		Hidden:             true,
		DisableFlagParsing: true,
		Args:               cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			return slowdisk.ExecuteProgram(arguments)
		},
	}
}
