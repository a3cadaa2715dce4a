package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/telemetry"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archiver"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/objectstore"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

var errNoArchiveKey = errors.New("--encrypt needs protocol version 6; finish the upgrade first")

type backupFlags struct {
	output, replayDirectory     string
	follow, skipRecord, encrypt bool
}

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "backup [--output ARCHIVE [--follow]]", Args: cobra.NoArgs,
		Short: "Create or extend the referee's archive, or write a backup file to standard output",
		Long: `Append the certified ledger entries that the archive lacks, sync them, and verify them by replay.
A bucket is always encrypted. It needs --replay-directory, and the variables AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and
AWS_SECRET_ACCESS_KEY. A directory or a backup file holds vault IDs in plaintext unless you pass --encrypt.

If an erasure, a retirement or pruning waits for a backup, the command then records how far the archive reaches.
Operators erase secrets that only shorter backups need, so keep the archive.

Without --output, it writes a backup file to standard output, which is never recorded.
The profile must be an archivist's or an administrator's. --timeout limits the time without progress.`,
		Example: "  keyforge referee backup --output /var/lib/keyforge-archive/archive --follow --profile archivist.toml"}
	var flags backupFlags
	cmd.Flags().StringVar(&flags.output, "output", "", "directory of the `ARCHIVE`, or s3://BUCKET/PREFIX")
	cmd.Flags().BoolVar(&flags.follow, "follow", false, "extend the archive until SIGINT or SIGTERM, through any outage")
	cmd.Flags().BoolVar(&flags.skipRecord, "no-record", false, "never record the archive: for one that will not be kept")
	// Off by default, because `verify-backup --genesis` cannot read the result. It hides the vault IDs: turn it on where
	// others can read the files. See journal/bugs/verify-backup-needs-a-key.md.
	cmd.Flags().BoolVar(&flags.encrypt, "encrypt", false,
		"encrypt new pages, for which any replica's key file is the key; an encrypted archive stays encrypted")
	cmd.Flags().StringVar(&flags.replayDirectory, "replay-directory", "",
		"`DIRECTORY` of the replayed ledger, a cache as large as the archive (default: --output with the suffix .replay)")
	return newAdminSubcommand(cmd, func(ctx context.Context, call *adminInvocation) error {
		options := archiver.Options{Replicas: call.client, Genesis: call.genesis, Timeout: call.timeout,
			Logger: slog.New(slog.NewTextHandler(call.stderr, nil))}
		switch {
		case objectstore.IsURL(flags.output) && flags.replayDirectory == "":
			return command.NewUsageError("--output %s needs --replay-directory DIRECTORY", flags.output)
		case flags.output == "" && (flags.follow || flags.replayDirectory != "" || cmd.Flags().Changed("output")):
			return command.NewUsageError("expected --output DIRECTORY")
		case flags.output == "":
			return call.writeBackupFile(ctx, options, flags.encrypt)
		case flags.follow:
			return ignoreInterrupt(ctx, call.extendArchive(ctx, options, flags))
		}
		return call.extendArchive(ctx, options, flags)
	})
}

// newStorageOptions repeats a request for retryTimeout, or without end if that is zero.
func newStorageOptions(retryTimeout time.Duration, stderr io.Writer) objectstore.Options {
	return objectstore.Options{GetVariable: os.Getenv, RetryTimeout: retryTimeout,
		Logger: slog.New(slog.NewTextHandler(stderr, nil))}
}

// fetchArchiveKey sets options.Secret, and also returns the ledger's protocol version. The key is nil before version 6.
func fetchArchiveKey(
	ctx context.Context, options *archiver.Options, timeout time.Duration,
) (_ *archive.Key, version protocol.Version, err error) {
	limited := *options
	limited.Timeout = timeout
	if options.Secret, version, err = archiver.FetchSecret(ctx, limited); options.Secret == nil {
		return nil, version, err
	}
	return archive.NewKey(*options.Secret), version, nil
}

