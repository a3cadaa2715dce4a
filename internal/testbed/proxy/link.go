package proxy

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	readBufferSize = 16 << 10
	// windowSize limits the bytes in flight per direction, like a TCP window.
	windowSize = 4 << 20
)

func (n *Network) serveConnection(inbound net.Conn, destination netip.AddrPort) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = inbound.Close() })
	source := inbound.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	if n.waitUntilConnected(ctx, source, destination.Addr()) != nil {
		return
	}
	outbound, err := new(net.Dialer).DialContext(ctx, "tcp4", destination.String())
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = outbound.Close() })
	var directions sync.WaitGroup
	directions.Go(func() { n.copyStream(ctx, cancel, inbound, outbound, source, destination.Addr()) })
	n.copyStream(ctx, cancel, outbound, inbound, destination.Addr(), source)
	directions.Wait()
}

// copyStream forwards one direction. The end of the stream is delayed and blocked like data, and
// then calls closeLink.
func (n *Network) copyStream(ctx context.Context, closeLink func(), from, to net.Conn, sender, receiver netip.Addr) {
	queue := newSegmentQueue()
	defer context.AfterFunc(ctx, queue.closeQueue)()
	n.goroutines.Go(func() {
		buffer := make([]byte, readBufferSize)
		for {
			size, _ := from.Read(buffer) // A TCP read returns either data or an error.
			departureTime, arrivalTime := n.scheduleSegment(sender, size)
			isOpen := queue.pushSegment(segment{data: bytes.Clone(buffer[:size]), due: arrivalTime})
			if !isOpen || size == 0 || sleepUntil(ctx, departureTime) != nil {
				return
			}
		}
	})
	for {
		next, isOpen := queue.popSegment()
		if !isOpen || sleepUntil(ctx, next.due) != nil || n.waitUntilConnected(ctx, sender, receiver) != nil {
			return
		}
		if len(next.data) == 0 {
			closeLink()
			return
		}
		// After a write error the other direction still delivers what the receiver sent before it
		// closed, and then closes the link.
		_, _ = to.Write(next.data)
	}
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	remaining := time.Until(deadline)
	if remaining <= 0 {
		return nil
	}
	select {
	case <-time.After(remaining):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// segment is the result of one read. Empty data marks the end of the stream.
type segment struct {
	data []byte
	due  time.Time
}

// segmentQueue is a FIFO queue of at most windowSize bytes, for one producer and one consumer.
type segmentQueue struct {
	changed  *sync.Cond
	segments []segment
	size     int
	isClosed bool
}

func newSegmentQueue() *segmentQueue { return &segmentQueue{changed: sync.NewCond(new(sync.Mutex))} }

func (q *segmentQueue) pushSegment(s segment) (isOpen bool) {
	q.changed.L.Lock()
	defer q.changed.L.Unlock()
	for q.size >= windowSize && !q.isClosed {
		q.changed.Wait()
	}
	q.segments, q.size = append(q.segments, s), q.size+len(s.data)
	q.changed.Broadcast()
	return !q.isClosed
}

func (q *segmentQueue) popSegment() (s segment, isOpen bool) {
	q.changed.L.Lock()
	defer q.changed.L.Unlock()
	for len(q.segments) == 0 && !q.isClosed {
		q.changed.Wait()
	}
	if q.isClosed {
		return segment{}, false
	}
	s, q.segments[0] = q.segments[0], segment{}
	q.segments, q.size = q.segments[1:], q.size-len(s.data)
	q.changed.Broadcast()
	return s, true
}

func (q *segmentQueue) closeQueue() {
	q.changed.L.Lock()
	defer q.changed.L.Unlock()
	q.isClosed = true
	q.changed.Broadcast()
}
