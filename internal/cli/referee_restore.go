package cli

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/command"
	"github.com/fuller-keyforge/keyforge/internal/config"
	"github.com/fuller-keyforge/keyforge/internal/refereed"
)

func newVerifyBackupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "verify-backup BACKUP --genesis FILE",
		Short: "Verify every record of a backup, in a temporary directory", Args: cobra.ExactArgs(1)}
	genesisPath := cmd.Flags().String("genesis", "", "genesis `FILE` of the cluster (required)")
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		if *genesisPath == "" {
			return command.NewUsageError("--genesis is required")
		}
		directory, err := os.MkdirTemp("", "keyforge-backup-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		return restoreBackup(cmd, *genesisPath, arguments[0], directory)
	}
	return cmd
}

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "restore BACKUP --config FILE",
		Short: "Fill a stopped replica's empty data directory from a backup, and verify it", Args: cobra.ExactArgs(1)}
	path := cmd.Flags().String("config", "", "configuration `FILE` of the replica (required)")
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		if *path == "" {
			return command.NewUsageError("--config is required")
		}
		settings, err := config.LoadReferee(*path, nil)
		if err != nil {
			return err
		}
		if err := restoreBackup(cmd, settings.Genesis, arguments[0], settings.DataDirectory); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(),
			"Restored into %s. Start the replica: it copies later records from its peers.\n"+
				"If fewer than three disks survive, start all five and run `keyforge referee recover --from-backup`.\n",
			settings.DataDirectory)
		return err
	}
	return cmd
}

func restoreBackup(cmd *cobra.Command, genesisPath, backupPath, directory string) error {
	report, err := refereed.RestoreBackup(cmd.Context(), genesisPath, backupPath, directory)
	if err != nil {
		return err
	}
	for _, invalid := range report.InvalidRecords {
		cmd.PrintErrf("warning: ledger index %d, from before protocol version 3, is invalid; do not use its key: %v\n",
			invalid.LedgerIndex, invalid.Cause)
	}
	if report.CorrectedRowCount > 0 {
		cmd.PrintErrf("warning: %d rows of the backup contradict its ledger entries, and a restore rebuilds them; "+
			"examine the replica that served it\n", report.CorrectedRowCount)
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "The backup is valid: %d ledger entries, %d keys and %d verdicts.\nIt "+
		"lacks every record from ledger index %d on, that is, after %s.\n",
		report.EntryCount, report.KeyCount, len(report.Verdicts), report.EntryCount,
		report.LastRecordTime.Format(time.RFC3339))
	return err
}
