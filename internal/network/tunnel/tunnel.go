// Package tunnel carries byte streams over the links between nodes, where a network path is blocked. It neither
// authenticates nor repeats data: TLS runs inside each tunnel, from end to end. See journal/tunnels.md.
package tunnel

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

const (
	// windowFrameCount bounds the unacknowledged frames in each direction, so a tunnel holds at most 2 MiB of a link's
	// queue, and of its receiver's memory.
	windowFrameCount = 128
	// maxTunnelCount bounds the tunnels that one peer has opened.
	maxTunnelCount = 8
	openTimeout    = 3 * time.Second
)

var errClosed = errors.New("the peer closed the tunnel, or its link changed")

// Acceptor connects to the destination that peer names, or returns an error. It may block until ctx ends.
type Acceptor func(ctx context.Context, peer signature.PublicKey, destination string) (net.Conn, error)

// Multiplexer holds the tunnels of one node. It is safe for concurrent use.
type Multiplexer struct {
	ctx    context.Context // ends with Close
	cancel context.CancelFunc
	sender message.Sender
	accept Acceptor

	mutex   sync.Mutex
	tunnels map[tunnelKey]*tunnel
}

type tunnelKey struct {
	peer signature.PublicKey
	id   [8]byte
}

type tunnel struct {
	tunnelKey
	ctx       context.Context
	cancel    context.CancelFunc
	isInbound bool
	accepted  chan struct{}
	// received holds the data that the local connection has not taken. A nil element follows the last one.
	received chan []byte
	// unacknowledged has one element for each frame of data in flight.
	unacknowledged chan struct{}
}

// NewMultiplexer returns one without tunnels. sender must be safe for concurrent use, and encode before it returns.
func NewMultiplexer(sender message.Sender, accept Acceptor) *Multiplexer {
	m := &Multiplexer{sender: sender, accept: accept, tunnels: make(map[tunnelKey]*tunnel)}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	return m
}

// Close ends all present and future tunnels.
func (m *Multiplexer) Close() { m.cancel() }

// CloseTunnels ends those with peer, after a change of its link that may have lost frames.
func (m *Multiplexer) CloseTunnels(peer signature.PublicKey) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, t := range m.tunnels {
		if key.peer == peer {
			t.cancel()
		}
	}
}

// addTunnel requires m.mutex.
func (m *Multiplexer) addTunnel(key tunnelKey, isInbound bool) *tunnel {
	t := &tunnel{tunnelKey: key, isInbound: isInbound, accepted: make(chan struct{}, 1),
		received: make(chan []byte, windowFrameCount+1), unacknowledged: make(chan struct{}, windowFrameCount)}
	t.ctx, t.cancel = context.WithCancel(m.ctx)
	m.tunnels[key] = t
	context.AfterFunc(t.ctx, func() {
		m.mutex.Lock()
		delete(m.tunnels, key)
		m.mutex.Unlock()
		m.sendFrame(key, message.TunnelClose, nil)
	})
	return t
}

func (m *Multiplexer) sendFrame(key tunnelKey, operation message.TunnelOperation, data []byte) {
	m.sender.Send(key.peer, &message.TunnelFrame{ID: key.id, Operation: operation, Data: data})
}

// Dial returns a connection to the one that the Acceptor of peer returns for destination. ctx covers only the dial.
func (m *Multiplexer) Dial(ctx context.Context, peer signature.PublicKey, destination string) (net.Conn, error) {
	key := tunnelKey{peer: peer}
	_, _ = rand.Read(key.id[:]) // Never fails.
	m.mutex.Lock()
	t := m.addTunnel(key, false)
	m.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	m.sendFrame(key, message.TunnelOpen, []byte(destination))
	var local, remote net.Conn
	err := errClosed
	select {
	case <-t.accepted:
		local, remote, err = NewSocketPair()
	case <-t.ctx.Done():
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		t.cancel()
		return nil, fmt.Errorf("open a tunnel: %w", err)
	}
	go m.copyData(t, remote)
	return local, nil
}

// HandleFrame never blocks.
func (m *Multiplexer) HandleFrame(from signature.PublicKey, frame *message.TunnelFrame) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	key := tunnelKey{from, frame.ID}
	t := m.tunnels[key]
	if t == nil {
		if frame.Operation == message.TunnelOpen {
			m.acceptTunnel(key, string(frame.Data))
		}
		return
	}
	switch frame.Operation {
	case message.TunnelAccept:
		trySend(t.accepted, struct{}{})
	case message.TunnelData:
		if len(frame.Data) == 0 || !trySend(t.received, frame.Data) {
			t.cancel()
		}
	case message.TunnelAcknowledge:
		select {
		case <-t.unacknowledged:
		default:
		}
	case message.TunnelClose:
		// Data that the local connection does not take in time must not keep the tunnel open.
		if trySend(t.received, nil) {
			time.AfterFunc(openTimeout, t.cancel)
		}
	case message.TunnelRefuse:
		t.cancel()
	case message.TunnelOpen:
	}
}

// trySend reports whether channel had capacity for value.
func trySend[T any](channel chan<- T, value T) bool {
	select {
	case channel <- value:
		return true
	default:
		return false
	}
}

// acceptTunnel requires m.mutex.
func (m *Multiplexer) acceptTunnel(key tunnelKey, destination string) {
	inboundCount := 0
	for other, t := range m.tunnels {
		if other.peer == key.peer && t.isInbound {
			inboundCount++
		}
	}
	if inboundCount >= maxTunnelCount {
		m.sendFrame(key, message.TunnelRefuse, nil)
		return
	}
	t := m.addTunnel(key, true)
	go func() {
		connection, err := m.accept(t.ctx, key.peer, destination)
		if err != nil {
			m.sendFrame(key, message.TunnelRefuse, nil)
			t.cancel()
			return
		}
		m.sendFrame(key, message.TunnelAccept, nil)
		m.copyData(t, connection)
	}()
}

// copyData joins connection to t until either ends, and then closes both.
func (m *Multiplexer) copyData(t *tunnel, connection net.Conn) {
	defer t.cancel()
	context.AfterFunc(t.ctx, func() { _ = connection.Close() })
	go m.deliverData(t, connection)
	for buffer := make([]byte, message.MaxTunnelDataSize); ; {
		select {
		case t.unacknowledged <- struct{}{}:
		case <-t.ctx.Done():
			return
		}
		count, err := connection.Read(buffer)
		if err != nil {
			return
		}
		m.sendFrame(t.tunnelKey, message.TunnelData, buffer[:count])
	}
}

func (m *Multiplexer) deliverData(t *tunnel, connection net.Conn) {
	defer t.cancel()
	for {
		select {
		case data := <-t.received:
			if data == nil {
				return
			}
			if _, err := connection.Write(data); err != nil {
				return
			}
			m.sendFrame(t.tunnelKey, message.TunnelAcknowledge, nil)
		case <-t.ctx.Done():
			return
		}
	}
}
