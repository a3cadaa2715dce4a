package client

import (
	"context"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// GetLinkCount returns the number of links. Link i connects to endpoint i modulo GetEndpointCount.
func (c *Client) GetLinkCount() int { return len(c.replicas.links) }

// ReadArchivePage requests a page on one link, and does not verify it. `keyforge referee backup` is its caller.
func (c *Client) ReadArchivePage(
	ctx context.Context, linkIndex int, request *keyforgev1.ReadArchivePageRequest,
) (*keyforgev1.ReadArchivePageResponse, error) {
	service := c.replicas.links[linkIndex].Service
	response, err := refuseOutdatedExport(ctx, c,
		func(ctx context.Context) (*keyforgev1.ReadArchivePageResponse, error) {
			return service.ReadArchivePage(ctx, request)
		})
	return response, unwrapRefusal(err)
}

// SubmitBackupRecord sends an encoded backup record on one link. Only the ledger shows whether it was committed.
func (c *Client) SubmitBackupRecord(ctx context.Context, linkIndex int, record []byte) error {
	request := &keyforgev1.SubmitAdminActionRequest{Action: record}
	_, err := c.replicas.links[linkIndex].Service.SubmitAdminAction(ctx, request)
	return unwrapRefusal(err)
}
