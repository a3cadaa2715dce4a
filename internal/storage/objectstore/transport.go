package objectstore

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"
)

// idleTimeout ends a request whose connection transfers no byte for that long.
const idleTimeout = 20 * time.Second

// endpointTransport sends requests only to one endpoint, and uses no proxy. The library replaces some of Amazon's
// host names by others.
type endpointTransport struct {
	endpoint *url.URL
	inner    *http.Transport
}

func newEndpointTransport(endpoint *url.URL) *endpointTransport {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{Timeout: idleTimeout}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return idleTimeoutConnection{connection}, nil
	}
	return &endpointTransport{endpoint, &http.Transport{DialContext: dial, DisableCompression: true,
		MaxIdleConnsPerHost: 32, IdleConnTimeout: idleTimeout / 2}}
}

// foreignHostError is a request that endpointTransport has refused.
type foreignHostError struct{ requested, configured string }

func (e *foreignHostError) Error() string {
	return fmt.Sprintf("the bucket's region needs the host %s, and AWS_ENDPOINT_URL has %s", e.requested, e.configured)
}

// RoundTrip implements http.RoundTripper.
func (t *endpointTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Hostname() == t.endpoint.Hostname() {
		return t.inner.RoundTrip(request)
	}
	if request.Body != nil {
		_ = request.Body.Close() // It is in memory.
	}
	return nil, &foreignHostError{request.URL.Hostname(), t.endpoint.Hostname()}
}

// idleTimeoutConnection extends the deadline of both directions at each call, so an upload keeps the wait for its
// response alive.
type idleTimeoutConnection struct{ net.Conn }

func (c idleTimeoutConnection) Read(buffer []byte) (int, error) {
	if err := c.SetDeadline(time.Now().Add(idleTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

func (c idleTimeoutConnection) Write(buffer []byte) (int, error) {
	if err := c.SetDeadline(time.Now().Add(idleTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(buffer)
}
