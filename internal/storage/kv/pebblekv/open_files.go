package pebblekv

import "syscall"

const (
	// baseOpenFileCount bounds the file descriptors of a store of any size (journal/replica-memory.md).
	baseOpenFileCount = 128
	// Reopening files slows random reads, so a store with ProfileLarge also takes RLIMIT_NOFILE / extraFileDivisor, if
	// that limit is at least minLimitForExtraFiles (journal/current-keys.md).
	minLimitForExtraFiles, extraFileDivisor, maxExtraFileCount = 16384, 8, 8192
)

// CountExtraOpenFiles returns how many more files than other stores one with ProfileLarge keeps open, in a process
// whose RLIMIT_NOFILE is limit.
func CountExtraOpenFiles(limit uint64) int {
	if limit < minLimitForExtraFiles {
		return 0
	}
	return int(min(limit/extraFileDivisor, maxExtraFileCount))
}

func computeMaxOpenFileCount(profile Profile) int {
	var limit syscall.Rlimit
	if profile != ProfileLarge || syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return baseOpenFileCount
	}
	return baseOpenFileCount + CountExtraOpenFiles(limit.Cur)
}
