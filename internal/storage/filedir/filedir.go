// Package filedir is the file system beneath append-only logs. Package filedirtest has one that tears writes.
package filedir

import "github.com/fuller-keyforge/keyforge/internal/storage/kv"

// Directory holds the files of a log, which makes one call at a time.
type Directory interface {
	// ListFiles returns the size of each file by its name.
	ListFiles() (map[string]int64, error)
	// ReadFile returns size bytes from offset, or fewer if the file ends before.
	ReadFile(name string, offset, size int64) ([]byte, error)
	// WriteFile writes data at offset, which must not exceed the file's size. Offset 0 creates a missing file.
	// Until a call with kv.Sync has succeeded, a power loss can drop any sector of data. The file's name is durable only
	// after such a call at offset 0.
	WriteFile(name string, offset int64, data []byte, durability kv.Durability) error
	// TruncateFile shortens the file to size, and syncs it and its name.
	TruncateFile(name string, size int64) error
	// RemoveFile durably removes the file.
	RemoveFile(name string) error
}
