package archive

import (
	"os"

	"golang.org/x/sys/unix"
)

// evictCachedPages makes the next read of file reach the disk, whose faults the page cache would hide.
func evictCachedPages(file *os.File) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // After a failure, the read checks the cached copy.
}
