package client

import (
	"context"
	"errors"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// keyCheckTimeout limits how long unreachable replicas delay an authority change.
const keyCheckTimeout = 2 * time.Second

// checkAuthorityKeys sends signed to every endpoint without its signatures, and fails if two report a reused key.
// With the signatures, a replica whose ledger lacks that key would adopt the change while the others reject it.
func (c *Client) checkAuthorityKeys(ctx context.Context, signed *record.SignedAction) error {
	unsigned := *signed
	unsigned.Approvals = nil
	request := &keyforgev1.SubmitAdminActionRequest{Action: wire.Encode(&record.Record{Body: &unsigned})}
	ctx, cancel := context.WithTimeout(ctx, keyCheckTimeout)
	defer cancel()
	results := make(chan error, c.GetEndpointCount())
	for endpoint := range cap(results) {
		go func() {
			service, err := c.getEndpointService(endpoint)
			if err == nil {
				_, err = service.SubmitAdminAction(ctx, request)
			}
			results <- unwrapRefusal(err)
		}()
	}
	missingCount := min(2, cap(results))
	for pendingCount := cap(results); pendingCount >= missingCount; pendingCount-- {
		refused, isRefusal := errors.AsType[*Error](<-results)
		if !isRefusal || refused.Reason != keyforgev1.Reason_REASON_INVALID_ARGUMENT {
			continue
		}
		if missingCount--; missingCount == 0 {
			return newConflictError("%s", refused.Message)
		}
	}
	return nil
}
