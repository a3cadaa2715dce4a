package client

import (
	"context"
	"fmt"
	"slices"
	"time"
)

const (
	// confirmationTimeout bounds one round of readAgreed's calls to all endpoints.
	confirmationTimeout = 5 * time.Second
	// agreementGracePeriod is how long a round waits for a higher sequence after two endpoints agree.
	agreementGracePeriod = 100 * time.Millisecond
)

type agreedRead[T any] func(context.Context, serviceClient) (*T, error)

// readAgreed returns a result of read on which two endpoints agree, if there are two. Of several such results it takes
// the one with the highest GetSequence. subject names the result.
func readAgreed[T any](
	ctx context.Context, c *Client, subject string, read agreedRead[T], isEqual func(a, b *T) bool,
) (*T, error) {
	for {
		if c.GetEndpointCount() > 1 {
			if result := findAgreedResult(ctx, c, read, isEqual); result != nil {
				return result, nil
			}
		}
		// This call finds the reason for a permanent failure, and waits out any other.
		result, err := invokeWithRetry(ctx, c.replicas, func(service serviceClient) (*T, error) { return read(ctx, service) })
		if err != nil || c.GetEndpointCount() == 1 {
			return result, err
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: no two replicas report the same %s (%w)", ErrUnavailable, subject, ctx.Err())
		case <-time.After(maxRetryDelay):
		}
	}
}

// findAgreedResult asks every endpoint once. It returns nil unless two of them report the same result.
func findAgreedResult[T any](
	ctx context.Context, c *Client, read agreedRead[T], isEqual func(a, b *T) bool,
) (agreed *T) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	links := c.replicas.links[:c.GetEndpointCount()]
	type response struct {
		result *T
		err    error
	}
	responses := make(chan response, len(links))
	for _, link := range links {
		go func() {
			result, err := read(ctx, link.Service)
			responses <- response{result, err}
		}()
	}
	var received []*T
	var graceEnd <-chan time.Time
	refusalCount := 0
	for range links {
		select {
		case <-graceEnd:
			return agreed
		case r := <-responses:
			if refusal := parseRefusal(r.err); refusal != nil && !refusal.isRetryable() {
				refusalCount++
			} else if r.err == nil {
				isConfirmed := slices.ContainsFunc(received, func(other *T) bool { return isEqual(r.result, other) })
				if isConfirmed && (agreed == nil || getSequence(r.result) > getSequence(agreed)) {
					agreed = r.result
				}
				received = append(received, r.result)
			}
		}
		if graceEnd == nil && (agreed != nil || refusalCount > 1) {
			graceEnd = time.After(agreementGracePeriod)
		}
	}
	return agreed
}

func getSequence(result any) uint64 {
	if sequenced, hasSequence := result.(interface{ GetSequence() uint64 }); hasSequence {
		return sequenced.GetSequence()
	}
	return 0
}
