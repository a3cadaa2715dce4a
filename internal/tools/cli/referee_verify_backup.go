package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/failstop"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archiver"
	"github.com/fuller-keyforge/keyforge/internal/replica/refereed"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

type verifyBackupFlags struct{ genesisPath, configPath, profilePath string }

func newVerifyBackupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "verify-backup BACKUP --genesis|--config|--profile FILE", Args: cobra.ExactArgs(1),
		Short: "Verify every record of an archive or a backup file, by restoring it in a temporary directory",
		Long: `Verify every record of an archive or a backup file, by restoring it in a temporary directory.
BACKUP is a path or s3://BUCKET/PREFIX. A plaintext backup needs only --genesis. An encrypted one needs a replica's key
file, or an archivist's or an administrator's profile, with which the running replicas supply the key.`}
	var flags verifyBackupFlags
	cmd.Flags().StringVar(&flags.configPath, "config", "", "configuration `FILE` of any replica")
	cmd.Flags().StringVar(&flags.profilePath, "profile", "",
		"profile `FILE` of an archivist or an administrator (default $"+profileVariable+")")
	cmd.Flags().StringVar(&flags.genesisPath, "genesis", "",
		"genesis `FILE` of the cluster (default: that of --config or --profile)")
	cmd.MarkFlagsMutuallyExclusive("config", "profile")
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		err := flags.verifyBackup(cmd, arguments[0])
		if errors.Is(err, archive.ErrEncrypted) && flags.configPath == "" && flags.profilePath == "" {
			if flags.profilePath = os.Getenv(profileVariable); flags.profilePath == "" {
				return command.NewUsageError("%s is encrypted; pass a replica's --config, or an archivist's --profile",
					arguments[0])
			}
			err = flags.verifyBackup(cmd, arguments[0])
		}
		return annotateExitStatus(err)
	}
	return cmd
}

func (f *verifyBackupFlags) verifyBackup(cmd *cobra.Command, backupPath string) error {
	genesis, options, err := f.loadKeys(cmd)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "keyforge-backup-")
	if err != nil {
		return err
	}
	defer failstop.AddCleanup(func() error { return os.RemoveAll(directory) })() //nolint:errcheck // Temporary.
	options.OmitsVaultIDs = true
	report, err := restoreBackup(cmd, genesis, options, backupPath, directory)
	if err == nil && report.Damage != nil {
		return fmt.Errorf("%s: %w; `keyforge referee restore` restores the intact part", backupPath, report.Damage)
	}
	return err
}

func (f *verifyBackupFlags) loadKeys(cmd *cobra.Command) (
	genesis *protocol.Genesis, options refereed.RestoreOptions, err error,
) {
	if f.configPath == "" && f.profilePath == "" && f.genesisPath == "" {
		if f.profilePath = os.Getenv(profileVariable); f.profilePath == "" {
			return nil, options, command.NewUsageError("expected --config, --profile or --genesis")
		}
	}
	if f.configPath != "" {
		settings, err := config.LoadReferee(f.configPath, nil)
		if err != nil {
			return nil, options, err
		}
		if options, err = readRestoreKeys(settings); err != nil {
			return nil, options, err
		}
		f.genesisPath = cmp.Or(f.genesisPath, settings.Genesis)
	}
	if f.genesisPath != "" {
		if genesis, err = config.LoadGenesis(f.genesisPath); err != nil {
			return nil, options, err
		}
	}
	if f.profilePath == "" {
		return genesis, options, nil
	}
	profileGenesis, key, err := fetchKeyWithProfile(cmd.Context(), f.profilePath)
	options.ArchiveKey = key
	return cmp.Or(genesis, profileGenesis), options, err
}

func fetchKeyWithProfile(ctx context.Context, profilePath string) (*protocol.Genesis, *archive.Key, error) {
	settings, err := client.LoadProfile(profilePath)
	if err != nil {
		return nil, nil, err
	}
	connection, err := client.New(settings)
	if err != nil {
		return nil, nil, err
	}
	defer connection.Close()
	call, err := newAdminInvocation(&clientInvocation{clientFlags: &clientFlags{profile: profilePath}, settings: settings,
		client: connection})
	if err != nil {
		return nil, nil, err
	}
	key, _, err := fetchArchiveKey(ctx, &archiver.Options{Replicas: connection, Genesis: call.genesis,
		Logger: slog.New(slog.DiscardHandler)}, sessionTimeout)
	return call.genesis, key, err
}
