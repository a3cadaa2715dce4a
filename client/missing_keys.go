package client

import (
	"context"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// ListMissingKeys returns the keys that operators hold and that the replica at an index in
// Config.Endpoints lacks. It is for administrators, needs no quorum, and does not retry.
func (c *Client) ListMissingKeys(ctx context.Context, endpointIndex int) (*keyforgev1.ListMissingKeysResponse, error) {
	return c.requestMissingKeys(ctx, endpointIndex, new(keyforgev1.ListMissingKeysRequest))
}

// ListMissingKeysOfEndedSessions is ListMissingKeys without the pending keys of the sessions that are open in the
// replica's ledger, so that their members do not learn their results. With allowsStale, a replica without a leader may
// list entries that its peers hold, so the caller must compare their ledger sizes afterwards.
func (c *Client) ListMissingKeysOfEndedSessions(
	ctx context.Context, endpointIndex int, allowsStale bool,
) (*keyforgev1.ListMissingKeysResponse, error) {
	return c.requestMissingKeys(ctx, endpointIndex,
		&keyforgev1.ListMissingKeysRequest{OmitOpenSessions: true, AllowStale: allowsStale})
}

func (c *Client) requestMissingKeys(
	ctx context.Context, endpointIndex int, request *keyforgev1.ListMissingKeysRequest,
) (*keyforgev1.ListMissingKeysResponse, error) {
	service, err := c.getEndpointService(endpointIndex)
	if err != nil {
		return nil, err
	}
	response, err := service.ListMissingKeys(ctx, request)
	return response, classifyEndpointError(err)
}

// ListUnappliedEntries returns the ledger entries that the waiting replica at an index in Config.Endpoints holds only
// in its Raft log. It is for administrators, needs no quorum, and does not retry.
func (c *Client) ListUnappliedEntries(ctx context.Context, endpointIndex int) ([]*keyforgev1.UnappliedEntry, error) {
	service, err := c.getEndpointService(endpointIndex)
	if err != nil {
		return nil, err
	}
	response, err := service.ListUnappliedEntries(ctx, new(keyforgev1.ListUnappliedEntriesRequest))
	return response.GetEntries(), classifyEndpointError(err)
}
