package pebblekv

import (
	"bufio"
	"errors"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableBufferSize replaces Pebble's 4 KiB, with which ext4 takes four times the processor time per byte. See
// journal/record-copies.md.
const tableBufferSize = 256 << 10

var tableWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tableBufferSize) }}

// tableBufferFS buffers the writes to tables and blob files, which Pebble reads only after it has closed them.
type tableBufferFS struct{ vfs.FS }

func (f tableBufferFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if extension := filepath.Ext(name); err != nil || extension != ".sst" && extension != ".blob" {
		return file, err
	}
	writer := tableWriters.Get().(*bufio.Writer)
	writer.Reset(file)
	return &bufferedFile{file, writer}, nil
}

func (f tableBufferFS) Unwrap() vfs.FS { return f.FS }

type bufferedFile struct {
	vfs.File
	// writer is nil after Close.
	writer *bufio.Writer
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.writer.Write(data) }

func (f *bufferedFile) Sync() error { return errors.Join(f.writer.Flush(), f.File.Sync()) }

func (f *bufferedFile) SyncData() error { return errors.Join(f.writer.Flush(), f.File.SyncData()) }

// SyncTo only starts the write-back of older bytes. It never reports a full sync, which would have missed the buffer.
func (f *bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f *bufferedFile) Close() (err error) {
	if f.writer != nil {
		err = f.writer.Flush()
		tableWriters.Put(f.writer)
		f.writer = nil
	}
	return errors.Join(err, f.File.Close())
}
