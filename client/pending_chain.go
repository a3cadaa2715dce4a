package client

import (
	"context"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// secondResponseTimeout is how long confirmInactiveChain waits for another endpoint after the first response.
const secondResponseTimeout = time.Second

// confirmInactiveChain reports whether the first two replicas that respond, or the only one, show no active chain.
// Only three compromised replicas can issue an unpinned key after the delay, so one outage need not stop every read.
func (c *Client) confirmInactiveChain(ctx context.Context) (isInactive bool) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	responses := callEndpoints(ctx, c, requestSpendingKey)
	var timeout <-chan time.Time
	for {
		select {
		case <-timeout:
			return true
		case r, isOpen := <-responses:
			switch {
			case !isOpen:
				return isInactive
			case r.err != nil:
			case r.result.GetRecoveryKey() != "":
				return false
			case isInactive:
				return true
			default:
				isInactive, timeout = true, time.After(secondResponseTimeout)
			}
		}
	}
}

func requestSpendingKey(ctx context.Context, service serviceClient) (*SpendingKeyStatus, error) {
	return service.GetSpendingKey(ctx, &keyforgev1.GetSpendingKeyRequest{IncludeActivation: true})
}
