package client

import (
	"context"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// requestVerdicts also returns the branch of the replica's ledger.
func requestVerdicts(
	ctx context.Context, service serviceClient, request *keyforgev1.ListVerdictsRequest,
) (*keyforgev1.ListVerdictsResponse, record.Branch, error) {
	ctx, call := connect.NewClientContext(ctx)
	response, err := service.ListVerdicts(ctx, request)
	if err != nil {
		return nil, record.Branch{}, err
	}
	return response, apilink.ParseBranch(call.ResponseHeader()), nil
}

func requestBranch(ctx context.Context, service serviceClient) (*record.Branch, error) {
	_, branch, err := requestVerdicts(ctx, service, &keyforgev1.ListVerdictsRequest{AfterLedgerIndex: afterAllVerdicts})
	return &branch, err
}

// readAgreedBranch asks two replicas, so that one cannot hide a recovery.
func (c *Client) readAgreedBranch(ctx context.Context) (*record.Branch, error) {
	return readAgreed(ctx, c, "recoveries", requestBranch, func(a, b *record.Branch) bool { return *a == *b })
}
