package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const (
	lockFileName = ".lock"
	// DefaultFileSize is the default of DirectoryWriter.FileSize.
	DefaultFileSize = 64 << 20
)

// DirectoryWriter appends pages to the files in a Directory, which it locks. It never changes a complete page.
type DirectoryWriter struct {
	// FileSize is the number of bytes after which the next page starts a new file.
	FileSize int64

	files     Files
	directory string
	lock      io.Closer
	end       archiveEnd
}

func openDirectory(ctx context.Context, files Files) (*DirectoryWriter, error) {
	directory := files.Location.String()
	if err := fileio.CreateDirectory(directory, 0o700); err != nil {
		return nil, err
	}
	isNew, err := isNewLocation(ctx, files.Location)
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
		err = writeHead(directory, 1)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &DirectoryWriter{FileSize: DefaultFileSize, files: files, directory: directory, lock: lock}, nil
}

func writeHead(directory string, size uint64) error {
	return fileio.ReplaceFile(filepath.Join(directory, headFileName), encodeHead(archiveHead{Size: size}), 0o600)
}

// Close releases the directory.
func (w *DirectoryWriter) Close() error { return w.lock.Close() }

// ResumeArchive implements Writer.
func (w *DirectoryWriter) ResumeArchive(ctx context.Context, rebuilder *ledger.Rebuilder) (*Archive, error) {
	resumed, end, err := w.files.resumeReplay(ctx, rebuilder)
	if err != nil {
		return nil, err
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
	key := w.files.Key
	if w.files.KeepsPlaintext {
		key = w.end.frames.key
	}
	if !w.end.hasPlainName() || w.end.frames.key != key ||
		w.end.frames.byteCount >= w.FileSize && w.end.fileStart < w.end.size {
		frames, start := encodeFileStart(w.files.Genesis, key)
		// The scan under the lock found no page that starts here. After a crash, an empty file would count as damage.
		if err := fileio.ReplaceFile(filepath.Join(w.directory, formatFileName(w.end.size)), start, 0o600); err != nil {
			return err
		}
		w.end.fileStart, w.end.fileName, w.end.frames = w.end.size, formatFileName(w.end.size), frames
	}
	next := w.end
	next.size = page.GetEnd()
	frame := next.frames.appendPage(nil, page)
	return w.appendBytes(frame, next)
}

// appendBytes replaces any interrupted write with content, after which the archive ends at next.
func (w *DirectoryWriter) appendBytes(content []byte, next archiveEnd) error {
	// Opening the path each time detects a file that was deleted or moved.
	file, err := os.OpenFile(filepath.Join(w.directory, w.end.fileName), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	err = writeAfter(file, w.end.frames.byteCount, content)
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("extend the archive: %w", err)
	}
	w.end = next
	return writeHead(w.directory, next.size)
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
