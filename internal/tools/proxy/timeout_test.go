package proxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// channelListener accepts the connections that it holds, and leaves them open when it is closed.
type channelListener chan net.Conn

func (l channelListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l channelListener) Close() error {
	close(l)
	return nil
}

func (channelListener) Addr() net.Addr { return new(net.UnixAddr) }

func TestShutdownFinishesACallThatProgresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		methods["Progress"] = newMethod(0, func(c *call, _ *struct{}) (any, error) {
			cancel()
			for range 10 {
				time.Sleep(c.Timeout / 2)
				c.restartTimeout()
			}
			return nil, c.ctx.Err()
		})
		defer delete(methods, "Progress")
		callerEnd, proxyEnd := net.Pipe()
		listener, result := make(channelListener, 1), make(chan error, 1)
		listener <- proxyEnd
		go func() { result <- (&Proxy{Timeout: time.Second}).Serve(ctx, listener) }()
		caller := &http.Client{Transport: &http.Transport{DisableKeepAlives: true,
			DialContext: func(context.Context, string, string) (net.Conn, error) { return callerEnd, nil }}}
		response, err := caller.Post("http://localhost/Progress", "text/plain", strings.NewReader(""))
		if err != nil {
			t.Errorf("the call that ran at the shutdown failed: %v", err)
		} else if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Errorf("the call that ran at the shutdown has status %d", response.StatusCode)
		}
		if err := <-result; err != nil {
			t.Error(err)
		}
		time.Sleep(time.Minute) // Time stops after the test, so timers must expire before.
	})
}

func TestStalledRequestDelaysTheShutdownOnlyByTheTransferTimeout(t *testing.T) {
	for _, path := range []string{"/GetKey", "/Unknown"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			callerEnd, proxyEnd := net.Pipe()
			listener, result := make(channelListener, 1), make(chan error, 1)
			listener <- proxyEnd
			go func() { result <- (&Proxy{Timeout: time.Second}).Serve(ctx, listener) }()
			protocoltest.Require(fmt.Fprintf(callerEnd, "POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n{", path))
			go func() { _, _ = io.Copy(io.Discard, callerEnd) }()
			synctest.Wait()
			cancel()
			time.Sleep(transferTimeout + 2*time.Second)
			if len(result) == 0 {
				t.Errorf("a stalled request for %s blocks the shutdown", path)
			}
			_ = callerEnd.Close()
			time.Sleep(time.Minute) // Time stops after the test, so timers must expire before.
		})
	}
}

// The SDK notices a deadline before the context's timer does, so only many polls reach that interval.
func TestEndOfALongPollIsNoError(t *testing.T) {
	genesis := ledgertest.NewFixture(protocoltest.NewCluster(4, 4, 3), kvtest.NewMemory()).Genesis
	credentials := protocoltest.Require(identity.NewClientCredentials("tenant", protocoltest.NewKey("tenant")))
	connection := protocoltest.Require(client.New(client.Config{Endpoints: []string{"replica.test:1"},
		Genesis: protocoltest.EncodeGenesis(genesis), Certificate: client.NewCertificate(credentials.Certificate),
		DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no network") }}))
	defer connection.Close()
	c := &call{Proxy: &Proxy{Client: connection, shutdown: t.Context()}, ctx: t.Context(), timer: time.NewTimer(time.Hour)}
	for wait := time.Microsecond; wait < 500*time.Microsecond; wait += time.Microsecond {
		if events, _, err := c.waitForEvents(new(listEventsRequest), wait); err != nil || len(events) > 0 {
			t.Fatalf("a poll of %v returned %d events and the error %v, expected an empty page", wait, len(events), err)
		}
	}
}
