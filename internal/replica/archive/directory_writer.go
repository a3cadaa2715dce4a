package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const (
	lockFileName = ".lock"
	// DefaultFileSize is the default of DirectoryWriter.FileSize.
	DefaultFileSize = 64 << 20
)

// ErrForeignReplay is the error of ResumeArchive for a store that is not a replay of the archive.
var ErrForeignReplay = errors.New("the replayed ledger is not that of the archive")

// DirectoryWriter appends pages to an archive's files. It never changes a complete page.
type DirectoryWriter struct {
	// FileSize is the number of bytes after which the next page starts a new file.
	FileSize int64

	directory string
	genesis   *protocol.Genesis
	lock      io.Closer
	end       directoryEnd
}

// OpenDirectory locks the archive in directory, and creates it if the directory is absent or empty.
func OpenDirectory(directory string, genesis *protocol.Genesis) (*DirectoryWriter, error) {
	if err := fileio.CreateDirectory(directory, 0o700); err != nil {
		return nil, err
	}
	isNew, err := checkNewDirectory(directory)
	if err != nil {
		return nil, err
	}
	lock, err := fileio.TryLockFile(filepath.Join(directory, lockFileName))
	if errors.Is(err, fileio.ErrLocked) {
		return nil, fmt.Errorf("another process is extending the archive in %s", directory)
	} else if err != nil {
		return nil, err
	}
	err = fileio.RemoveTemporaryFiles(filepath.Join(directory, headFileName))
	if err == nil && isNew {
		err = writeHead(directory, directoryHead{Size: 1})
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &DirectoryWriter{FileSize: DefaultFileSize, directory: directory, genesis: genesis, lock: lock}, nil
}

// checkNewDirectory reports whether directory is empty. It fails if it holds only other files than an archive's.
func checkNewDirectory(directory string) (isNew bool, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		switch name := entry.Name(); {
		case name == headFileName || strings.HasPrefix(name, pagesFilePrefix):
			return false, nil
		case name != "lost+found" && !strings.HasPrefix(name, "."):
			err = fmt.Errorf("%s contains %s, expected an archive or an empty directory", directory, name)
		}
	}
	return true, err
}

// Close releases the directory.
func (w *DirectoryWriter) Close() error { return w.lock.Close() }

// ResumeArchive replays the pages that rebuilder's store lacks, and returns the archive. It reads no earlier file.
func (w *DirectoryWriter) ResumeArchive(ctx context.Context, rebuilder *ledger.Rebuilder) (*Archive, error) {
	view := rebuilder.GetView()
	resumed, isOwnReplay := New(nil, rebuilder), view.Size == 1
	end, err := scanDirectory(ctx, w.directory, w.genesis, view.Size-1, func(page *Page) error {
		switch {
		case page.GetEnd() == view.Size:
			isOwnReplay = page.Checkpoint.VerifyConsistency(view.ComputeCheckpoint(), page.Proof) == nil
		case isOwnReplay:
			return resumed.replayStoredPage(page)
		}
		return nil
	})
	if err := cmp.Or(resumed.WaitForReplay(), err); err != nil {
		return nil, err
	}
	if !isOwnReplay {
		return nil, ErrForeignReplay
	}
	w.end, resumed.writer = end, w
	if end.fileStart == 0 {
		return resumed, nil
	}
	// A crash may have left complete pages unsynced.
	return resumed, w.appendBytes(nil, end)
}

// WritePage implements PageWriter. The page survives a power loss once it returns.
func (w *DirectoryWriter) WritePage(page *Page) error {
	if w.end.fileStart == 0 || w.end.frames.byteCount >= w.FileSize && w.end.fileStart < w.end.size {
		frames, start := encodeFileStart(w.genesis)
		// The scan under the lock found no file that starts here. After a crash, an empty one would count as damage.
		if err := fileio.ReplaceFile(filepath.Join(w.directory, formatFileName(w.end.size)), start, 0o600); err != nil {
			return err
		}
		w.end.fileStart, w.end.frames = w.end.size, frames
	}
	next := w.end
	next.size = page.GetEnd()
	frame := next.frames.appendFrame(nil, wire.Encode(page))
	return w.appendBytes(frame, next)
}

// appendBytes replaces any interrupted write with content, after which the archive ends at next.
func (w *DirectoryWriter) appendBytes(content []byte, next directoryEnd) error {
	// Opening the path each time detects a file that was deleted or moved.
	file, err := os.OpenFile(filepath.Join(w.directory, formatFileName(w.end.fileStart)), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	err = writeAfter(file, w.end.frames.byteCount, content)
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("extend the archive: %w", err)
	}
	w.end = next
	return writeHead(w.directory, directoryHead{Size: next.size})
}

func writeAfter(file *os.File, offset int64, content []byte) error {
	info, err := file.Stat()
	switch {
	case err != nil:
	case info.Size() < offset:
		err = newDamageError("%s has %d bytes, expected %d", info.Name(), info.Size(), offset)
	case info.Size() > offset:
		err = file.Truncate(offset)
	}
	if err != nil {
		return err
	}
	if _, err := file.WriteAt(content, offset); err != nil {
		return err
	}
	return file.Sync()
}
