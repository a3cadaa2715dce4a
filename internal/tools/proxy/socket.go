package proxy

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"strings"
	"syscall"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// lockedListener releases the socket's lock after it has removed the socket.
type lockedListener struct {
	net.Listener
	lock io.Closer
}

func (l lockedListener) Close() error { return errors.Join(l.Listener.Close(), l.lock.Close()) }

// Listen creates a socket that only its owner can use or, with allowsGroup, also its group. It replaces the socket of
// a proxy that has crashed. It changes the process's umask for the duration of the call.
func Listen(path string, allowsGroup bool) (_ net.Listener, err error) {
	maxPathSize := len(syscall.RawSockaddrUnix{}.Path) - 1
	switch info, err := os.Lstat(path); {
	case strings.HasPrefix(path, "@"):
		return nil, fmt.Errorf("%s names an abstract socket, to which every user could connect; expected a file", path)
	case len(path) > maxPathSize:
		return nil, fmt.Errorf("the socket's path has %d bytes, expected at most %d", len(path), maxPathSize)
	case err == nil && info.Mode().Type() != fs.ModeSocket:
		return nil, fmt.Errorf("%s exists, and is not a socket", path)
	}
	lock, err := fileio.TryLockFile(path + ".lock")
	if err != nil {
		return nil, fmt.Errorf("lock socket %s, which another proxy may be serving: %w", path, err)
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, lock.Close())
		}
	}()
	if connection, err := net.Dial("unix", path); err == nil {
		return nil, errors.Join(fmt.Errorf("another program serves socket %s", path), connection.Close())
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	previousMask := syscall.Umask(0o077) // No other user may connect before the Chmod.
	listener, err := net.Listen("unix", path)
	syscall.Umask(previousMask)
	if err != nil {
		return nil, err
	}
	mode := fs.FileMode(0o600)
	if allowsGroup {
		mode = 0o660
	}
	if err := os.Chmod(path, mode); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return lockedListener{listener, lock}, nil
}
