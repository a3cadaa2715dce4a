package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// requestBranch returns the branch of the replica's ledger.
func requestBranch(ctx context.Context, service serviceClient) (*record.Branch, error) {
	ctx, call := connect.NewClientContext(ctx)
	if _, err := requestCheckpoint(ctx, service, nil); err != nil {
		return nil, err
	}
	return new(apilink.ParseBranch(call.ResponseHeader())), nil
}

// readAgreedBranch asks two replicas, so that one cannot hide a recovery.
func (c *Client) readAgreedBranch(ctx context.Context) (*record.Branch, error) {
	return readAgreed(ctx, c, "recoveries", requestBranch, func(a, b *record.Branch) bool { return *a == *b })
}
