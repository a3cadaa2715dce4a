// Package nettest provides an in-memory network, which works in the virtual time of testing/synctest, and a mock DNS.
package nettest

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

// Conditions describes each direction of the connections to one Host.
type Conditions struct {
	Delay time.Duration
	// BytesPerSecond applies to each connection. Zero is unlimited.
	BytesPerSecond int
	// PauseEnd is the time before which nothing is delivered.
	PauseEnd time.Time
}

// Host is a net.Listener whose connections have large buffers, like a congested path.
type Host struct {
	accepted chan net.Conn
	ctx      context.Context
	cancel   context.CancelFunc

	mutex      sync.Mutex
	conditions Conditions
	sockets    []net.Conn
	// dropCount counts the calls to DropConnections.
	dropCount int
}

// NewHost returns a host that works until ctx ends.
func NewHost(ctx context.Context) *Host {
	host := &Host{accepted: make(chan net.Conn)}
	host.ctx, host.cancel = context.WithCancel(ctx)
	context.AfterFunc(host.ctx, host.ResetConnections)
	return host
}

// Accept implements net.Listener.
func (h *Host) Accept() (net.Conn, error) {
	select {
	case connection := <-h.accepted:
		return connection, nil
	case <-h.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Addr implements net.Listener.
func (*Host) Addr() net.Addr { return new(net.TCPAddr) }

// Close also closes the connections, like the end of a process.
func (h *Host) Close() error {
	h.cancel()
	return nil
}

// SetConditions applies to the bytes that are sent from now on.
func (h *Host) SetConditions(conditions Conditions) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.conditions = conditions
}

// ResetConnections closes the open connections, and discards their undelivered bytes.
func (h *Host) ResetConnections() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, socket := range h.sockets {
		_ = socket.Close()
	}
}

// DropConnections silently discards all further traffic of the open connections, like a NAT timeout.
func (h *Host) DropConnections() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.dropCount++
}

type acceptedSocket struct {
	net.Conn
	source netip.Addr
}

func (s acceptedSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: s.source.AsSlice()} }

// DialFrom opens a connection whose remote address, at the host, is source.
func (h *Host) DialFrom(source netip.Addr) (net.Conn, error) {
	client, clientPeer := net.Pipe()
	server, serverPeer := net.Pipe()
	select {
	case h.accepted <- acceptedSocket{server, source}:
	case <-h.ctx.Done():
		return nil, syscall.ECONNREFUSED
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.sockets = append(h.sockets, clientPeer, serverPeer)
	go h.forwardBytes(clientPeer, serverPeer, h.dropCount)
	go h.forwardBytes(serverPeer, clientPeer, h.dropCount)
	return client, nil
}

// DialUnbuffered returns a connection on which each write waits for its reader. Conditions do not apply to it.
func (h *Host) DialUnbuffered() net.Conn {
	dialed, accepted := net.Pipe()
	h.accepted <- accepted
	return dialed
}

func (h *Host) getState() (_ Conditions, dropCount int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.conditions, h.dropCount
}

func (h *Host) forwardBytes(source, destination net.Conn, dropCount int) {
	previous := make(chan struct{})
	close(previous)
	var sendTime time.Time
	buffer := make([]byte, 4096)
	for isOpen := true; isOpen; {
		count, err := source.Read(buffer)
		isOpen = err == nil
		conditions, currentDropCount := h.getState()
		if currentDropCount != dropCount {
			continue
		}
		sendTime = time.Now().Add(max(0, time.Until(sendTime), time.Until(conditions.PauseEnd)))
		if conditions.BytesPerSecond > 0 {
			sendTime = sendTime.Add(time.Duration(count) * time.Second / time.Duration(conditions.BytesPerSecond))
		}
		data, predecessor, delivered := append([]byte(nil), buffer[:count]...), previous, make(chan struct{})
		arrival := sendTime.Add(conditions.Delay)
		previous = delivered
		go func() {
			defer close(delivered)
			transit, cancel := context.WithDeadline(h.ctx, arrival)
			defer cancel()
			<-transit.Done()
			<-predecessor
			if err != nil {
				_ = destination.Close()
			} else {
				_, _ = destination.Write(data) // The opposite direction reports a closed peer.
			}
		}()
	}
}
