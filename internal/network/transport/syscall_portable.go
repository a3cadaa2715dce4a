//go:build !linux || race

package transport

import (
	"errors"
	"syscall"
)

// The race detector needs the annotations inside syscall.Read and syscall.Write.

func readDescriptor(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return extractErrno(syscall.Read(int(descriptor), buffer))
}

func writeDescriptor(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return extractErrno(syscall.Write(int(descriptor), buffer))
}

func extractErrno(count int, err error) (int, syscall.Errno) {
	errno, _ := errors.AsType[syscall.Errno](err)
	return count, errno
}
