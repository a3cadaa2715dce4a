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
