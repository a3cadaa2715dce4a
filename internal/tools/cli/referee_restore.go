package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/failstop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/refereed"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newVerifyBackupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "verify-backup BACKUP --genesis FILE", Args: cobra.ExactArgs(1),
		Short: "Verify every record of an archive or a backup file, by restoring it in a temporary directory"}
	genesisPath := cmd.Flags().String("genesis", "", "genesis `FILE` of the cluster (required)")
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		if *genesisPath == "" {
			return command.NewUsageError("--genesis is required")
		}
		directory, err := os.MkdirTemp("", "keyforge-backup-")
		if err != nil {
			return err
		}
		defer failstop.AddCleanup(func() error { return os.RemoveAll(directory) })() //nolint:errcheck // Temporary.
		report, err := restoreBackup(cmd, *genesisPath, refereed.RestoreOptions{}, arguments[0], directory)
		if err == nil && report.Damage != nil {
			return fmt.Errorf("%s: %w; `keyforge referee restore` restores the intact part", arguments[0], report.Damage)
		}
		return err
	}
	return cmd
}

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "restore BACKUP --config FILE", Args: cobra.ExactArgs(1),
		Short: "Rebuild a stopped replica's empty data directory from an archive or a backup file",
		Long: `Check every record of an archive or a backup file, and rebuild a stopped replica's empty data directory
from them. Of a damaged backup, it restores the intact part, and exits with status 5.`}
	path := cmd.Flags().String("config", "", "configuration `FILE` of the replica (required)")
	skipsKeyVerification := cmd.Flags().Bool("skip-key-verification", false,
		"accept each key that two replicas have signed, which takes a sixth of the CPU time")
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		if *path == "" {
			return command.NewUsageError("--config is required")
		}
		settings, err := config.LoadReferee(*path, nil)
		if err != nil {
			return err
		}
		if err := settings.CheckDataDirectory(*path); err != nil {
			return err
		}
		vaultHashKey, err := readVaultHashKey(settings)
		if err != nil {
			return err
		}
		options := refereed.RestoreOptions{VaultHashKey: vaultHashKey, SkipsKeyVerification: *skipsKeyVerification}
		report, err := restoreBackup(cmd, settings.Genesis, options, arguments[0], settings.DataDirectory)
		if errors.Is(err, ledger.ErrInvalidKey) {
			return fmt.Errorf("%w; replicas were compromised, and nobody may use that key. To restore the other keys with "+
				"it, pass --skip-key-verification", err)
		} else if err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(),
			"Restored into %s. Start the replica: it copies later records from its peers.\n"+
				"If fewer than three disks survive, follow docs/disaster-recovery.md.\n",
			settings.DataDirectory)
		if err != nil || report.Damage == nil {
			return err
		}
		return command.WithExitStatus(command.ExitPartial, fmt.Errorf("%s: %w; only its intact part is restored. If you "+
			"have an undamaged copy, empty the data directory and restore that: operators may have erased the secrets of "+
			"keys that the missing part reshared", arguments[0], report.Damage))
	}
	return cmd
}

// readVaultHashKey returns nil if the key file has not been installed yet.
func readVaultHashKey(settings *config.Referee) (*protocol.Secret, error) {
	keys, err := readRefereeKeys(settings)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return new(keys.DeriveVaultHashKey()), nil
}

func restoreBackup(
	cmd *cobra.Command, genesisPath string, options refereed.RestoreOptions, backupPath, directory string,
) (*refereed.BackupReport, error) {
	genesis, err := config.LoadGenesis(genesisPath)
	if err != nil {
		return nil, err
	}
	report, err := refereed.RestoreBackup(cmd.Context(), genesis, options, backupPath, directory)
	if err != nil {
		return nil, err
	}
	for _, invalid := range report.InvalidRecords {
		cmd.PrintErrf("warning: ledger index %d, from before protocol version 3, is invalid; do not use its key: %v\n",
			invalid.LedgerIndex, invalid.Cause)
	}
	if report.ForeignOwnerCount > 0 {
		cmd.PrintErrf("warning: the hash contradicts the owner of %s from before protocol version 3\n",
			protocol.FormatCount(report.ForeignOwnerCount, "vault", "vaults"))
	}
	subject := "The backup is valid:"
	if report.Damage != nil {
		subject = "The backup is damaged. Its intact part has"
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s %d ledger entries, %s and %s.\n"+
		"It lacks every record from ledger index %d on, that is, after %s.\n", subject,
		report.EntryCount, protocol.FormatCount(report.KeyCount, "key", "keys"),
		protocol.FormatCount(report.VerdictCount, "verdict", "verdicts"), report.EntryCount,
		report.LastRecordTime.Format(time.RFC3339))
	return report, err
}
