package fileio

import (
	"errors"
	"io"
	"time"
)

const (
	// sharedLockTimeout exceeds the time in which a queue of running processes each replace a small file.
	sharedLockTimeout = 2 * time.Second
	lockPollInterval  = 5 * time.Millisecond
)

// LockFileWithTimeout is LockFile, except that it fails with ErrLocked after two seconds: the holder may be paused.
func LockFileWithTimeout(path string) (io.Closer, error) {
	for deadline := time.Now().Add(sharedLockTimeout); ; time.Sleep(lockPollInterval) {
		if lock, err := TryLockFile(path); !errors.Is(err, ErrLocked) || time.Now().After(deadline) {
			return lock, err
		}
	}
}
