package refereed

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/failstop"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/pebblekv"
)

const (
	stagingDirectoryName = "incomplete-restore"
	scratchDirectoryName = "unpacked-backup"
)

// BackupReport describes the ledger of a restored backup.
type BackupReport struct {
	ledger.RebuildReport
	EntryCount, KeyCount uint64
	VerdictCount         int
	// LastRecordTime is when the last record was proposed. Later keys are not in the backup.
	LastRecordTime time.Time
	// Damage is nil, or says why only the first EntryCount entries of the backup are intact.
	Damage error
}

// RestoreOptions holds the optional arguments of RestoreBackup.
type RestoreOptions struct {
	VaultHashKey *protocol.Secret
	// SkipsKeyVerification clears ledger.Rebuilder.VerifiesKeys.
	SkipsKeyVerification bool
}

// RestoreBackup fills the empty dataDirectory from the archive or the backup file at path. It checks every entry, and
// rebuilds every table. The replica then counts as wiped, so it adopts any newer history that its peers hold.
// The stores enter dataDirectory only once complete, so no replica starts from a refused backup.
func RestoreBackup(
	ctx context.Context, genesis *protocol.Genesis, options RestoreOptions, path, dataDirectory string,
) (_ *BackupReport, err error) {
	if err := prepareEmptyDirectory(dataDirectory); err != nil {
		return nil, err
	}
	stagingDirectory := filepath.Join(dataDirectory, stagingDirectoryName)
	removeStagingDirectory := failstop.AddCleanup(func() error { return os.RemoveAll(stagingDirectory) })
	defer func() { err = errors.Join(err, removeStagingDirectory()) }()
	report, err := rebuildStorage(ctx, genesis, options, path, stagingDirectory)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	stores, err := os.ReadDir(stagingDirectory)
	for _, store := range stores {
		if name := store.Name(); name != scratchDirectoryName {
			err = errors.Join(err, os.Rename(filepath.Join(stagingDirectory, name), filepath.Join(dataDirectory, name)))
		}
	}
	return report, errors.Join(err, fileio.SyncDirectory(dataDirectory))
}

func prepareEmptyDirectory(directory string) error {
	if err := fileio.CreateDirectory(directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			return fmt.Errorf("data_directory %s contains %s, expected an empty directory; move its content away", directory,
				entry.Name())
		}
	}
	return err
}

func rebuildStorage(
	ctx context.Context, genesis *protocol.Genesis, options RestoreOptions, path, directory string,
) (_ *BackupReport, err error) {
	storage, err := replication.OpenStorage(directory, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, storage.Close()) }()
	rebuilder, err := ledger.NewRebuilder(storage.State, genesis, options.VaultHashKey)
	if err != nil {
		return nil, err
	}
	rebuilder.VerifiesKeys = !options.SkipsKeyVerification
	damage := readBackup(ctx, path, rebuilder, filepath.Join(directory, scratchDirectoryName))
	view := rebuilder.GetView()
	if damage != nil && (!errors.Is(damage, archive.ErrDamaged) || view.Size == 1) {
		return nil, damage
	}
	if view.Size == 1 {
		return nil, errors.New("the backup holds no record")
	}
	last, err := view.GetRecord(view.Size - 1)
	if err != nil {
		return nil, err
	}
	report := &BackupReport{RebuildReport: rebuilder.Report, EntryCount: view.Size, KeyCount: view.Counters.Keys,
		VerdictCount: len(view.Registry.Verdicts), LastRecordTime: last.Time.ToTime(), Damage: damage}
	return report, replication.MarkRestored(storage, genesis.ComputeDigest())
}

func readBackup(ctx context.Context, path string, rebuilder *ledger.Rebuilder, scratchDirectory string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && info.IsDir() {
		return archive.RestoreDirectory(ctx, path, rebuilder)
	}
	return archive.RestoreFile(ctx, bufio.NewReader(file), rebuilder, func() (kv.Store, error) {
		return pebblekv.Open(scratchDirectory, pebblekv.Options{Profile: pebblekv.ProfileLarge,
			Logger: slog.New(slog.DiscardHandler)})
	})
}
