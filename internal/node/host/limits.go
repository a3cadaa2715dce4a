package host

import (
	"fmt"
	"io/fs"
	"math"
	"path"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// minFreeInodeCount covers the files that a store creates between two checks.
const minFreeInodeCount = 1024

// DiskSpace is what an unprivileged process can still allocate in a file system.
type DiskSpace struct {
	FreeBytes uint64
	// FreeInodeCount is math.MaxUint64 in a file system without a fixed number of inodes.
	FreeInodeCount uint64
}

// ReadDiskSpace returns the space of the file system that holds directory.
func ReadDiskSpace(directory string) (DiskSpace, error) {
	var usage unix.Statfs_t
	if err := unix.Statfs(directory, &usage); err != nil {
		return DiskSpace{}, fmt.Errorf("read the free space of %s: %w", directory, err)
	}
	space := DiskSpace{FreeBytes: usage.Bavail * uint64(usage.Bsize), FreeInodeCount: usage.Ffree}
	if usage.Files == 0 {
		space.FreeInodeCount = math.MaxUint64
	}
	return space, nil
}

// GetUsableBytes returns FreeBytes, or 0 if too few inodes are left to create files.
func (s DiskSpace) GetUsableBytes() uint64 {
	if s.FreeInodeCount < minFreeInodeCount {
		return 0
	}
	return s.FreeBytes
}

// readResourceLimit returns the soft limit, which the Go runtime has raised to the hard one for RLIMIT_NOFILE.
func readResourceLimit(resource int) uint64 {
	var limit unix.Rlimit
	if err := unix.Getrlimit(resource, &limit); err != nil {
		panic(fmt.Sprintf("getrlimit of resource %d: %v", resource, err))
	}
	return limit.Cur
}

var (
	totalMemoryPattern  = regexp.MustCompile(`(?m)^MemTotal: +(\d+) kB$`)
	controlGroupPattern = regexp.MustCompile(`(?m)^0::(/.*)$`)
)

// readMemoryLimit returns the least of the machine's memory and of memory.max in the process's control groups of
// version 2, in bytes. A file that is missing in root sets no limit.
func readMemoryLimit(root fs.FS) int64 {
	readText := func(name string) string {
		content, _ := fs.ReadFile(root, name)
		return strings.TrimSpace(string(content))
	}
	limit := int64(math.MaxInt64)
	applyLimit := func(number string, unit int64) {
		if value, err := strconv.ParseInt(number, 10, 64); err == nil { // An unlimited group has "max".
			limit = min(limit, value*unit)
		}
	}
	if match := totalMemoryPattern.FindStringSubmatch(readText("proc/meminfo")); match != nil {
		applyLimit(match[1], 1<<10)
	}
	if match := controlGroupPattern.FindStringSubmatch(readText("proc/self/cgroup")); match != nil {
		for group := path.Clean(match[1]); ; group = path.Dir(group) {
			applyLimit(readText(path.Join("sys/fs/cgroup", group, "memory.max")), 1)
			if group == "/" {
				break
			}
		}
	}
	return limit
}
