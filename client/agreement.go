package client

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// confirmationTimeout bounds one round of readAgreed's calls to all endpoints.
const confirmationTimeout = 2 * time.Second

type agreedRead[T any] func(context.Context, serviceClient) (*T, error)

// readAgreed returns a result of read on which two endpoints agree, if there are two. subject names the result.
func readAgreed[T any](
	ctx context.Context, c *Client, subject string, read agreedRead[T], isEqual func(a, b *T) bool,
) (*T, error) {
	for {
		result, err := invokeWithRetry(ctx, c.replicas, func(service serviceClient) (*T, error) { return read(ctx, service) })
		if err != nil || c.GetEndpointCount() == 1 {
			return result, err
		}
		if result = findAgreedResult(ctx, c, read, isEqual); result != nil {
			return result, nil
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: no two replicas report the same %s (%w)", ErrUnavailable, subject, ctx.Err())
		case <-time.After(maxRetryDelay):
		}
	}
}

// findAgreedResult asks every endpoint once, and returns the first result that two of them report, or nil.
func findAgreedResult[T any](ctx context.Context, c *Client, read agreedRead[T], isEqual func(a, b *T) bool) *T {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	links := c.replicas.links[:c.GetEndpointCount()]
	results := make(chan *T, len(links))
	for _, link := range links {
		go func() {
			result, _ := read(ctx, link.Service) // nil after an error.
			results <- result
		}()
	}
	var received []*T
	for range links {
		if result := <-results; result != nil {
			if slices.ContainsFunc(received, func(other *T) bool { return isEqual(result, other) }) {
				return result
			}
			received = append(received, result)
		}
	}
	return nil
}
