package client

import (
	"context"
	"crypto/tls"
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
)

func TestMissingMethodNamesAnEarlierRelease(t *testing.T) {
	replicas := &replicaSet{endpointCount: 2}
	for range replicas.endpointCount {
		replicas.addLink(apilink.Options{TLS: new(tls.Config)})
	}
	defer replicas.closeLinks()
	var state retryState
	missing := connect.NewError(connect.CodeUnimplemented, errors.New("404 Not Found"))
	if _, err := state.handleFailure(t.Context(), replicas, 0, missing); err != nil {
		t.Fatalf("handleFailure returned %v, expected another attempt", err)
	}
	if err := state.explainTimeout(context.DeadlineExceeded); errors.Is(err, ErrUnavailable) ||
		!strings.Contains(err.Error(), "earlier release") {
		t.Fatalf("the error is %v", err)
	}
}
