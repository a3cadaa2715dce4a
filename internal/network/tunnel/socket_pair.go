package tunnel

import (
	"errors"
	"net"
	"os"
	"syscall"
)

// NewSocketPair returns two connected sockets. Unlike those of a net.Pipe, they have descriptors, which a link needs.
func NewSocketPair() (first, second net.Conn, err error) {
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	firstFile, secondFile := os.NewFile(uintptr(descriptors[0]), "tunnel"), os.NewFile(uintptr(descriptors[1]), "tunnel")
	defer firstFile.Close() // net.FileConn duplicates the descriptors.
	defer secondFile.Close()
	if first, err = net.FileConn(firstFile); err != nil {
		return nil, nil, err
	}
	if second, err = net.FileConn(secondFile); err != nil {
		return nil, nil, errors.Join(err, first.Close())
	}
	return first, second, nil
}
