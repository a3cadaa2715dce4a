package transport

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
)

// maxOutputSize bounds buffered ciphertext. Only a peer that requests TLS key updates without
// reading the replies can reach it.
const maxOutputSize = 8 * maxFlushSize

// socket is the net.Conn beneath a link's tls.Conn. After the handshake, Write only buffers, and
// flushOutput sends all buffered TLS records with one system call.
type socket struct {
	net.Conn
	raw syscall.RawConn

	// onFirstRead, if not nil, runs when the first bytes of the handshake arrive. Its error fails the handshake.
	onFirstRead func() error
	// These two are set when the handshake completes, before any other goroutine has the socket.
	isBuffering bool
	afterRead   func(count int)

	isReading atomic.Bool
	// The arguments and results of the RawConn callbacks are fields, so that no call allocates.
	readCallback, writeCallback func(descriptor uintptr) bool
	readBuffer                  []byte
	readCount                   int
	readError                   syscall.Errno
	unwritten                   []byte
	writeError                  error

	mutex  sync.Mutex
	output *[]byte // ciphertext that flushOutput has not taken yet, or nil
}

func newSocket(conn net.Conn) (*socket, error) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: conn, raw: raw}
	s.readCallback, s.writeCallback = s.tryRead, s.tryWrite
	return s, nil
}

// Read implements net.Conn.
func (s *socket) Read(buffer []byte) (int, error) {
	if s.afterRead == nil || len(buffer) == 0 {
		count, err := s.Conn.Read(buffer)
		if onFirstRead := s.onFirstRead; count > 0 && onFirstRead != nil {
			s.onFirstRead = nil
			if err := onFirstRead(); err != nil {
				return 0, err
			}
		}
		return count, err
	}
	s.readBuffer = buffer
	s.isReading.Store(true)
	err := s.raw.Read(s.readCallback)
	s.isReading.Store(false)
	switch {
	case err != nil:
		return 0, err
	case s.readError != 0:
		return 0, os.NewSyscallError("read", s.readError)
	case s.readCount == 0:
		return 0, io.EOF
	}
	s.afterRead(s.readCount)
	return s.readCount, nil
}

func (s *socket) tryRead(descriptor uintptr) (isDone bool) {
	for {
		s.readCount, s.readError = readDescriptor(descriptor, s.readBuffer)
		if s.readError != syscall.EINTR {
			return s.readError != syscall.EAGAIN
		}
	}
}

// Write implements net.Conn.
func (s *socket) Write(ciphertext []byte) (int, error) {
	if !s.isBuffering {
		return s.Conn.Write(ciphertext)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.output == nil {
		s.output = acquireBuffer()
	}
	if len(*s.output) > maxOutputSize {
		return 0, fmt.Errorf("more than %d bytes of TLS records are unsent", maxOutputSize)
	}
	*s.output = append(growBuffer(*s.output, len(ciphertext)), ciphertext...)
	return len(ciphertext), nil
}

// reserveOutput makes room for the TLS records of plaintextSize bytes.
func (s *socket) reserveOutput(plaintextSize int) {
	const minRecordSize, recordOverhead = 1 << 10, 32
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.output == nil {
		s.output = acquireBuffer()
	}
	*s.output = growBuffer(*s.output, plaintextSize+(plaintextSize/minRecordSize+1)*recordOverhead)
}

// flushOutput sends the buffered ciphertext. Only the link's writer calls it, after a Write.
func (s *socket) flushOutput() error {
	s.mutex.Lock()
	output := s.output
	s.output = nil
	s.mutex.Unlock()
	defer releaseBuffer(output)
	s.unwritten = *output
	err := s.raw.Write(s.writeCallback)
	s.unwritten = nil
	return cmp.Or(err, s.writeError)
}

func (s *socket) tryWrite(descriptor uintptr) (isDone bool) {
	for len(s.unwritten) > 0 {
		switch count, errno := writeDescriptor(descriptor, s.unwritten); errno {
		case 0:
			s.unwritten = s.unwritten[count:]
		case syscall.EAGAIN:
			return false
		case syscall.EINTR:
		default:
			s.writeError = errno
			return true
		}
	}
	return true
}
