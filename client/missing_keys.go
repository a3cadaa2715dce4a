package client

import (
	"context"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// ListMissingKeys returns the keys that operators hold and that the replica at an index in
// Config.Endpoints lacks. It is for administrators, needs no quorum, and does not retry.
func (c *Client) ListMissingKeys(ctx context.Context, endpointIndex int) (*keyforgev1.ListMissingKeysResponse, error) {
	service, err := c.getEndpointService(endpointIndex)
	if err != nil {
		return nil, err
	}
	response, err := service.ListMissingKeys(ctx, new(keyforgev1.ListMissingKeysRequest))
	return response, unwrapRefusal(err)
}

// ListUnappliedEntries returns the ledger entries that the waiting replica at an index in Config.Endpoints holds only
// in its Raft log. It is for administrators, needs no quorum, and does not retry.
func (c *Client) ListUnappliedEntries(ctx context.Context, endpointIndex int) ([]*keyforgev1.UnappliedEntry, error) {
	service, err := c.getEndpointService(endpointIndex)
	if err != nil {
		return nil, err
	}
	response, err := service.ListUnappliedEntries(ctx, new(keyforgev1.ListUnappliedEntriesRequest))
	return response.GetEntries(), unwrapRefusal(err)
}
