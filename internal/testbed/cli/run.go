package cli

import "github.com/spf13/cobra"

func newRunCommand() *cobra.Command {
	var flags localFlags
	cmd := &cobra.Command{
		Use:   "run SCENARIO --report FILE",
		Short: "Run a scenario on a new cluster, and check every promise",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			options, err := flags.buildOptions(cmd)
			if err != nil {
				return err
			}
			parsed, err := readScenario(arguments[0])
			if err != nil {
				return err
			}
			return flags.runScenario(cmd, parsed, options)
		},
	}
	flags.registerFlags(cmd)
	return cmd
}
