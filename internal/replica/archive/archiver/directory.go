package archiver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/pebblekv"
)

// storeName is the only entry of a replay directory, and the only one that is ever deleted.
const storeName = "replayed-ledger"

// progressKey holds the archive.CheckProgress in the replay's store. Earlier releases, whose replays hold vault IDs,
// did not write it.
var progressKey = []byte("check-progress")

// Directory is an open archive, with the directory of the ledger that its replay has produced.
type Directory struct {
	*archive.Archive
	files     archive.Files
	storePath string
	isDamaged bool
	progress  archive.CheckProgress
	writer    archive.Writer
	store     *pebblekv.Store
}

// OpenDirectory opens or creates the archive in files. It recomputes a replayDirectory that does not match it.
// If replayDirectory is deleted before Close, the process executes its command line again.
func OpenDirectory(
	ctx context.Context, files archive.Files, replayDirectory string, logger *slog.Logger,
) (*Directory, error) {
	writer, err := files.OpenWriter(ctx)
	if err != nil {
		return nil, err
	}
	d := &Directory{files: files, storePath: filepath.Join(replayDirectory, storeName), writer: writer}
	err = d.resumeArchive(ctx, logger)
	if errors.Is(err, archive.ErrForeignReplay) {
		logger.Warn("replaying the whole archive again", "directory", replayDirectory, "cause", err)
		err = os.RemoveAll(d.storePath)
		if err == nil {
			err = d.resumeArchive(ctx, logger)
		}
	}
	if err != nil {
		return nil, errors.Join(d.explainDamage(err), writer.Close())
	}
	return d, nil
}

func (d *Directory) resumeArchive(ctx context.Context, logger *slog.Logger) (err error) {
	d.store, err = pebblekv.Open(d.storePath, pebblekv.Options{Profile: pebblekv.ProfileLarge, Logger: logger,
		OnMissingFile: sync.OnceFunc(func() { d.restartProcess(logger) })})
	if err != nil {
		return fmt.Errorf("%w; delete it, or pass another --replay-directory", err)
	}
	rebuilder, err := ledger.NewRebuilder(d.store, d.files.Genesis, nil)
	if err == nil {
		rebuilder.OmitsVaultIDs, err = true, d.loadProgress(rebuilder.GetView().Size)
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", archive.ErrForeignReplay, err)
	} else if err = d.storeProgress(); err == nil {
		d.Archive, err = d.writer.ResumeArchive(ctx, rebuilder)
	}
	if err != nil {
		return errors.Join(err, d.store.Close())
	}
	return nil
}

func (d *Directory) loadProgress(replayedSize uint64) error {
	if d.progress = (archive.CheckProgress{}); replayedSize == 1 {
		return nil
	}
	encoded, err := d.store.Get(progressKey)
	if errors.Is(err, kv.ErrNotFound) {
		return errors.New("it is from an earlier release")
	} else if err != nil {
		return err
	}
	return wire.Decode(encoded, &d.progress)
}

// storeProgress needs no sync: after a crash, the next check only reads more.
func (d *Directory) storeProgress() error {
	batch := d.store.NewBatch()
	batch.Set(progressKey, wire.Encode(&d.progress))
	return batch.Commit(kv.NoSync)
}

// restartProcess replaces a store that has lost files, which can be neither used nor closed. To the archive, that is a
// crash. It returns only after an error.
func (d *Directory) restartProcess(logger *slog.Logger) {
	logger.Warn("the replay was deleted; restarting to replay the whole archive again", "directory", d.storePath)
	program, err := os.Executable()
	if err = errors.Join(err, os.RemoveAll(d.storePath)); err == nil {
		err = syscall.Exec(program, os.Args, os.Environ())
	}
	logger.Error("cannot restart the process", "error", err)
}

// CheckStorage is Options.CheckStorage.
func (d *Directory) CheckStorage(ctx context.Context, view *ledger.View) error {
	if err := d.files.CheckPages(ctx, view, &d.progress); err != nil {
		d.isDamaged = errors.Is(err, archive.ErrDamaged)
		return d.explainDamage(err)
	}
	return d.storeProgress()
}

func (d *Directory) explainDamage(err error) error {
	if !errors.Is(err, archive.ErrDamaged) {
		return err
	}
	return fmt.Errorf("%s: %w; keep it until an archive in a new directory is complete", d.files.Location, err)
}

// Close releases both directories. It deletes the replay of a damaged archive, so that OpenDirectory fails from then
// on. Otherwise a process that is restarted after each failure would keep reporting the archive as current.
func (d *Directory) Close() error {
	_ = d.WaitForReplay() // Whoever appended the page reports its error.
	err := d.store.Close()
	if d.isDamaged {
		err = errors.Join(err, os.RemoveAll(d.storePath))
	}
	return errors.Join(err, d.writer.Close())
}
