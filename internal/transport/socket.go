package transport

import (
	"errors"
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
// writeOutput sends all buffered TLS records with one system call that need not block.
type socket struct {
	net.Conn
	raw syscall.RawConn

	// These two are set when the handshake completes, before any other goroutine has the socket.
	isBuffering bool
	afterRead   func(count int)

	isReading atomic.Bool
	// The arguments and results of the RawConn callbacks are fields, so that no call allocates.
	readCallback, writeCallback func(descriptor uintptr) bool
	readBuffer                  []byte
	readCount                   int
	readError                   error
	unwritten                   []byte // the rest of *writing
	writeError                  error
	shouldWait                  bool
	writing                     *[]byte // owned by the one goroutine that may call writeOutput

	mutex  sync.Mutex
	output *[]byte // ciphertext that writeOutput has not taken yet, or nil
}

func newSocket(conn net.Conn) (*socket, error) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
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
		return s.Conn.Read(buffer)
	}
	s.readBuffer = buffer
	s.isReading.Store(true)
	err := s.raw.Read(s.readCallback)
	s.isReading.Store(false)
	switch {
	case err != nil:
		return 0, err
	case s.readError != nil:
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
		if !errors.Is(s.readError, syscall.EINTR) {
			return !errors.Is(s.readError, syscall.EAGAIN)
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
	*s.output = append(*s.output, ciphertext...)
	return len(ciphertext), nil
}

// writeOutput sends the buffered ciphertext. Unless shouldWait is set, it reports false as soon as
// the kernel's buffer is full; the next call resumes.
func (s *socket) writeOutput(shouldWait bool) (isComplete bool, err error) {
	s.shouldWait = shouldWait
	for s.writing != nil || s.takeOutput() {
		if err := s.raw.Write(s.writeCallback); err != nil {
			return false, err
		}
		if len(s.unwritten) > 0 {
			return false, s.writeError
		}
		releaseBuffer(s.writing)
		s.writing, s.unwritten = nil, nil
	}
	return true, nil
}

func (s *socket) takeOutput() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.output == nil {
		return false
	}
	s.writing, s.unwritten, s.output = s.output, *s.output, nil
	return true
}

func (s *socket) tryWrite(descriptor uintptr) (isDone bool) {
	for len(s.unwritten) > 0 {
		count, err := writeDescriptor(descriptor, s.unwritten)
		switch {
		case err == nil:
			s.unwritten = s.unwritten[count:]
		case errors.Is(err, syscall.EAGAIN):
			return !s.shouldWait
		case !errors.Is(err, syscall.EINTR):
			s.writeError = err
			return true
		}
	}
	return true
}
