package apiserver

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
)

type closeRecorder struct {
	net.Conn
	isClosed atomic.Bool
}

func (r *closeRecorder) Close() error {
	r.isClosed.Store(true)
	return nil
}

func TestBurstOfRefusalsIsBoundedWhileAResetHoldsTheMutex(t *testing.T) {
	const limit, excessCount = maxStreamCount, 100
	writer := &refusalWriter{errorWriter: connect.NewErrorWriter()}
	var handlers sync.WaitGroup
	returned := make(chan struct{}, 2*limit)
	refuseRequests := func(count int) *closeRecorder {
		socket := new(closeRecorder)
		ctx := context.WithValue(t.Context(), connectionKey{}, &connectionEntry{connection: tls.Server(socket, nil)})
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)
		for range count {
			handlers.Go(func() {
				writer.writeRefusal(httptest.NewRecorder(), request, errNoLeader)
				returned <- struct{}{}
			})
		}
		return socket
	}
	writer.mutex.Lock()
	flooding := refuseRequests(limit + excessCount)
	for index := range excessCount {
		select {
		case <-returned:
		case <-time.After(time.Minute):
			writer.mutex.Unlock()
			t.Fatalf("%d handlers wait, expected at most %d", limit+excessCount-index, limit)
		}
	}
	other := refuseRequests(1)
	// The other request must arrive while the limit is reached. It then waits for the mutex, or is dropped.
	for writer.runningCount.Load() <= limit && !other.isClosed.Load() {
		time.Sleep(time.Millisecond)
	}
	writer.mutex.Unlock()
	handlers.Wait()
	if !flooding.isClosed.Load() || other.isClosed.Load() {
		t.Errorf("isClosed is %t for the flooding connection and %t for the other, expected true and false",
			flooding.isClosed.Load(), other.isClosed.Load())
	}
}
