package apiserver

import (
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestLeakedConnectionsDisplaceOnlyTheirOwnersOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newConnectionTable(newRefusalLog(slog.New(slog.DiscardHandler), nil))
		openConnections := func(owner string, count int) {
			for range count {
				socket, _ := net.Pipe()
				table.recordUse(table.addConnection(t.Context(), tls.Server(socket, nil)), owner)
			}
		}
		openConnections("bob", 100)
		openConnections("alice", 2*maxConnectionCount)
		openConnections("administrator", 1)
		for owner, expected := range map[string]int{"bob": 100, "administrator": 1, "alice": maxConnectionCount - 101} {
			if actual := table.entriesByOwner[owner].Len(); actual != expected {
				t.Errorf("%s has %d connections, expected %d", owner, actual, expected)
			}
		}
	})
}

type addressedSocket struct {
	net.Conn
	address string
}

func (s addressedSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(s.address)} }

func TestHandshakesAreLimitedPerSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newConnectionTable(newRefusalLog(slog.New(slog.DiscardHandler), nil))
		var refusedCount atomic.Int32
		var handshakes sync.WaitGroup
		for range 3000 {
			handshakes.Go(func() {
				if table.waitForHandshakeToken(t.Context(), addressedSocket{address: "127.0.0.1"}) != nil {
					refusedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		startTime := time.Now()
		err := table.waitForHandshakeToken(t.Context(), addressedSocket{address: "127.0.0.2"})
		if delay := time.Since(startTime); err != nil || delay > 0 || refusedCount.Load() != 500 {
			t.Errorf("another source waited %s with error %v after %d refusals, expected no wait after 500", delay, err,
				refusedCount.Load())
		}
		handshakes.Wait()
	})
}
