package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/command"
	"github.com/fuller-keyforge/keyforge/internal/identity"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/replication"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

const backupTimeout = 24 * time.Hour

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "backup", Short: "Write a backup of the running referee to standard output",
		Args: cobra.NoArgs,
		Long: `Write a backup of the running referee to standard output, and record it in the ledger.

Operators then erase the epoch secrets that were retired before the backup. Older backups may need those secrets,
so keep this one.`}
	skipRecord := cmd.Flags().Bool("no-record", false, "do not record the backup: for a copy that will not be kept")
	return newRequestCommand(cmd, backupTimeout, func(ctx context.Context, call *clientInvocation) error {
		if file, isFile := call.stdout.(*os.File); isFile && !*skipRecord {
			if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
				return command.NewUsageError("standard output is a terminal or /dev/null, but a recorded backup " +
					"makes older ones unusable; redirect it to a file, or pass --no-record")
			}
		}
		admin, err := newAdminInvocation(call)
		if err != nil {
			return err
		}
		checkpoint, err := admin.writeBackup(ctx)
		if err != nil || *skipRecord {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, sessionTimeout)
		defer cancel()
		if err := admin.recordBackup(ctx, &record.Backup{Size: checkpoint.Size, Root: checkpoint.Root}); err != nil {
			return fmt.Errorf("the backup is complete, but not recorded, so it allows no erasure: %w", err)
		}
		return nil
	})
}

// writeBackup returns the checkpoint of the entries that it has written, and synced if the output is a file.
func (c *adminInvocation) writeBackup(ctx context.Context) (*record.Checkpoint, error) {
	digest := c.genesis.ComputeDigest()
	hasher, err := ledger.NewRowHasher(digest)
	if err != nil {
		return nil, err
	}
	checker := ledger.NewPrivateRowChecker(c.genesis)
	reader, writer := io.Pipe()
	scanned := make(chan error, 1)
	go func() {
		err := replication.ScanBackup(reader, digest, func(key, value []byte) error {
			return cmp.Or(hasher.AddRow(key, value), checker.AddRow(key, value))
		})
		reader.CloseWithError(err)
		scanned <- err
	}()
	var salts []byte
	err = c.client.BackUpRefereeWithSalts(ctx, io.MultiWriter(c.stdout, writer),
		func(pairs []byte) { salts = append(salts, pairs...) })
	writer.CloseWithError(err)
	if err := cmp.Or(err, <-scanned); err != nil {
		return nil, err
	}
	if err := checker.CheckRows(salts); err != nil {
		return nil, fmt.Errorf("the backup contradicts its ledger entries: %w; discard it, examine the replica that "+
			"served it, and use another endpoint", err)
	}
	if file, isFile := c.stdout.(*os.File); isFile {
		if info, statErr := file.Stat(); statErr == nil && info.Mode().IsRegular() {
			err = file.Sync()
		}
	}
	return hasher.ComputeCheckpoint(), err
}

// recordBackup signs backup with the profile's key. The ledger refuses it unless its entries are the ledger's own.
func (c *adminInvocation) recordBackup(ctx context.Context, backup *record.Backup) error {
	status, err := c.client.GetStatus(ctx)
	if err != nil || protocol.Version(status.GetProtocolVersion()) < protocol.Version3 {
		return err
	}
	key, err := identity.ReadPrivateKey(c.keyPaths[0])
	if err != nil {
		return err
	}
	backup.Administrator, backup.Signature = key.GetPublicKey(), key.Sign(backup.ComputeDigest(c.genesis.ClusterID))
	_, err = c.client.SubmitAdminAction(ctx, wire.Encode(&record.Record{Body: backup}))
	return err
}
