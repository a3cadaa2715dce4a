package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
)

// A frame is a 4-byte big-endian length and that many bytes. An empty frame is a keepalive.
const frameHeaderSize = 4

var (
	errClosedByPeer   = errors.New("the peer closed the link")
	errTruncatedFrame = errors.New("truncated frame")
	errOversizedFrame = errors.New("oversized frame")
)

// appendFrame appends a frame whose body is what appendBody appends.
func appendFrame(destination []byte, appendBody func([]byte) []byte) []byte {
	start := len(destination)
	destination = appendBody(append(destination, make([]byte, frameHeaderSize)...))
	binary.BigEndian.PutUint32(destination[start:], uint32(len(destination)-start-frameHeaderSize))
	return destination
}

// frameReader needs no buffer of its own, because its source is a tls.Conn, which has one.
type frameReader struct {
	source  io.Reader
	maxSize int
	header  [frameHeaderSize]byte
	// isReadingBody is set between a frame's header and its end.
	isReadingBody atomic.Bool
}

// readFrame returns the next body in a new slice, which a decoded message may alias.
func (r *frameReader) readFrame() ([]byte, error) {
	if count, err := io.ReadFull(r.source, r.header[:]); count > 0 && err != nil {
		return nil, fmt.Errorf("%w: the stream ended after %d of %d header bytes: %w", errTruncatedFrame, count,
			frameHeaderSize, err)
	} else if errors.Is(err, io.EOF) {
		return nil, errClosedByPeer
	} else if err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(r.header[:])
	if int64(size) > int64(r.maxSize) {
		return nil, fmt.Errorf("%w: %d bytes exceed the limit of %d", errOversizedFrame, size, r.maxSize)
	}
	body := make([]byte, size)
	r.isReadingBody.Store(true)
	defer r.isReadingBody.Store(false)
	if count, err := io.ReadFull(r.source, body); err != nil {
		return nil, fmt.Errorf("%w: the stream ended after %d of %d bytes: %w", errTruncatedFrame, count, size, err)
	}
	return body, nil
}
