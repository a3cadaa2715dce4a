//go:build !race

package transport

import (
	"syscall"
	"unsafe"
)

// The descriptors are non-blocking, so these calls bypass the scheduler. syscall.Read and
// syscall.Write wake the runtime's monitor thread in a mostly idle process, which then polls every
// 20 µs. See journal/transport.md for the measured cost.

func readDescriptor(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return transferBytes(syscall.SYS_READ, descriptor, buffer)
}

func writeDescriptor(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return transferBytes(syscall.SYS_WRITE, descriptor, buffer)
}

func transferBytes(trap, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	count, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	return int(count), errno
}
