package fileio

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// disableHardLinks makes linkat fail on the calling thread as it does on exFAT. The thread ends with its goroutine.
func disableHardLinks() error {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_LINKAT, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	_, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER,
		uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return errno
	}
	return nil
}

func TestExactlyOneConcurrentCreationSucceedsWithoutHardLinks(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "key")
	var creators sync.WaitGroup
	var successCount, expectedContent atomic.Int32
	for index := range byte(8) {
		creators.Go(func() {
			if err := disableHardLinks(); err != nil {
				t.Error(err)
			}
			if err := os.Link(path+".absent", path+".link"); !errors.Is(err, unix.EPERM) {
				t.Errorf("os.Link returned %v, expected the injected EPERM", err)
			}
			if err := CreateFile(path, []byte{index}, 0o600); err == nil {
				successCount.Add(1)
				expectedContent.Store(int32(index))
			} else if !errors.Is(err, fs.ErrExist) {
				t.Error(err)
			}
		})
	}
	creators.Wait()
	content, err := os.ReadFile(path)
	if err != nil || successCount.Load() != 1 || len(content) != 1 || int32(content[0]) != expectedContent.Load() {
		t.Errorf("%d creations succeeded, and the file has %v with error %v; expected 1 and [%d]", successCount.Load(),
			content, err, expectedContent.Load())
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 1 {
		t.Errorf("the directory holds %v with error %v, expected one file", entries, err)
	}
}
