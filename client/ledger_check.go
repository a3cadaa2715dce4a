package client

import (
	"context"
	"errors"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// pinLedger checks that the ledger extends the pinned checkpoint, and pins every record that was committed before.
func (c *Client) pinLedger(ctx context.Context) error {
	_, err := invokePinned(ctx, c,
		func(service serviceClient, pin *keyforgev1.Pin) (*keyforgev1.ListVerdictsResponse, error) {
			return requestCheckpoint(ctx, service, pin)
		})
	return err
}

// checkRefusal returns err, unless that is a refusal which a ledger that has lost records may have caused, and the
// ledger does not extend the pinned checkpoint. It is for calls whose request has no pin.
func (c *Client) checkRefusal(ctx context.Context, err error) error {
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrConflict) {
		if pinErr := c.pinLedger(ctx); pinErr != nil {
			return pinErr
		}
	}
	return err
}

// checkResponse is checkRefusal for a call whose result also depends on the ledger, and pins the records behind it.
func checkResponse[T any](ctx context.Context, c *Client, result *T, err error) (*T, error) {
	if err != nil {
		return nil, c.checkRefusal(ctx, err)
	}
	if err := c.pinLedger(ctx); err != nil {
		return nil, err
	}
	return result, nil
}
