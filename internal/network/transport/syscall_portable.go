//go:build !linux || race

package transport

import "syscall"

// The race detector needs the annotations inside syscall.Read and syscall.Write.

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Write(int(descriptor), buffer)
}
