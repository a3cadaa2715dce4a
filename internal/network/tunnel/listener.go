package tunnel

import (
	"context"
	"errors"
	"net"
	"sync"
)

// Listener is a net.Listener for the connections that Connect makes within the process.
type Listener struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

// NewListener returns an open listener.
func NewListener() *Listener {
	return &Listener{connections: make(chan net.Conn), closed: make(chan struct{})}
}

// Connect returns a connection whose other end Accept has returned.
func (l *Listener) Connect(ctx context.Context) (net.Conn, error) {
	client, server, err := NewSocketPair()
	if err != nil {
		return nil, err
	}
	select {
	case l.connections <- server:
		return client, nil
	case <-l.closed:
		err = net.ErrClosed
	case <-ctx.Done():
		err = ctx.Err()
	}
	return nil, errors.Join(err, client.Close(), server.Close())
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *Listener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

// Addr implements net.Listener.
func (*Listener) Addr() net.Addr { return &net.UnixAddr{Net: "unix", Name: "tunnel"} }
