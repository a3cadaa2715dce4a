//go:build amd64 || arm64

package cheat

import (
	"io"
	"os"
	"syscall"
	"unsafe"
)

// A cheating process makes these calls in every session. They bypass the scheduler, which would otherwise wake the
// runtime's monitor thread and add its polling to the measured node. See journal/operator-overhead.md.

// isLinked returns false unless file is known to have a name.
func isLinked(file *os.File) bool {
	var status syscall.Stat_t
	_, _, errno := syscall.RawSyscall(syscall.SYS_FSTAT, file.Fd(), uintptr(unsafe.Pointer(&status)), 0)
	return errno == 0 && status.Nlink > 0
}

type rawWriter struct{ *os.File }

func (w rawWriter) Write(data []byte) (int, error) {
	count, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, w.Fd(), uintptr(unsafe.Pointer(unsafe.SliceData(data))),
		uintptr(len(data)))
	switch {
	case errno != 0:
		return 0, os.NewSyscallError("write", errno)
	case int(count) < len(data):
		return int(count), io.ErrShortWrite
	}
	return len(data), nil
}