func (c *adminInvocation) extendArchive(ctx context.Context, options archiver.Options, flags backupFlags) (err error) {
	if !flags.skipRecord {
		if options.Key, err = c.keyReader.OpenIdentityKey(c.keyPaths[0]); err != nil {
			return err
		}
	}
	if flags.replayDirectory == "" {
		absolutePath, err := filepath.Abs(flags.output)
		if err != nil {
			return err
		}
		flags.replayDirectory = absolutePath + ".replay"
	}
	timeout := c.timeout
	if flags.follow {
		telemetry.IgnoreBrokenPipes()
		timeout = 0
	}
	options.IsBucket = objectstore.IsURL(flags.output)
	files := archive.Files{Genesis: c.genesis, KeepsPlaintext: !flags.encrypt}
	if files.Location, err = archive.OpenLocation(flags.output, newStorageOptions(timeout, c.stderr)); err != nil {
		return command.WithExitStatus(command.ExitUsage, err)
	}
	if files.Key, files.ProtocolVersion, err = fetchArchiveKey(ctx, &options, timeout); err != nil {
		return fmt.Errorf("the archive in %s was not extended: %w", flags.output, err)
	} else if files.Key == nil && flags.encrypt {
		return errNoArchiveKey
	}
	directory, err := archiver.OpenDirectory(ctx, files, flags.replayDirectory, options.Logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	options.Archive, options.CheckStorage = directory.Archive, directory.CheckStorage
	extender := archiver.New(options)
	if flags.follow {
		options.Logger.Info("following the ledger", "directory", flags.output, "entry_count", directory.GetSize())
		return extender.FollowLedger(ctx)
	}
	if err := extender.CatchUp(ctx); err != nil {
		return fmt.Errorf("the archive in %s ends after %s: %w", flags.output,
			protocol.FormatCount(directory.GetSize(), "ledger entry", "ledger entries"), err)
	}
	recordedSize, err := extender.RecordArchive(ctx)
	if err != nil {
		return err
	}
	view, outcome := directory.GetView(), "It was not recorded, because no erasure or retirement waits for a backup."
	effectiveSize, err := view.GetBackupSize()
	var coveredSize uint64
	if options.Key != nil && err == nil {
		coveredSize, err = view.GetCoveredBackupSize(options.Key.GetPublicKey())
	}
	switch {
	case err != nil:
		return err
	case c.json:
		return printJSONLine(c.stdout, map[string]any{"entry_count": view.Size, "key_count": view.Counters.Keys,
			"recorded": recordedSize > 0 && effectiveSize >= recordedSize})
	case coveredSize > effectiveSize:
		outcome = fmt.Sprintf("The ledger records a backup of %d entries. Erasures count %d of them, which another "+
			"key has recorded too.", coveredSize, effectiveSize)
	case recordedSize > 0:
		outcome = fmt.Sprintf("The ledger records a backup of %d entries, so operators erase secrets that "+
			"only shorter ones need.", recordedSize)
	case flags.skipRecord:
		outcome = "It was not recorded, because of --no-record."
	}
	_, err = fmt.Fprintf(c.stdout, "The archive in %s is verified: %d ledger entries and %s.\n%s\n", flags.output,
		view.Size, protocol.FormatCount(view.Counters.Keys, "key", "keys"), outcome)
	return err
}

func (c *adminInvocation) writeBackupFile(ctx context.Context, options archiver.Options, encrypts bool) (err error) {
	var key *archive.Key
	if encrypts {
		if key, _, err = fetchArchiveKey(ctx, &options, c.timeout); key == nil {
			return fmt.Errorf("the backup file is incomplete: %w", cmp.Or(err, errNoArchiveKey))
		}
	}
	writer := archive.NewFileWriter(c.stdout, c.genesis, key)
	options.Archive = archive.NewUnreplayed(c.genesis, writer)
	err = archiver.New(options).CatchUp(ctx)
	if err == nil {
		err = writer.FinishFile()
	}
	if file, isFile := c.stdout.(*os.File); isFile && err == nil {
		if info, statErr := file.Stat(); statErr == nil && info.Mode().IsRegular() {
			err = file.Sync()
		}
	}
	if err != nil {
		return fmt.Errorf("the backup file is incomplete: %w", err)
	}
	_, err = fmt.Fprintf(c.stderr, "note: this backup of %d ledger entries is not recorded, so it allows no erasure, and "+
		"it is superseded once an archive is recorded; prefer --output DIRECTORY\n", options.Archive.GetSize())
	return err
}
