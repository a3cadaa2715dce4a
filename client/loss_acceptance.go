package client

import (
	"context"
	"crypto"
	"crypto/rand"
	"fmt"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// acceptLoss lets the client's tenant create keys again, after a recovery that the ledger of accepted holds.
func (c *Client) acceptLoss(ctx context.Context, accepted *record.Checkpoint) error {
	signer, tenantKey, err := c.getTenantSigner()
	if err != nil {
		return err
	}
	acceptance := &record.AcceptLoss{Size: accepted.Size, Root: accepted.Root, TenantKey: tenantKey}
	digest := acceptance.ComputeDigest(c.getClusterID())
	signed, err := bindSigner(ctx, signer).Sign(rand.Reader, digest[:], crypto.Hash(0))
	if err != nil {
		return fmt.Errorf("sign the acceptance of the loss: %w", err)
	}
	request := &keyforgev1.AcceptLossRequest{LedgerSize: accepted.Size, LedgerRoot: accepted.Root[:], Signature: signed}
	_, err = invokeWithRetry(ctx, c.replicas, func(service serviceClient) (*keyforgev1.AcceptLossResponse, error) {
		response, err := service.AcceptLoss(ctx, request)
		if connect.CodeOf(err) == connect.CodeUnimplemented { // A release without the method suspends no tenant.
			return new(keyforgev1.AcceptLossResponse), nil
		}
		return response, err
	})
	return err
}
