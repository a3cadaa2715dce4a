// Package cli implements the keyforge-testbed command, with one file per subcommand.
package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/testbed"
	"github.com/fuller-keyforge/keyforge/internal/testbed/adversary"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/replicabench"
	"github.com/fuller-keyforge/keyforge/internal/testbed/report"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// maxPrintedViolations limits the terminal output. The report has the rest.
const maxPrintedViolations = 20

const directoryFlagUsage = "create the cluster in `DIR` and leave it there for \"keyforge dev\" (default: a " +
	"temporary directory)"

// Run executes keyforge-testbed with arguments, which exclude the program name, and returns the exit status.
func Run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := &cobra.Command{
		Use:   "keyforge-testbed",
		Short: "Run load, cheaters and faults against Keyforge, and check its promises",
		Long: `The testbed runs honest nodes from the keyforge program in its own directory.
Start with "keyforge-testbed demo".

Exit status: 0 every promise held, 1 a promise was violated or the run failed, 2 usage.`,
	}
	root.AddCommand(newDemoCommand(), newRunCommand(), newBenchCommand(), newSimulateCommand(), newLoadCommand(),
		newAuditSharesCommand(), newTimelineCommand(), newBenchReplicasCommand(), replicabench.NewStubCommand(),
		newBenchLedgerCommand(), newSweepCommand(), newUpCommand(), newExportKeysCommand(),
		adversary.NewCommand(), newInterceptSyncsCommand(), command.NewVersionCommand())
	return command.Execute(ctx, root, arguments, stdout, stderr)
}

// outputFlags are the flags of every command that writes a report.
type outputFlags struct {
	reportPath, historyPath string
}

func (f *outputFlags) registerFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.reportPath, "report", "", "write the JSON report to `FILE` (required)")
	cmd.Flags().StringVar(&f.historyPath, "history", "",
		"write every client operation to `FILE`, one JSON object per line")
}

// buildOptions checks the output paths first, so that a mistake in them does not waste a run.
func (f *outputFlags) buildOptions(cmd *cobra.Command) (testbed.Options, error) {
	if f.reportPath == "" {
		return testbed.Options{}, command.NewUsageError("--report FILE is required")
	}
	for _, path := range []string{f.reportPath, f.historyPath} {
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return testbed.Options{}, command.NewUsageError("cannot write %s: %w", path, err)
		}
	}
	return testbed.Options{Logger: slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)), HistoryPath: f.historyPath}, nil
}

// publishReport writes the report, prints its main figures, and fails if it has violations.
func (f *outputFlags) publishReport(cmd *cobra.Command, result *report.Report) error {
	if err := result.WriteFile(f.reportPath); err != nil {
		return err
	}
	output := cmd.OutOrStdout()
	fmt.Fprintf(output,
		"keys_issued=%d keys_not_issued=%d disputed=%d aborted=%d ejected=%d shares_verified=%d violations=%d\n",
		result.KeysIssued, result.KeysNotIssued, result.Sessions.Disputed, result.Sessions.Aborted,
		result.EjectedCheaters+result.EjectedHonest, result.SharesVerified, len(result.Violations))
	fmt.Fprintln(output, result.FormatSummary())
	return reportViolations(cmd, result.Violations)
}

func reportViolations(cmd *cobra.Command, violations []string) error {
	for _, violation := range violations[:min(len(violations), maxPrintedViolations)] {
		cmd.PrintErrln("violation:", violation)
	}
	if len(violations) > 0 {
		return fmt.Errorf("%d violations", len(violations))
	}
	return nil
}

// localFlags are the flags of every command that runs a scenario on a new local cluster.
type localFlags struct {
	outputFlags
	cluster localcluster.Options
}

func (f *localFlags) registerFlags(cmd *cobra.Command) {
	f.outputFlags.registerFlags(cmd)
	registerClusterFlags(cmd, &f.cluster)
}

func registerClusterFlags(cmd *cobra.Command, options *localcluster.Options) {
	cmd.Flags().StringVar(&options.Directory, "dir", "", directoryFlagUsage)
	cmd.Flags().StringVar(&options.ProfileDirectory, "cpu-profiles", "",
		"write CPU and heap profiles of the referees, the coordinators and every tenth operator to `DIR`")
	cmd.Flags().StringVar(&options.TraceDirectory, "traces", "", `write each node's trace for "timeline" to `+"`DIR`")
}

func (f *localFlags) runScenario(cmd *cobra.Command, s *scenario.Scenario, options testbed.Options) (err error) {
	if f.cluster.Programs, err = localcluster.FindPrograms(); err != nil {
		return err
	}
	result, err := testbed.Run(cmd.Context(), s, f.cluster, options)
	if err != nil {
		return err
	}
	return f.publishReport(cmd, result)
}

func readScenario(path string) (*scenario.Scenario, error) {
	parsed, err := scenario.ReadFile(path)
	return parsed, command.WithExitStatus(command.ExitUsage, err)
}
