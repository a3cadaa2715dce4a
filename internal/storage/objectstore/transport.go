package objectstore

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
)

// endpointTransport sends requests only to one endpoint, and uses no proxy. The library replaces some of Amazon's
// host names by others.
type endpointTransport struct {
	endpoint *url.URL
	inner    *http.Transport
}

func newEndpointTransport(endpoint *url.URL) *endpointTransport {
	return &endpointTransport{endpoint, &http.Transport{DialContext: (&net.Dialer{Timeout: minIdleTimeout}).DialContext,
		TLSHandshakeTimeout: minIdleTimeout, DisableCompression: true, MaxIdleConnsPerHost: 32,
		IdleConnTimeout: minIdleTimeout / 2}}
}

// foreignHostError is a request that endpointTransport has refused.
type foreignHostError struct{ requested, configured string }

func (e *foreignHostError) Error() string {
	return fmt.Sprintf("the bucket's region needs the host %s, and AWS_ENDPOINT_URL has %s", e.requested, e.configured)
}

// RoundTrip implements http.RoundTripper.
func (t *endpointTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Hostname() != t.endpoint.Hostname() {
		if request.Body != nil {
			_ = request.Body.Close() // It is in memory.
		}
		return nil, &foreignHostError{request.URL.Hostname(), t.endpoint.Hostname()}
	}
	reportProgress := request.Context().Value(progressKey{}).(func())
	if request.ContentLength > 0 {
		request = request.Clone(request.Context())
		request.Body = progressReader{request.Body, reportProgress}
	}
	response, err := t.inner.RoundTrip(request)
	if err == nil {
		response.Body = progressReader{response.Body, reportProgress}
	}
	return response, err
}

// progressKey is the context key of the function that each request calls when it has transferred bytes.
type progressKey struct{}

type progressReader struct {
	io.ReadCloser
	reportProgress func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	if count > 0 {
		r.reportProgress()
	}
	return count, err
}
