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
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/pebblekv"
)

// storeName is the only entry of a replay directory, and the only one that is ever deleted.
const storeName = "replayed-ledger"

// Directory is an open archive on disk, with the ledger that its replay has produced.
type Directory struct {
	*archive.Archive
	path, storePath string
	isDamaged       bool
	writer          *archive.DirectoryWriter
	store           *pebblekv.Store
}

// OpenDirectory opens or creates the archive at path. It recomputes replayDirectory if that does not match the archive.
// If replayDirectory is deleted before Close, the process executes its command line again.
func OpenDirectory(
	ctx context.Context, path, replayDirectory string, genesis *protocol.Genesis, logger *slog.Logger,
) (*Directory, error) {
	writer, err := archive.OpenDirectory(path, genesis)
	if err != nil {
		return nil, err
	}
	d := &Directory{path: path, storePath: filepath.Join(replayDirectory, storeName), writer: writer}
	err = d.resumeArchive(ctx, genesis, logger)
	if errors.Is(err, archive.ErrForeignReplay) {
		logger.Warn("replaying the whole archive again", "directory", replayDirectory, "cause", err)
		err = os.RemoveAll(d.storePath)
		if err == nil {
			err = d.resumeArchive(ctx, genesis, logger)
		}
	}
	if err != nil {
		return nil, errors.Join(d.explainDamage(err), writer.Close())
	}
	return d, nil
}

func (d *Directory) resumeArchive(ctx context.Context, genesis *protocol.Genesis, logger *slog.Logger) (err error) {
	d.store, err = pebblekv.Open(d.storePath, pebblekv.Options{Profile: pebblekv.ProfileLarge, Logger: logger,
		OnMissingFile: sync.OnceFunc(func() { d.restartProcess(logger) })})
	if err != nil {
		return fmt.Errorf("%w; delete it, or pass another --replay-directory", err)
	}
	rebuilder, err := ledger.NewRebuilder(d.store, genesis, nil)
	if err != nil {
		err = fmt.Errorf("%w: %w", archive.ErrForeignReplay, err)
	} else {
		d.Archive, err = d.writer.ResumeArchive(ctx, rebuilder)
	}
	if err != nil {
		return errors.Join(err, d.store.Close())
	}
	return nil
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
	err := archive.CheckDirectory(ctx, d.path, view)
	d.isDamaged = errors.Is(err, archive.ErrDamaged)
	return d.explainDamage(err)
}

func (d *Directory) explainDamage(err error) error {
	if !errors.Is(err, archive.ErrDamaged) {
		return err
	}
	return fmt.Errorf("%s: %w; keep it until an archive in a new directory is complete", d.path, err)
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
