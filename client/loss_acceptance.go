package client

import (
	"context"
	"crypto"
	"errors"
	"fmt"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// AcceptLoss ends the suspension of the client's tenant after a recovery that has lost records. Call it after
// ResetCheckpoint, once you know which keys the ledger lacks, and have repeated every later revocation.
//
// It does nothing unless the tenant is suspended. If recoveryKey is nil, it then returns ErrTenantSuspended, whose text
// says who can end that: administrators do for a tenant that had no recovery key.
func (c *Client) AcceptLoss(ctx context.Context, recoveryKey crypto.Signer) error {
	sendRequest := func(request *keyforgev1.AcceptLossRequest) error {
		_, err := invokeWithRetry(ctx, c.replicas, func(service serviceClient) (*keyforgev1.AcceptLossResponse, error) {
			return service.AcceptLoss(ctx, request)
		})
		return err
	}
	accepted, err := c.fetchExtension(ctx, c.pin.latest.Load())
	if err != nil {
		return err
	}
	if err := sendRequest(new(keyforgev1.AcceptLossRequest)); recoveryKey == nil || !errors.Is(err, ErrTenantSuspended) {
		return err
	}
	status, err := c.readSpendingKey(ctx)
	if err != nil {
		return err
	}
	signed, err := c.signStatement(ctx, recoveryKey, &resumptionStatement{record.ResumeTenant{Tenant: status.GetTenant(),
		Size: accepted.Size, Root: accepted.Root}})
	if err != nil {
		return fmt.Errorf("sign the acceptance of the loss: %w", err)
	}
	return sendRequest(&keyforgev1.AcceptLossRequest{LedgerSize: accepted.Size, LedgerRoot: accepted.Root[:],
		Signature: signed.Value})
}

type resumptionStatement struct{ record.ResumeTenant }

func (s *resumptionStatement) describeEffect() string {
	return fmt.Sprintf("accept that the ledger of %d entries with root %s has lost records, and let the certificates and "+
		"the spending key that it lists for tenant %q act again", s.Size, s.Root, s.Tenant)
}
