package client

import (
	"context"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// SubmitAdminAction commits an action that a quorum of administrators has signed, and returns its ledger
// index. action is one encoded ledger record (docs/formats.md), which `keyforge admin` builds from a proposal.
func (c *Client) SubmitAdminAction(ctx context.Context, action []byte) (uint64, error) {
	response, err := invokeWithRetry(ctx, c.replicas, func(service serviceClient) (*keyforgev1.SubmitAdminActionResponse,
		error) {
		return service.SubmitAdminAction(ctx, &keyforgev1.SubmitAdminActionRequest{Action: action})
	})
	return response.GetLedgerIndex(), err
}

// RecoverReplica sends an administrator's recovery to the replica at an index in Config.Endpoints. It does not retry.
func (c *Client) RecoverReplica(
	ctx context.Context, endpointIndex int, request *keyforgev1.RecoverReplicaRequest,
) error {
	service, err := c.getEndpointService(endpointIndex)
	if err != nil {
		return err
	}
	_, err = service.RecoverReplica(ctx, request)
	if refusal := parseRefusal(err); refusal != nil {
		return refusal
	}
	return err
}
