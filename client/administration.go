package client

import (
	"context"
	"errors"
	"fmt"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// SubmitAdminAction commits an action that a quorum of administrators has signed, and returns its ledger
// index, or 0 if it was already in effect and the index is unknown.
// action is one encoded ledger record (docs/formats.md), which `keyforge admin` builds from a proposal.
// A replacement of keys goes to every endpoint, so that no replica can block its own.
// After ErrIncomplete, repeat the call: the action may be in effect, but the witnesses have not stored it.
func (c *Client) SubmitAdminAction(ctx context.Context, action []byte) (uint64, error) {
	return c.submitAction(ctx, &keyforgev1.SubmitAdminActionRequest{Action: action})
}

// SubmitAdminActionWithOverride is like SubmitAdminAction, but selects the latest protocol version as soon as an
// archive holds the ledger and a quorum of the witnesses is connected. It waits for no other node.
func (c *Client) SubmitAdminActionWithOverride(ctx context.Context, action []byte) (uint64, error) {
	return c.submitAction(ctx, &keyforgev1.SubmitAdminActionRequest{Action: action, Force: true})
}

func (c *Client) submitAction(ctx context.Context, request *keyforgev1.SubmitAdminActionRequest) (uint64, error) {
	submit := func(ctx context.Context, service serviceClient) (*keyforgev1.SubmitAdminActionResponse, error) {
		return service.SubmitAdminAction(ctx, request)
	}
	var submitted record.Submission
	_ = wire.Decode(request.GetAction(), &submitted) // The referee explains a malformed action.
	signed, _ := record.GetAuthorityChange(submitted.Body)
	if signed == nil {
		response, err := invokeWithRetry(ctx, c.replicas,
			func(service serviceClient) (*keyforgev1.SubmitAdminActionResponse, error) {
				return submit(ctx, service)
			})
		return response.GetLedgerIndex(), err
	}
	if err := c.checkAuthorityKeys(ctx, signed); err != nil {
		return 0, err
	}
	response, err := readAgreed(ctx, c, "ledger index", submit, func(a, b *keyforgev1.SubmitAdminActionResponse) bool {
		return a.GetLedgerIndex() == b.GetLedgerIndex()
	})
	if errors.Is(err, apilink.ErrReplacedKey) && !errors.Is(err, ErrUnavailable) {
		err = fmt.Errorf("%w: a replica may have adopted the change: %w", ErrUnavailable, err)
	}
	return response.GetLedgerIndex(), err
}

// ValidateRecovery returns the error that RecoverReplica would, and changes nothing. It also fails if the replica
// serves, or leads a shorter ledger than request names.
func (c *Client) ValidateRecovery(
	ctx context.Context, endpointIndex int, request *keyforgev1.RecoverReplicaRequest,
) error {
	service, err := c.getEndpointService(endpointIndex)
	if err != nil {
		return err
	}
	_, err = service.ValidateRecovery(ctx, &keyforgev1.ValidateRecoveryRequest{Recovery: request})
	return classifyEndpointError(err)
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
	return classifyEndpointError(err)
}
