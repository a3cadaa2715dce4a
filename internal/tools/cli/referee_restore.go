package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/refereed"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// storageRetryTimeout is long, because a failed restore starts again from the first entry.
const storageRetryTimeout = 5 * time.Minute

type restoreFlags struct {
	configPath, fencePath string
	skipsKeyVerification  bool
	timeout               time.Duration
}

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "restore [BACKUP] [--fence FILE] --config FILE", Args: cobra.MaximumNArgs(1),
		Short: "Rebuild a stopped replica's data directory from a backup, and after a disaster from the witnesses",
		Long: `Check every record of an archive or a backup file, and rebuild a stopped replica's empty data directory
from them. BACKUP is a path or s3://BUCKET/PREFIX, and the replica's key file decrypts it. Of a damaged backup, it
restores the intact part, and exits with status 5.

After the loss of three or more disks, add --fence. The command then listens at the replica's address, permanently
stops every replica that ran before, and adds the entries that the witnesses store. It fails unless no acknowledged
entry is missing. Without BACKUP, it starts from the data directory, or from the genesis if that is empty.`}
	var flags restoreFlags
	cmd.Flags().StringVar(&flags.configPath, "config", "", "configuration `FILE` of the replica (required)")
	cmd.Flags().StringVar(&flags.fencePath, "fence", "", "`FILE` from \"keyforge referee fence\", signed by a quorum")
	cmd.Flags().DurationVar(&flags.timeout, "timeout", recovery.DefaultTimeout,
		"with --fence, how long to wait for witnesses without progress")
	cmd.Flags().BoolVar(&flags.skipsKeyVerification, "skip-key-verification", false,
		"accept each key that two replicas have signed, which takes a sixth of the CPU time")
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		var backupPath string
		if len(arguments) > 0 {
			backupPath = arguments[0]
		}
		switch {
		case flags.configPath == "":
			return command.NewUsageError("--config is required")
		case backupPath == "" && (flags.fencePath == "" || len(arguments) > 0):
			return command.NewUsageError("expected a BACKUP, or --fence without one")
		case flags.timeout <= 0:
			return command.NewUsageError("--timeout is %v, expected a positive duration", flags.timeout)
		}
		settings, err := config.LoadReferee(flags.configPath, nil)
		if err != nil {
			return err
		}
		if err := settings.CheckDataDirectory(flags.configPath); err != nil {
			return err
		}
		if flags.fencePath != "" {
			err = restoreFromWitnesses(cmd, settings, &flags, backupPath)
		} else {
			err = restoreReplica(cmd, settings, &flags, backupPath)
		}
		if errors.Is(err, ledger.ErrInvalidKey) {
			return fmt.Errorf("%w; replicas were compromised, and nobody may use that key. To restore the other keys with "+
				"it, pass --skip-key-verification", err)
		}
		return err
	}
	return cmd
}

func restoreReplica(cmd *cobra.Command, settings *config.Referee, flags *restoreFlags, backupPath string) error {
	options, keyErr := readRestoreKeys(settings)
	if keyErr != nil && !errors.Is(keyErr, fs.ErrNotExist) { // A plaintext backup restores before the key file does.
		return keyErr
	}
	genesis, err := config.LoadGenesis(settings.Genesis)
	if err != nil {
		return err
	}
	options.SkipsKeyVerification = flags.skipsKeyVerification
	report, err := restoreBackup(cmd, genesis, options, backupPath, settings.DataDirectory)
	if errors.Is(err, archive.ErrEncrypted) {
		return fmt.Errorf("%w; install the replica's key file first: %w", err, keyErr)
	}
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(),
		"Restored into %s. Start the replica: it copies later records from its peers.\n"+
			"If fewer than three disks survive, repeat this with --fence, as docs/disaster-recovery.md describes.\n",
		settings.DataDirectory)
	if err != nil || report.Damage == nil {
		return err
	}
	return command.WithExitStatus(command.ExitPartial, fmt.Errorf("%s: %w; only its intact part is restored. If you "+
		"have an undamaged copy, empty the data directory and restore that: operators may have erased the secrets of "+
		"keys that the missing part reshared", backupPath, report.Damage))
}

func readRestoreKeys(settings *config.Referee) (refereed.RestoreOptions, error) {
	keys, err := readRefereeKeys(settings)
	if err != nil {
		return refereed.RestoreOptions{}, err
	}
	return refereed.NewRestoreOptions(keys), nil
}

func restoreBackup(
	cmd *cobra.Command, genesis *protocol.Genesis, options refereed.RestoreOptions, backupPath, directory string,
) (*refereed.BackupReport, error) {
	options.Storage = newStorageOptions(storageRetryTimeout, cmd.ErrOrStderr())
	report, err := refereed.RestoreBackup(cmd.Context(), genesis, options, backupPath, directory)
	if err != nil {
		return nil, err
	}
	printRebuildWarnings(cmd, report)
	subject := "The backup is valid:"
	if report.Damage != nil {
		subject = "The backup is damaged. Its intact part has"
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s %s.\n"+
		"It lacks every record from ledger index %d on, that is, after %s.\n", subject, describeLedger(report),
		report.EntryCount, report.LastRecordTime.Format(time.RFC3339))
	return report, err
}

func printRebuildWarnings(cmd *cobra.Command, report *refereed.BackupReport) {
	for _, invalid := range report.InvalidRecords {
		cmd.PrintErrf("warning: ledger index %d, from before protocol version 3, is invalid; do not use its key: %v\n",
			invalid.LedgerIndex, invalid.Cause)
	}
	if report.ForeignOwnerCount > 0 {
		cmd.PrintErrf("warning: the hash contradicts the owner of %s from before protocol version 3\n",
			protocol.FormatCount(report.ForeignOwnerCount, "vault", "vaults"))
	}
}

func describeLedger(report *refereed.BackupReport) string {
	return fmt.Sprintf("%s, %s and %s", protocol.FormatCount(report.EntryCount, "ledger entry", "ledger entries"),
		protocol.FormatCount(report.KeyCount, "key", "keys"),
		protocol.FormatCount(report.VerdictCount, "verdict", "verdicts"))
}
