package client

import (
	"context"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// TransferLeader makes the named replica the referee's leader, or the fastest other one if target is empty, and
// returns the name of the new leader. It needs an administrator's credentials.
func (c *Client) TransferLeader(ctx context.Context, target string) (string, error) {
	request := &keyforgev1.TransferLeaderRequest{Target: target}
	if target == "" {
		status, err := c.GetStatus(ctx)
		if err != nil {
			return "", err
		}
		request.Source = status.GetLeader()
	}
	response, err := invokeWithRetry(ctx, c.replicas,
		func(service serviceClient) (*keyforgev1.TransferLeaderResponse, error) {
			return service.TransferLeader(ctx, request)
		})
	return response.GetLeader(), err
}
