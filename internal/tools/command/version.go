package command

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/buildinfo"
)

// getVersion returns the build's version, the toolchain version and the platform.
func getVersion() string {
	return fmt.Sprintf("%s %s %s/%s", buildinfo.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

// NewVersionCommand returns the "version" command.
func NewVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(cmd.OutOrStdout(), cmd.Root().Name(), "version", getVersion())
			return err
		},
	}
}
