package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/testbed/timeline"
)

func newTimelineCommand() *cobra.Command {
	var warmup time.Duration
	cmd := &cobra.Command{
		Use:   "timeline TRACE_DIRECTORY",
		Short: "Show where the time of each create went, from the traces of all nodes",
		Long: `Reads the files that nodes have written to their telemetry.trace_directory, also from subdirectories, and
prints Markdown tables: the phases of a session, its critical path, and each machine's use of time.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			traces, err := timeline.ReadDirectory(arguments[0])
			if err != nil {
				return err
			}
			result, err := timeline.Analyze(traces, warmup)
			if err != nil {
				return err
			}
			_, err = fmt.Fprint(cmd.OutOrStdout(), result.FormatMarkdown())
			return err
		},
	}
	cmd.Flags().DurationVar(&warmup, "warmup", 0, "omit the creates that start within this time of the first")
	return cmd
}
