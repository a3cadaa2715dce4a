package client

import (
	"cmp"
	"context"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// findJoinedPage asks every endpoint once for a page of a listing. It returns the first result of joinPages for two
// valid pages that is not nil, or else nil.
func findJoinedPage[Response pinnedResponse, Page any](
	ctx context.Context, c *Client, requestPage func(context.Context, serviceClient, *keyforgev1.Pin) (Response, error),
	verifyPage func(_ Response, pinnedSize uint64, _ *validity.CertifiedCheckpoint) (*Page, error),
	joinPages func(a, b *Page) *Page,
) *Page {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	// All of the client's calls wait for this one, so it must hedge, which callEndpoints does not.
	pinned, err := invokeWithRetry(ctx, c.replicas, func(service serviceClient) (*record.Checkpoint, error) {
		return c.pin.getPinned(ctx, service)
	})
	if err != nil {
		return nil
	}
	var received []*Page
	refusalCount := 0
	responses := callEndpointsForTwoResults(ctx, c, func(ctx context.Context, service serviceClient) (*Page, error) {
		response, err := requestPage(ctx, service, c.pin.newPin(pinned))
		if err != nil {
			return nil, err
		}
		checkpoint, err := c.pin.advanceCheckpoint(pinned, response.GetLedger())
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		return verifyPage(response, pinned.Size, checkpoint)
	})
	for response := range responses {
		if page := response.result; response.err == nil {
			for _, other := range received {
				if joined := joinPages(other, page); joined != nil {
					return confirmJoinedPage(ctx, c, joined)
				}
			}
			received = append(received, page)
		} else if response.isFinalRefusal() {
			refusalCount++
		}
		if refusalCount > 1 {
			break
		}
	}
	return nil
}

// confirmJoinedPage returns page, or nil if checkpointPin.ensureSavable fails.
func confirmJoinedPage[Page any](ctx context.Context, c *Client, page *Page) *Page {
	if _, err := invokeWithRetry(ctx, c.replicas, func(service serviceClient) (any, error) {
		return nil, c.pin.ensureSavable(ctx, service)
	}); err != nil {
		return nil
	}
	return page
}
