package pebblekv

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime/debug"
	"syscall"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Open makes each failed read of a table or a blob file stop with its path, whichever goroutine reads.
func (f failStopFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	extension := filepath.Ext(name)
	if extension != ".sst" && extension != ".blob" {
		return f.FS.Open(name, options...)
	}
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, f.logger.stopOnReadError(err)
	}
	if extension == ".blob" {
		if err := verifyBlobFooter(file); err != nil {
			return nil, f.logger.stopOnReadError(errors.Join(fmt.Errorf("read the footer of %s: %w", name, err), file.Close()))
		}
	}
	return immutableFile{file, name, f.logger}, nil
}

// verifyBlobFooter precedes Pebble's own check, whose failure is a panic that names no file.
func verifyBlobFooter(file vfs.File) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return err
}

// immutableFile is a table or a blob file. Pebble reads only ranges that it has written, so io.EOF is damage too.
type immutableFile struct {
	vfs.File
	path   string
	logger pebbleLogger
}

func (f immutableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if err != nil {
		err = f.logger.stopOnReadError(fmt.Errorf("read offset %d of %s: %w", offset, f.path, err))
	}
	return count, err
}

// stopOnReadError returns only nil and the errors of an exhausted resource, which say nothing about the files.
func (l pebbleLogger) stopOnReadError(err error) error {
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM) {
		return err
	}
	return l.stopOnError(err)
}

// stopOnPanic takes the result of recover. The HTTP server would otherwise hide the panic, and keep serving.
func (l pebbleLogger) stopOnPanic(value any) {
	if value != nil {
		l.Fatalf("panic in a read: %v\n%s", value, debug.Stack())
	}
}
