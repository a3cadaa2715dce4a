package objectstore

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"testing"
)

func TestTransportRefusesAnotherHostWithoutDialing(t *testing.T) {
	transport := newEndpointTransport(&url.URL{Scheme: "http", Host: "127.0.0.1:1"})
	transport.inner.DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
		t.Errorf("the transport has dialed %s", address)
		return nil, errors.ErrUnsupported
	}
	response, err := transport.RoundTrip(&http.Request{URL: &url.URL{Scheme: "http", Host: "127.0.0.2:1"}})
	if err == nil {
		_ = response.Body.Close()
	}
	if isTemporary, _ := classifyError(err); isTemporary || err == nil {
		t.Errorf("the error is %v, expected a permanent one", err)
	}
}
