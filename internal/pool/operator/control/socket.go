package control

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
)

const (
	// The socket has a directory of its own with mode 0700, so that it is private from its creation.
	socketDirectoryName = "control"
	socketName          = "socket"
	// maxSocketPathSize is the capacity of sockaddr_un.sun_path on macOS, which is below Linux's 107.
	maxSocketPathSize = 103
)

// callWithSocketAddress calls use with an address for the socket of dataDirectory that fits sockaddr_un.
// On Linux a longer path is reached through a descriptor of its directory.
func callWithSocketAddress[T any](dataDirectory string, use func(address string) (T, error)) (result T, err error) {
	directoryPath := filepath.Join(dataDirectory, socketDirectoryName)
	path := filepath.Join(directoryPath, socketName)
	if len(path) <= maxSocketPathSize {
		return use(path)
	}
	if runtime.GOOS != "linux" {
		return result, fmt.Errorf("socket path %s exceeds %d bytes: use a shorter data_directory", path, maxSocketPathSize)
	}
	directory, err := os.Open(directoryPath)
	if err != nil {
		return result, err
	}
	defer directory.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), socketName))
}
