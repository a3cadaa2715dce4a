package client

import (
	"context"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

type checkpointPin struct{}

func loadCheckpointPin(*protocol.Genesis, string) (*checkpointPin, error) {
	return new(checkpointPin), nil
}

func (p *checkpointPin) saveCheckpoint() error { return nil }

type pinnedResponse interface {
	GetLedger() *keyforgev1.LedgerProof
}

func invokePinned[Response pinnedResponse](ctx context.Context, c *Client, call func(serviceClient, *keyforgev1.Pin) (Response, error)) (Response, error) {
	return invoke(ctx, c.replicas, func(service serviceClient) (Response, error) { return call(service, nil) })
}
