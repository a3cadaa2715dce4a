package apiserver

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
)

// callHandler serves one request through a deadlineWriter, over HTTP/2 with a small window.
func callHandler(t *testing.T, handle func(*deadlineWriter)) *http.Response {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	host := nettest.NewHost(t.Context())
	server := &http.Server{Protocols: &protocols, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		writer := &deadlineWriter{ResponseWriter: w, timeout: writeTimeout}
		handle(writer)
		writer.waitUntilSent(r)
	})}
	go func() { _ = server.Serve(host) }()
	t.Cleanup(func() { _ = server.Close() })
	caller := &http.Client{Transport: &http.Transport{Protocols: &protocols,
		HTTP2:       &http.HTTP2Config{MaxReceiveBufferPerStream: 16},
		DialContext: func(context.Context, string, string) (net.Conn, error) { return host.DialUnbuffered(), nil }}}
	response, err := caller.Get("http://replica.test/")
	if err != nil {
		t.Fatal(err)
	}
	return response
}

func TestIdleStreamOutlastsTheWriteTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		response := callHandler(t, func(w *deadlineWriter) {
			_, _ = io.WriteString(w, "first ") // The caller checks the body.
			w.Flush()
			time.Sleep(2 * writeTimeout)
			_, _ = io.WriteString(w, "second ")
			time.Sleep(2 * writeTimeout)
			_, _ = io.WriteString(w, "third")
		})
		defer response.Body.Close()
		if body, err := io.ReadAll(response.Body); err != nil || string(body) != "first second third" {
			t.Errorf("the body is %q with error %v, expected all three parts", body, err)
		}
	})
}

func TestUnreadFlushEndsAfterTheWriteTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		durations := make(chan time.Duration)
		response := callHandler(t, func(w *deadlineWriter) {
			_, _ = w.Write(make([]byte, 100)) // It fits the server's buffer, and not the caller's window.
			startTime := time.Now()
			w.Flush()
			durations <- time.Since(startTime)
		})
		defer response.Body.Close()
		if duration := <-durations; duration != writeTimeout {
			t.Errorf("the flush took %s, expected %s", duration, writeTimeout)
		}
	})
}
