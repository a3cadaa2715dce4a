package client

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func newUnreachableClient(t *testing.T) *Client {
	client := protocoltest.Require(New(Config{Endpoints: []string{"replica.test:1", "replica.test:2"},
		Genesis:     protocoltest.EncodeGenesis(ledgertest.NewCluster(5, 4, 3).Genesis),
		DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }}))
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestRequestWithInvalidUTF8IsAnInvalidArgument(t *testing.T) {
	client := newUnreachableClient(t)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	listEvents := func(ctx context.Context, service serviceClient) (*keyforgev1.ListAuditEventsResponse, error) {
		return service.ListAuditEvents(ctx, &keyforgev1.ListAuditEventsRequest{Tenant: "m\xfcller"})
	}
	for name, err := range map[string]error{
		"without retries": classifyEndpointError(getError(listEvents(ctx, client.replicas.links[0].Service))),
		"with retries":    getError(readAgreed(ctx, client, "page", listEvents, nil)),
	} {
		if !errors.Is(err, ErrInvalidArgument) || errors.Is(err, ErrUnavailable) {
			t.Errorf("the call %s returned error %v, expected only ErrInvalidArgument", name, err)
		}
	}
}
