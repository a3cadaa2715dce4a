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
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/pebblekv"
	"github.com/fuller-keyforge/keyforge/internal/storage/objectstore"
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
	// ArchiveKey may be nil for a plaintext backup.
	ArchiveKey *archive.Key
	// Storage is used if the backup's location is a URL.
	Storage objectstore.Options
	// SkipsKeyVerification clears ledger.Rebuilder.VerifiesKeys.
	SkipsKeyVerification bool
	// OmitsVaultIDs is that of ledger.Rebuilder.
	OmitsVaultIDs bool
}

// NewRestoreOptions sets the keys that derive from the referee secret of keys.
func NewRestoreOptions(keys *identity.KeyFile) RestoreOptions {
	return RestoreOptions{VaultHashKey: new(keys.DeriveVaultHashKey()),
		ArchiveKey: archive.NewKey(keys.DeriveArchiveSecret())}
}

// RestoreBackup fills the empty dataDirectory from the backup at a path or URL. It checks every entry, and
// rebuilds every table. The replica then counts as wiped, so it adopts any newer history that its peers hold.
// The stores enter dataDirectory only once complete, so no replica starts from a refused backup.
func RestoreBackup(
	ctx context.Context, genesis *protocol.Genesis, options RestoreOptions, path, dataDirectory string,
) (*BackupReport, error) {
	if err := prepareEmptyDirectory(dataDirectory); err != nil {
		return nil, err
	}
	report := new(BackupReport)
	var completeSize uint64
	restore := func(staged *stagedStorage) (_ bool, err error) {
		staged.rebuilder.MaxSize = completeSize
		if report.Damage, err = staged.addBackup(ctx, path); err != nil {
			return false, err
		}
		view := staged.rebuilder.GetView()
		if err := view.CheckStubs(); err != nil {
			completeSize = staged.rebuilder.GetCompleteSize()
			return false, errors.Join(report.Damage, fmt.Errorf("%w: it is incomplete: %w", archive.ErrDamaged, err))
		}
		marker := recovery.Marker{Ledger: segment.NewBoundary(view.ComputeCheckpoint()), CertifiedSize: view.Size}
		return true, errors.Join(report.describeLedger(staged.rebuilder),
			recovery.CompleteRestore(staged.Storage, view, marker))
	}
	err := stageStorage(genesis, options, dataDirectory, restore)
	// A key of a longer prefix may have a stub for its current generation. A replay cannot be undone, so it is repeated.
	if damage := err; completeSize > 0 && errors.Is(damage, archive.ErrDamaged) {
		err = stageStorage(genesis, options, dataDirectory, restore)
		report.Damage = damage
	}
	if err != nil {
		return nil, err
	}
	return report, nil
}

// stagedStorage is a replica's storage in a subdirectory of its data directory.
type stagedStorage struct {
	replication.Storage
	directory string
	options   RestoreOptions
	rebuilder *ledger.Rebuilder
}

// stageStorage passes empty storage to fill. If that succeeds and returns true, the stores move into dataDirectory.
func stageStorage(
	genesis *protocol.Genesis, options RestoreOptions, dataDirectory string, fill func(*stagedStorage) (bool, error),
) (err error) {
	if err := fileio.CreateDirectory(dataDirectory, 0o700); err != nil {
		return err
	}
	staged := &stagedStorage{directory: filepath.Join(dataDirectory, stagingDirectoryName), options: options}
	removeStagingDirectory := failstop.AddCleanup(func() error { return os.RemoveAll(staged.directory) })
	defer func() { err = errors.Join(err, removeStagingDirectory()) }()
	if staged.Storage, err = replication.OpenStorage(staged.directory, slog.New(slog.DiscardHandler)); err != nil {
		return err
	}
	var isInstalled bool
	if staged.rebuilder, err = ledger.NewRebuilder(staged.State, genesis, options.VaultHashKey); err == nil {
		staged.rebuilder.VerifiesKeys, staged.rebuilder.OmitsVaultIDs = !options.SkipsKeyVerification, options.OmitsVaultIDs
		isInstalled, err = fill(staged)
	}
	if err = errors.Join(err, staged.Close()); err != nil || !isInstalled {
		return err
	}
	// The log, which holds the marker, follows the state that the marker describes.
	for _, name := range []string{replication.StateDirectoryName, replication.LogDirectoryName} {
		if err := os.Rename(filepath.Join(staged.directory, name), filepath.Join(dataDirectory, name)); err != nil {
			return err
		}
		if err := fileio.SyncDirectory(dataDirectory); err != nil {
			return err
		}
	}
	return nil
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

// addBackup returns the damage that has ended the backup at path after its first record, or nil.
func (s *stagedStorage) addBackup(ctx context.Context, path string) (damage, _ error) {
	damage = s.readBackup(ctx, path)
	switch isEmpty := s.rebuilder.GetView().Size == 1; {
	case damage != nil && (!errors.Is(damage, archive.ErrDamaged) || isEmpty):
		return nil, fmt.Errorf("%s: %w", path, damage)
	case isEmpty:
		return nil, fmt.Errorf("%s: the backup holds no record", path)
	}
	return damage, nil
}

// describeLedger sets every field but Damage.
func (r *BackupReport) describeLedger(rebuilder *ledger.Rebuilder) error {
	view := rebuilder.GetView()
	r.RebuildReport, r.EntryCount, r.KeyCount = rebuilder.Report, view.Size, view.Counters.Keys
	r.VerdictCount = len(view.Registry.Verdicts)
	if view.Size == 1 {
		return nil
	}
	last, err := view.GetRecord(view.Size - 1)
	if err == nil {
		r.LastRecordTime = last.Time.ToTime()
	}
	return err
}

func (s *stagedStorage) readBackup(ctx context.Context, path string) error {
	location, err := archive.OpenLocation(path, s.options.Storage)
	if err != nil {
		return err
	}
	files := archive.Files{Location: location, Genesis: s.rebuilder.GetView().Genesis, Key: s.options.ArchiveKey}
	if objectstore.IsURL(path) {
		return files.RestoreLedger(ctx, s.rebuilder)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && info.IsDir() {
		return files.RestoreLedger(ctx, s.rebuilder)
	}
	return archive.RestoreFile(ctx, bufio.NewReader(file), files.Key, s.rebuilder, func() (kv.Store, error) {
		return pebblekv.Open(filepath.Join(s.directory, scratchDirectoryName),
			pebblekv.Options{Profile: pebblekv.ProfileLarge, Logger: slog.New(slog.DiscardHandler)})
	})
}
